package stage_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/stage"
)

var memberNames = []string{"a", "b", "c"}

func startGroup(t *testing.T, newHandler func(name string) stage.Handler) *fixture {
	t.Helper()
	handlers := map[string]stage.Handler{"unused": nil}
	for _, name := range memberNames {
		handlers[name] = newHandler(name)
	}
	return startStages(t, memberNames, handlers)
}

// newGroupBatch is newBatch with the members a, b and c.
func newGroupBatch(payloads ...string) *wire.ToWorker {
	message := newBatch(1, 1, payloads...)
	message.Batch.LaterStages, message.Batch.LaterTimeoutsUs = []uint32{1, 2}, []int64{message.Batch.TimeoutUs, message.Batch.TimeoutUs}
	message.Batch.IsTransactional = []bool{true, true, true}
	return message
}

// newAppender appends its name to the input, unless the payload scripts another end at this stage.
func newAppender(name string) stage.Handler {
	return stage.PerItem(1, func(_ context.Context, item stage.Item) stage.Result {
		result := stage.Result{Output: append(item.Input, name...), Effect: []byte(item.IdempotencyKey[strings.LastIndex(item.IdempotencyKey, ":"):])}
		switch string(item.Payload) {
		case "final at " + name:
			result.Final = true
		case "fails at " + name:
			result.Err = errors.New("cause")
		case "retries at " + name:
			result.Err = stage.Retryable(errors.New("cause"))
		case "panics at " + name:
			panic("deliberate")
		case "sleeps at " + name:
			time.Sleep(20 * time.Millisecond)
		}
		return result
	})
}

func TestGroupReportsEachItemAtTheMemberWhereItEnded(t *testing.T) {
	f := startGroup(t, newAppender)
	f.send(0, newGroupBatch("fails at a", "sleeps at b", "final at b", "fails at c", "retries at b", "panics at c"))
	result := f.expectResult(0, 1)
	require.True(t, result.HasShape(6, 3))
	var actual []string
	for item, status := range result.Statuses {
		actual = append(actual, fmt.Sprintf("%d %s %q %s", result.GetEnteredCount(item), strings.TrimPrefix(status.String(), "ITEM_STATUS_"),
			slices.Concat(result.GetEffect(item, 0), result.GetEffect(item, 1), result.GetEffect(item, 2)), result.Outputs[item]))
	}
	require.Equal(t, []string{
		`1 FAILED "" cause (worker version "v2")`,
		`3 SUCCEEDED ":a:b:c" abc`,
		`2 FINAL ":a:b" ab`,
		`3 FAILED ":a:b" cause (worker version "v3")`,
		`2 RETRYABLE ":a" cause (worker version "v2")`,
		`3 IN_DOUBT ":a:b" handler panicked: string (worker version "v3")`,
	}, actual)
	require.Equal(t, `["" "" "" "ab" "a" "ab"]`, fmt.Sprintf("%q", result.ResumeInputs))
	report := *f.report.Load()
	require.Equal(t, stage.BatchReport{Stage: "c", Succeeded: 1, Failed: 1, InDoubt: 1, RunTime: report.RunTime}, report)
	require.GreaterOrEqual(t, result.StageRunUs[1], int64(20_000))
	require.LessOrEqual(t, result.StageRunUs[0]+result.StageRunUs[1]+result.StageRunUs[2], result.RunUs)
}

func TestBatchRunsTheStagesThatItNames(t *testing.T) {
	f := startGroup(t, newAppender)
	message := newBatch(1, 1, "x")
	message.Batch.Stage, message.Batch.LaterStages, message.Batch.LaterTimeoutsUs = 2, []uint32{0}, []int64{message.Batch.TimeoutUs}
	message.Batch.IsTransactional = []bool{true, true}
	f.send(0, message)
	result := f.expectResult(0, 1)
	require.Equal(t, "ca :c:a", fmt.Sprintf("%s %s", result.Outputs[0], slices.Concat(result.Effects...)))
}

func TestGroupSkipsMembersThatNoItemReaches(t *testing.T) {
	f := startGroup(t, func(name string) stage.Handler {
		return stage.HandlerFunc(func(context.Context, []stage.Item) ([]stage.Result, error) {
			if name != "a" {
				t.Errorf("stage %q was called", name)
			}
			return []stage.Result{{Final: true}}, nil
		})
	})
	f.send(0, newGroupBatch("x"))
	require.True(t, f.expectResult(0, 1).HasShape(1, 3))
}

func TestUnavailableMemberHandsItsItemsBack(t *testing.T) {
	f := startGroup(t, func(name string) stage.Handler {
		if name != "c" {
			return newAppender(name)
		}
		return &recoveringHandler{Handler: stage.HandlerFunc(refuseBatch)}
	})
	f.send(0, newGroupBatch("x"))
	require.False(t, f.receive(0).Leave.IsFinal, "the slot still serves the other stages")
	require.Equal(t, []uint32{1 << 2}, f.receive(0).SlotStatus.GetUnreadyStages())
	require.Equal(t, stage.StateHandlerUnavailable, f.state.Load())
	result := f.expectResult(0, 1)
	require.Equal(t, []any{succeeded, 2, "ab"}, []any{result.Statuses[0], result.GetEnteredCount(0), string(result.Outputs[0])})
}

func TestGroupNeedsAHandlerForEachMember(t *testing.T) {
	t.Setenv("VIREO_CLUSTER_DIR", t.TempDir())
	t.Setenv("VIREO_NAME", "w")
	t.Setenv("VIREO_STAGE", "parse")
	t.Setenv("VIREO_MEMBERS", `a,"b,c"`)
	t.Setenv("VIREO_MEMBER_VERSIONS", `"b,c=v=2"`)
	options, err := stage.LoadOptions()
	require.NoError(t, err)
	require.Equal(t, []string{"", "v=2"}, []string{options.GetVersion("a"), options.GetVersion("b,c")})
	require.ErrorContains(t, stage.Run(t.Context(), options, newAppender("a")), "call RunStages")
	require.ErrorContains(t, stage.RunStages(t.Context(), options, map[string]stage.Handler{"a": newAppender("a")}), `stage "b,c" has no handler`)
}

func TestLargestBatchOfLongErrorsIsDelivered(t *testing.T) {
	failure := stage.Result{Err: errors.New(strings.Repeat("x", 2000))}
	f := startSerialReplica(t, stage.HandlerFunc(func(_ context.Context, items []stage.Item) ([]stage.Result, error) {
		return slices.Repeat([]stage.Result{failure}, len(items)), nil
	}))
	statuses := f.runLargeBatch(1 << 16).Statuses
	require.Equal(t, []wire.ItemStatus{failed, inDoubt}, slices.Compact(statuses))
}

func TestGroupWithLargeEffectsIsDelivered(t *testing.T) {
	data := make([]byte, pb.MaxPayloadBytes)
	handlers := map[string]stage.Handler{}
	for _, name := range memberNames {
		handlers[name] = stage.PerItem(1, func(context.Context, stage.Item) stage.Result { return stage.Result{Output: data, Effect: data} })
	}
	f := startFixture(t, memberNames, handlers)
	result := f.runLargeMessage(newGroupBatch(make([]string, 100)...))
	require.True(t, result.HasShape(100, 3))
	require.Equal(t, []wire.ItemStatus{succeeded, wire.ItemStatus_ITEM_STATUS_UNSTARTED}, slices.Compact(result.Statuses))
}

func TestAtMostOnceBatchNeverLosesAResult(t *testing.T) {
	chain := &pb.Chain{Stages: []*pb.Stage{{Effect: pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE, MaxBatch: 1000}}}
	output := make([]byte, pb.MaxPayloadBytes)
	f := startSerialReplica(t, stage.PerItem(1, func(context.Context, stage.Item) stage.Result { return stage.Result{Output: output} }))
	result := f.runLargeBatch(route.GetMaxBatch(chain.Stages[0]))
	require.Equal(t, []wire.ItemStatus{succeeded}, slices.Compact(result.Statuses))
}

func TestOnlyTheFirstMemberCanStartARoute(t *testing.T) {
	f := startGroup(t, func(string) stage.Handler {
		return stage.PerItem(1, func(_ context.Context, item stage.Item) stage.Result {
			return stage.Result{Output: fmt.Appendf(item.Input, "%t ", item.IsFirstStage)}
		})
	})
	message := newGroupBatch("later", "first")
	message.Batch.MarkFirstStage()
	f.send(0, message)
	require.Equal(t, [][]byte{[]byte("false false false "), []byte("true false false ")}, f.expectResult(0, 1).Outputs)
}

func TestExpiredItemEntersNoFurtherMember(t *testing.T) {
	f := startGroup(t, func(name string) stage.Handler {
		return stage.HandlerFunc(func(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
			defer time.Sleep(time.Until(items[len(items)-1].ExpiresAt))
			return newAppender(name).HandleBatch(ctx, items)
		})
	})
	message := newGroupBatch("without fail_late", "expires at a")
	message.Batch.SetExpiry(f.readClock() + 3*time.Second)
	f.send(0, message)
	result := f.expectResult(0, 1)
	require.True(t, result.HasShape(2, 3))
	require.Equal(t, "abc", string(result.Outputs[0]))
	require.Equal(t, []any{succeeded, "a"}, []any{result.Statuses[1], string(result.Outputs[1])})
	require.Equal(t, ":a", string(slices.Concat(result.Effects[3:]...)))
	require.Equal(t, 1, result.GetEnteredCount(1))
}

func TestLargeOutputLeavesItsBatch(t *testing.T) {
	for name, expected := range map[string]wire.ItemStatus{"without a store": failed, "with a store": succeeded} {
		t.Run(name, func(t *testing.T) {
			f := startGroup(t, func(member string) stage.Handler {
				return stage.PerItem(1, func(_ context.Context, item stage.Item) stage.Result {
					if member == "a" && string(item.Payload) == "large" {
						return stage.Result{Output: make([]byte, pb.MaxPayloadBytes+1)}
					}
					return stage.Result{}
				})
			})
			batch := newGroupBatch("large", "small")
			if expected == succeeded {
				batch.Batch.Store = &wire.StoreSettings{Url: f.createStore(t)}
			}
			f.send(0, batch)
			result := f.expectResult(0, 1)
			require.Equal(t, []wire.ItemStatus{expected, succeeded}, result.Statuses)
			require.Equal(t, []uint32{1, 3}, result.EnteredStages)
		})
	}
}

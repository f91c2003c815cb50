package stage

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/wire"
)

const stageTimeout = 30 * time.Second

// handleScriptedItem does what the payload names.
func handleScriptedItem(ctx context.Context, item Item) Result {
	action, argument, _ := strings.Cut(string(item.Payload), ":")
	duration, _ := time.ParseDuration(argument)
	switch action {
	case "wait":
		<-ctx.Done()
	case "sleep":
		time.Sleep(duration)
	case "limit":
		return Result{Err: RetryAfter(errors.New("rate limit"), duration)}
	case "connect":
		<-ctx.Done()
		return Result{Err: ErrNotStarted}
	case "postpone":
		return Result{Err: RetryAfter(ErrNotStarted, duration)}
	case "decline":
		return Result{Err: ErrNotStarted}
	case "refuse":
		return Result{Err: errors.Join(ErrNotStarted, ErrUnavailable)}
	}
	return Result{}
}

func newTestExecutor(handlers ...Handler) *executor {
	e := &executor{logger: slog.New(slog.DiscardHandler)}
	for index, handler := range handlers {
		e.stages = append(e.stages, &hostedStage{name: strconv.Itoa(index), handler: handler})
	}
	return e
}

func newExecution(t *testing.T, batch *wire.Batch) *worker.Execution {
	return worker.NewExecution(t.Context(), batch, time.Time{}, time.Now())
}

func addLaterMembers(batch *wire.Batch, count int) {
	batch.IsTransactional = slices.Repeat([]bool{true}, 1+count)
	for index := range count {
		batch.LaterStages, batch.LaterTimeoutsUs = append(batch.LaterStages, uint32(index+1)), append(batch.LaterTimeoutsUs, batch.TimeoutUs)
	}
}

// batchOutcome has the items' statuses as words.
type batchOutcome struct {
	statuses string
	elapsed  time.Duration
	err      error
}

// executePayloads runs a batch with an item for each word of payloads.
func executePayloads(t *testing.T, e *executor, budget time.Duration, payloads string) batchOutcome {
	batch, startTime := wire.NewBatch(1, 1, stageTimeout, 0), time.Now()
	addLaterMembers(batch, len(e.stages)-1)
	for payload := range strings.FieldsSeq(payloads) {
		batch.AddItem(wire.EncodeAccept(&wire.Accept{Request: &pb.Request{Payload: []byte(payload)}}), nil, budget, 2)
	}
	result, err := e.ExecuteBatch(newExecution(t, batch))
	var statuses []string
	for item, status := range result.GetStatuses() {
		word := strings.ToLower(strings.TrimPrefix(status.String(), "ITEM_STATUS_"))
		if word == "succeeded" && result.GetEnteredCount(item) < len(e.stages) {
			word = "handed_back"
		}
		statuses = append(statuses, word)
	}
	return batchOutcome{strings.Join(statuses, " "), time.Since(startTime), err}
}

func TestTimeoutOrServiceErrorAffectsOnlyItsOwnItem(t *testing.T) {
	perItem := []Handler{PerItem(1, handleScriptedItem)}
	interrupted := []Handler{HandlerFunc(func(ctx context.Context, items []Item) ([]Result, error) {
		<-ctx.Done()
		return make([]Result, len(items)), nil
	})}
	doubtLast := HandlerFunc(func(_ context.Context, items []Item) ([]Result, error) {
		return append(make([]Result, len(items)-1), Result{Err: InDoubt(errors.New("lost"))}), nil
	})
	refuseAll := PerItem(1, func(context.Context, Item) Result { return Result{Err: errors.Join(ErrNotStarted, ErrUnavailable)} })
	declineAll := PerItem(1, func(context.Context, Item) Result { return Result{Err: ErrNotStarted} })
	for name, test := range map[string]struct {
		handlers []Handler
		payloads string
		expected batchOutcome
	}{
		"cancelled item": {perItem, "ok wait ok", batchOutcome{"succeeded in_doubt unstarted", stageTimeout, nil}},
		"hung item": {perItem, "ok sleep:1m ok",
			batchOutcome{"succeeded in_doubt unstarted", stageTimeout + itemTimeoutGrace, ErrBatchTimeout}},
		"slow items": {perItem, "sleep:20s sleep:20s", batchOutcome{"succeeded unstarted", 20 * time.Second, nil}},
		"concurrent items": {[]Handler{PerItem(2, handleScriptedItem)}, "wait ok ok",
			batchOutcome{"in_doubt succeeded succeeded", stageTimeout, nil}},
		"each member has its own timeout": {[]Handler{perItem[0], perItem[0]}, "sleep:20s", batchOutcome{"succeeded", 40 * time.Second, nil}},
		"earlier member times out":        {[]Handler{perItem[0], perItem[0]}, "ok wait", batchOutcome{"succeeded in_doubt", stageTimeout, nil}},
		"later member is down":            {[]Handler{doubtLast, refuseAll}, "ok lost", batchOutcome{"handed_back in_doubt", 0, ErrUnavailable}},
		"later member declines":           {[]Handler{doubtLast, declineAll}, "ok lost", batchOutcome{"handed_back in_doubt", 0, nil}},
		"timeout before the start":        {perItem, "ok connect", batchOutcome{"succeeded unstarted", stageTimeout, nil}},
		"delay without a start":           {perItem, "postpone:2s", batchOutcome{"unstarted", 0, nil}},
		"interrupted batch":               {interrupted, "ok ok", batchOutcome{"in_doubt in_doubt", stageTimeout, ErrBatchTimeout}},
		"service goes down":               {perItem, "ok refuse ok", batchOutcome{"succeeded unstarted unstarted", 0, ErrUnavailable}},
		"service is down":                 {perItem, "refuse ok", batchOutcome{"unstarted unstarted", 0, ErrUnavailable}},
		"rate limit":                      {perItem, "limit:2s ok", batchOutcome{"deferred unstarted", 0, nil}},
		"long rate limit":                 {perItem, "limit:1h", batchOutcome{"deferred", 0, nil}},
		"result is not held":              {[]Handler{perItem[0], perItem[0]}, "ok limit:2s", batchOutcome{"succeeded deferred", 0, nil}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // the hung item ends
				actual := executePayloads(t, newTestExecutor(test.handlers...), 0, test.payloads)
				require.Equal(t, test.expected.statuses, actual.statuses)
				require.Equal(t, test.expected.elapsed, actual.elapsed)
				require.ErrorIs(t, actual.err, test.expected.err)
			})
		})
	}
}

func TestReplicaStartsNothingDuringItsBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newTestExecutor(PerItem(1, handleScriptedItem))
		executePayloads(t, e, 0, "ok limit:3s")
		time.Sleep(3*time.Second - time.Millisecond)
		require.Equal(t, "unstarted", executePayloads(t, e, time.Minute, "ok").statuses)
		time.Sleep(time.Millisecond)
		require.Equal(t, "succeeded", executePayloads(t, e, time.Minute, "ok").statuses)
		// The second attempt backs off for 200 ms, plus up to 100 ms of jitter.
		executePayloads(t, e, time.Minute, "limit")
		require.InDelta(t, 0.25, time.Until(e.stages[0].backoff.endTime).Seconds(), 0.05)
	})
}

func TestLaterMemberThatAsksForADelayGetsNoItemsAndDelaysNoOtherStage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newTestExecutor(PerItem(1, func(context.Context, Item) Result { return Result{} }), PerItem(1, handleScriptedItem))
		require.Equal(t, "deferred handed_back", executePayloads(t, e, 0, "limit:3s ok").statuses)
		require.Equal(t, "handed_back", executePayloads(t, e, time.Minute, "ok").statuses)
		time.Sleep(3 * time.Second)
		require.Equal(t, "succeeded", executePayloads(t, e, time.Minute, "ok").statuses)
	})
}

func TestBackoffEndsForOtherStreamsOnRequestOrWithItsEpoch(t *testing.T) {
	for _, batch := range []*wire.Batch{{Epoch: 1, EndsBackoff: true}, {Epoch: 2}} {
		batch.TimeoutUs = stageTimeout.Microseconds()
		e := newTestExecutor(PerItem(1, handleScriptedItem))
		executePayloads(t, e, 0, "limit:1h")
		require.InDelta(t, maxBackoff, time.Until(e.stages[0].backoff.endTime), float64(maxBackoff/2))
		batch.AddItem(wire.EncodeAccept(&wire.Accept{Request: &pb.Request{Stream: "other"}}), nil, time.Second, 1)
		result, err := e.ExecuteBatch(newExecution(t, batch))
		require.NoError(t, err)
		require.Equal(t, wire.ItemStatus_ITEM_STATUS_SUCCEEDED, result.Statuses[0])
		require.Zero(t, result.BackoffUs)
		require.Equal(t, "unstarted", executePayloads(t, e, time.Minute, "ok").statuses, "the stream that asked for the delay keeps it")
	}
}

func TestNewShardLearnsTheDelayOfAStreamWithoutACall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newTestExecutor(PerItem(1, handleScriptedItem))
		executePayloads(t, e, 0, "limit:3s")
		executeInEpoch := func(epoch uint64) *wire.BatchResult {
			batch := wire.NewBatch(epoch, 1, stageTimeout, 0)
			for _, stream := range []string{"other", ""} {
				batch.AddItem(wire.EncodeAccept(&wire.Accept{Request: &pb.Request{Stream: stream}}), nil, -time.Second, 1)
			}
			result, err := e.ExecuteBatch(newExecution(t, batch))
			require.NoError(t, err)
			return result
		}
		for index, remaining := range []time.Duration{2 * time.Second, time.Second} {
			time.Sleep(time.Second)
			result := executeInEpoch(uint64(2 + index))
			require.Equal(t, slices.Repeat([]wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_UNSTARTED}, 2), result.Statuses)
			require.Equal(t, remaining.Microseconds(), result.BackoffUs)
			require.Equal(t, []uint32{1}, result.DelayingItems)
			require.False(t, result.IsDeclined, "no attempt is used without a call")
		}
		time.Sleep(time.Second)
		require.Equal(t, wire.ItemStatus_ITEM_STATUS_SUCCEEDED, executeInEpoch(4).Statuses[1])
	})
}

func TestResultNamesOnlyTheItemThatAskedForADelay(t *testing.T) {
	batch := wire.NewBatch(1, 1, stageTimeout, 0)
	for _, payload := range []string{"ok", "postpone:1m", "ok"} {
		batch.AddItem(wire.EncodeAccept(&wire.Accept{Request: &pb.Request{Payload: []byte(payload)}}), nil, time.Second, 1)
	}
	result, err := newTestExecutor(PerItem(1, handleScriptedItem)).ExecuteBatch(newExecution(t, batch))
	require.NoError(t, err)
	require.Equal(t, result.Statuses[1], result.Statuses[2], "neither has started")
	require.Equal(t, []uint32{1}, result.DelayingItems)
}

func TestResultTellsADeclinedBatchFromABackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newTestExecutor(PerItem(1, handleScriptedItem))
		for _, test := range []struct {
			payload    string
			isDeclined bool
			backoff    time.Duration
		}{{"decline", true, 0}, {"postpone:3s", false, 3 * time.Second}, {"decline", false, 2 * time.Second}, {"decline", false, time.Second}, {"ok", false, 0}} {
			batch := wire.NewBatch(1, 1, stageTimeout, 0)
			batch.AddItem(wire.EncodeAccept(&wire.Accept{Request: &pb.Request{Payload: []byte(test.payload)}}), nil, 2*time.Second, 1)
			result, err := e.ExecuteBatch(newExecution(t, batch))
			require.NoError(t, err, "the replica stays")
			require.Equal(t, test.isDeclined, result.IsDeclined, "%+v", test)
			require.Equal(t, test.backoff.Microseconds(), result.BackoffUs, "%+v", test)
			time.Sleep(time.Second)
		}
	})
}

func TestBatchWithoutBudgetIsDeclinedDespiteADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newTestExecutor(PerItem(1, handleScriptedItem))
		for _, isHandlerCalled := range []bool{true, false} {
			batch := wire.NewBatch(1, 1, stageTimeout, 0)
			batch.AddItem(wire.EncodeAccept(&wire.Accept{Request: &pb.Request{Payload: []byte("postpone:1m")}}), nil, -time.Second, 1)
			result, err := e.ExecuteBatch(newExecution(t, batch))
			require.NoError(t, err)
			require.Equal(t, isHandlerCalled, result.IsDeclined)
			require.Positive(t, result.BackoffUs)
		}
	})
}

// earlyDeadlineContext is a context whose timer fires after its deadline.
type earlyDeadlineContext struct {
	context.Context
	deadline time.Time
}

func (c earlyDeadlineContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestHandlerThatReturnsAtTheDeadlineIsInDoubtBeforeItsContextEnds(t *testing.T) {
	for _, returned := range []Result{{Err: errors.New("i/o timeout")}, {Output: []byte("partial")}} {
		handleItem := func(ctx context.Context, _ Item) Result {
			deadline, _ := ctx.Deadline()
			time.Sleep(time.Until(deadline))
			return returned
		}
		for expected, handler := range map[error]Handler{
			ErrItemTimeout: PerItem(1, handleItem),
			ErrBatchTimeout: HandlerFunc(func(ctx context.Context, items []Item) ([]Result, error) {
				return []Result{handleItem(ctx, items[0])}, nil
			}),
		} {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), stageTimeout+time.Millisecond)
				defer cancel()
				e := newTestExecutor(handler)
				results, err := e.runHandler(earlyDeadlineContext{ctx, time.Now().Add(stageTimeout)}, e.stages[0], make([]Item, 1))
				require.NoError(t, err)
				require.ErrorIs(t, results[0].Err, expected)
			})
		}
	}
}

package stage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/objectstore"
)

// Which stages share a worker must not affect a request. Each fleet runs the same scripted requests, and
// must log what a loop over the stages predicts.

const (
	testClusterID = "cluster"
	// Only b and d are transactional. d splits, and e joins.
	scriptedStages, maxScriptedParts = "abcde", 2
	// A request that runs as one of scriptedPartCount parts has an inline limit of 2 kB.
	scriptedPartCount = pb.MaxPartCount
)

// scriptStep is what one stage does with one request.
type scriptStep struct {
	action string
	// prefix begins the output, which has a digest of the input and paddingBytes more if isPadded.
	prefix       []byte
	isPadded     bool
	paddingBytes int
	hasEffect    bool
}

// listMarkerContents returns contents that look like each form in which outputs travel.
func listMarkerContents() [][]byte {
	reference, list := wire.EncodeOutput(nil, &pb.Object{Name: "x", SizeBytes: 1}), wire.EncodePartList(&wire.PartList{Parts: []*wire.Part{{}}, JoinStep: 9})
	emptyList := wire.EncodePartList(&wire.PartList{})
	return [][]byte{nil, reference, list, wire.EncodeOutput(list, nil), emptyList, emptyList[:len(emptyList)-1], append(slices.Clip(emptyList), 0xff)}
}

func drawScript(random *rand.Rand) (script []scriptStep) {
	contents := listMarkerContents()
	for _, name := range scriptedStages {
		step := scriptStep{action: "pass", prefix: contents[random.IntN(len(contents))], isPadded: random.IntN(3) > 0}
		actions := []string{"final", "skip", "skip back", "split", "split too much", "fail", "retry always", "doubt always", "retry once", "doubt once", "decline once"}
		if name == 'a' { // it has one attempt
			actions = actions[:8]
		}
		if random.IntN(3) == 0 {
			step.action = actions[random.IntN(len(actions))]
		}
		step.hasEffect = name == 'b' || name == 'd' || random.IntN(15) == 0
		step.paddingBytes = []int{0, 3000, 0}[random.IntN(3)]
		if random.IntN(40) == 0 {
			step.paddingBytes = pb.MaxPayloadBytes - len(step.prefix) - 16 + random.IntN(2) // at the limit, or above it
		}
		script = append(script, step)
	}
	return script
}

// buildResult ignores the actions that return an error.
func (s scriptStep) buildResult(input []byte, parts []PartResult) Result {
	for _, part := range parts {
		input = slices.Concat(input, []byte("|"), part.Output)
	}
	result, digest := Result{Output: s.prefix, Final: s.action == "final"}, fmt.Appendf(nil, "%016x", xxh3.Hash(input))
	if s.isPadded {
		result.Output = slices.Concat(s.prefix, digest, make([]byte, s.paddingBytes))
	}
	if s.hasEffect {
		result.Effect = slices.Concat(s.prefix, digest)
	}
	result.SkipTo = map[string]string{"skip": "e", "skip back": "a"}[s.action]
	result.Parts = slices.Repeat([]Part{{Payload: s.prefix}}, map[string]int{"split": maxScriptedParts, "split too much": maxScriptedParts + 1}[s.action])
	return result
}

func newScriptedHandler(name string, scripts [][]scriptStep) Handler {
	hasDeclined := map[string]bool{}
	return PerItem(1, func(_ context.Context, item Item) Result {
		index, _ := strconv.Atoi(item.Key)
		step, cause := scripts[index][strings.Index(scriptedStages, name)], errors.New("scripted")
		switch isFirst := item.Attempt == 1; {
		case step.action == "fail":
			return Result{Err: cause}
		case step.action == "retry always" || step.action == "retry once" && isFirst:
			return Result{Err: Retryable(cause)}
		case step.action == "doubt always" || step.action == "doubt once" && isFirst:
			return Result{Err: InDoubt(cause)}
		case step.action == "decline once" && !hasDeclined[item.Key]:
			hasDeclined[item.Key] = true
			return Result{Err: ErrNotStarted}
		}
		return step.buildResult(item.Input, item.Parts)
	})
}

// loggedOutcome has the result of a success, and the resume point of a failure.
type loggedOutcome struct {
	Code       string
	ResumeStep int
	Value      string
	Effects    []string
}

func describeValue(content []byte, isStored bool) string {
	return fmt.Sprintf("%d bytes with the hash %x, stored: %t", len(content), xxh3.Hash(content), isStored)
}

func predictOutcome(script []scriptStep, inlineLimit int) (outcome loggedOutcome) {
	var input []byte
	var parts []PartResult
	for index := 0; index < len(script); index++ {
		step, name := script[index], scriptedStages[index]
		result := step.buildResult(input, parts)
		isRejected := step.hasEffect && name != 'b' && name != 'd' || step.action == "skip back" || step.action == "skip" && name == 'e' ||
			step.action == "split too much" || step.action == "split" && name != 'd'
		if strings.HasSuffix(step.action, "always") {
			outcome.Code = pb.CodeAttemptsExhausted
		} else if step.action == "fail" || isRejected {
			outcome.Code = pb.CodeStageError
		}
		if outcome.Code != "" {
			outcome.ResumeStep = index
			break
		}
		if step.hasEffect {
			outcome.Effects = append(outcome.Effects, fmt.Sprintf("%d %q", index, result.Effect))
		}
		input, parts = result.Output, nil
		for _, part := range result.Parts {
			parts = append(parts, PartResult{Output: part.Payload})
		}
		if step.action == "final" {
			break
		} else if step.action == "skip" {
			index = len(script) - 2
		}
	}
	if outcome.Value = describeValue(input, len(input) > inlineLimit); parts != nil {
		outcome.Value = "a list of parts"
	}
	return outcome
}

func newScriptedChain(storeDirectory string) *pb.Chain {
	chain := &pb.Chain{
		Version: 1, ObjectStore: &pb.ObjectStore{Url: "file://" + storeDirectory},
		Streams: []*pb.Stream{{Name: "team", DeadlineUs: time.Minute.Microseconds(), KeepFailedUs: time.Hour.Microseconds()}},
	}
	for _, name := range scriptedStages {
		chain.Stages = append(chain.Stages, &pb.Stage{
			Name: string(name), Effect: pb.EffectMode_EFFECT_MODE_NONE, MaxBatch: 16, MaxAttempts: 3, TimeoutUs: time.Hour.Microseconds(),
		})
	}
	chain.Stages[0].MaxAttempts, chain.Stages[3].Split, chain.Stages[4].Join = 1, &pb.Split{MaxParts: maxScriptedParts}, &pb.Join{From: "d"}
	chain.Stages[1].Effect, chain.Stages[3].Effect = pb.EffectMode_EFFECT_MODE_TRANSACTIONAL, pb.EffectMode_EFFECT_MODE_TRANSACTIONAL
	return chain
}

func newTestObjectClient(t *testing.T) *worker.ObjectClient {
	return &worker.ObjectClient{Lifetime: t.Context(), Opener: objectstore.NewOpener(testClusterID, ""), Logger: slog.New(slog.DiscardHandler)}
}

// newScriptedAccept gives the requests with an odd index the inline limit of a part.
func newScriptedAccept(index int) (encoded []byte, inlineLimit int) {
	accept := &wire.Accept{Id: &pb.RequestID{Term: 1, Sequence: uint64(index + 1)}, Request: &pb.Request{Stream: "team", Key: strconv.Itoa(index)}}
	if index%2 == 0 {
		return wire.EncodeAccept(accept), pb.MaxPayloadBytes
	}
	accept.Part = &wire.PartOrigin{ParentId: accept.Id, FirstId: accept.Id, Count: scriptedPartCount}
	return wire.EncodeAccept(accept), wire.ComputeInlineLimit(scriptedPartCount)
}

// runScripts returns what the leader has logged for each script, and how many items have run in spans.
func runScripts(t *testing.T, fleet []string, scripts [][]scriptStep) (outcomes []loggedOutcome, spanItemCount int) {
	directory, objects := t.TempDir(), newTestObjectClient(t)
	require.NoError(t, os.Mkdir(filepath.Join(directory, testClusterID), 0o700))
	c := startMemoryCluster(t, newScriptedChain(directory), fleet, objects, func(name string) Handler { return newScriptedHandler(name, scripts) })
	outcomes = make([]loggedOutcome, len(scripts))
	finishedCount := 0
	c.onRecord = func(record dispatch.Record) {
		outcome, item := &outcomes[record.Request.ID.Sequence-1], record.Item
		for _, effect := range item.Effects {
			outcome.Effects = append(outcome.Effects, fmt.Sprintf("%d %q", effect.Stage, effect.Data))
		}
		if record.Kind != dispatch.RecordCompletion {
			return
		}
		finishedCount++
		point := wire.NewResumePoint(0, item.Input)
		if outcome.Code = item.Failure.GetCode(); item.ResumePoint != nil {
			point = item.ResumePoint
		} else if item.Failure != nil {
			point = wire.NewResumePoint(record.Request.Step, record.Request.Input)
		}
		outcome.ResumeStep, outcome.Value = int(point.Step), describeValue(point.Input, false)
		if point.PartList != nil {
			outcome.Value = "a list of parts"
		} else if point.InputObject != nil {
			// An error shows as other content.
			content, _ := objects.ReadObject(t.Context(), time.Minute, "team", point.InputObject, []*pb.Object{point.InputObject})
			outcome.Value = describeValue(content, true)
		}
	}
	for index := range scripts {
		accept, _ := newScriptedAccept(index)
		c.leader.Accept(c.now, &dispatch.Request{
			ID: dispatch.RequestID{Term: 1, Sequence: uint64(index + 1)}, Accept: accept, Route: []uint32{0, 1, 2, 3, 4}, Deadline: c.now + time.Minute,
		})
	}
	c.runUntil(func() bool { return finishedCount == len(scripts) })
	return outcomes, c.spanItemCount
}

// Each seed has a new cluster and few requests, because a stream with many failures stops the spans.
func TestMachinesAndSingleStageWorkersLogTheSame(t *testing.T) {
	seedCount, requestCount := 40, 32
	if testing.Short() {
		seedCount = 5
	}
	for _, fleet := range [][]string{{"a", "b", "c", "d", "e"}, {"abcde"}, {"abc", "bcd", "e"}} {
		t.Run(strings.Join(fleet, ","), func(t *testing.T) {
			totalSpanItemCount := 0
			for seed := range uint64(seedCount) {
				random := rand.New(rand.NewPCG(seed, 0))
				var scripts [][]scriptStep
				for range requestCount {
					scripts = append(scripts, drawScript(random))
				}
				outcomes, spanItemCount := runScripts(t, fleet, scripts)
				for index, script := range scripts {
					_, inlineLimit := newScriptedAccept(index)
					require.Equal(t, predictOutcome(script, inlineLimit), outcomes[index], "seed %d, request %d: %+v", seed, index, script)
				}
				totalSpanItemCount += spanItemCount
			}
			require.Equal(t, len(fleet[0]) > 1, totalSpanItemCount > seedCount*requestCount/4, "%d items have run in spans", totalSpanItemCount)
		})
	}
}

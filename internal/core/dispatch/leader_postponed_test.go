package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testxfail"
)

const postponementKind, checkpointKind = wire.ItemKind_ITEM_KIND_POSTPONEMENT, wire.ItemKind_ITEM_KIND_CHECKPOINT

func startLeaderWithRequest(failsLate bool) (*testLeader, *Request) {
	l := startLeader("x")
	l.editChain(func(chain *pb.Chain) { chain.Streams[0].FailLate = failsLate })
	request := &Request{Route: []uint32{0, 1}, Deadline: l.now + 10*time.Second}
	l.Recover(l.now, request)
	return l, request
}

// sendProgress reports a copy whose first stage has returned an effect and the object with objectName.
func (l *testLeader) sendProgress(objectName string, kind wire.ItemKind) {
	l.handleReport(l.now, nil, newProgress(objectName, kind))
}

// newProgress returns the report of sendProgress. Its first stage took a second.
func newProgress(objectName string, kind wire.ItemKind) *wire.Item {
	return &wire.Item{
		Kind: kind, Step: 1, Input: wire.EncodeOutput(nil, &pb.Object{Name: objectName}),
		Effects: []*wire.StageEffect{{Data: []byte(objectName)}}, Timings: wire.SetTiming(nil, 0, &pb.StageTiming{Attempts: 1, RunUs: 1e6}),
	}
}

func (l *testLeader) takeResentWork(request *Request) (work *wire.Item) {
	l.resend(l.now, request)
	for _, box := range l.router.outboxes {
		if items := box.takeQueue(); len(items) > 0 {
			work = items[0]
		}
	}
	return work
}

func (l *testLeader) listLoggedEffects() (effects []string) {
	l.runFor(time.Millisecond)
	for _, record := range l.records {
		for _, effect := range record.Item.GetEffects() {
			effects = append(effects, string(effect.Data))
		}
	}
	return effects
}

func TestPostponedRequestRestartsAtDoublingIntervalsAndOtherwiseKeepsItsInput(t *testing.T) {
	l, request := startLeaderWithRequest(false)
	var restartCounts []int
	for count := 1; count <= 40; count++ {
		l.sendProgress("first", postponementKind)
		work := l.takeResentWork(request)
		require.Zero(t, work.Base)
		require.Equal(t, request.Route[work.Step:], work.Route)
		require.Len(t, work.Effects, int(work.Step))
		if work.Step == 0 {
			restartCounts = append(restartCounts, count)
		} else {
			require.Contains(t, string(work.Input), "first")
		}
	}
	require.Equal(t, []int{1, 2, 4, 8, 16, 32}, restartCounts)
	l.setProgress(request, nil)
	require.Zero(t, l.memory.retainedBytes)

	l.handleReport(l.now, nil, &wire.Item{Kind: postponementKind, Step: 1})
	require.Zero(t, l.takeResentWork(request).Step, "the report has no outputs")
	l.memory.retainedBytes = maxResumableBytes
	l.sendProgress("first", postponementKind)
	require.Zero(t, l.takeResentWork(request).Step, "the outputs exceed maxResumableBytes")
}

func TestFailLateRequestReplacesAnInputOnlyIfThatTakesLittleOfItsTime(t *testing.T) {
	for timeLeft, expectedStep := range map[time.Duration]uint32{10 * time.Second: 0, 3 * time.Second: 1} {
		l, request := startLeaderWithRequest(true)
		request.Deadline = l.now + timeLeft
		l.sendProgress("first", postponementKind)
		require.Equal(t, expectedStep, l.takeResentWork(request).Step, "%v left", timeLeft)
		require.Empty(t, l.listLoggedEffects())
	}
}

func TestPostponedRequestWithAnInlineInputRepeatsNoStage(t *testing.T) {
	l, request := startLeaderWithRequest(false)
	report := newProgress("first", postponementKind)
	report.Input = []byte("inline")
	l.handleReport(l.now, nil, report)
	require.Equal(t, "inline", string(l.takeResentWork(request).Input))
}

func TestPostponementDelayIsLimitedByTheTimeLeft(t *testing.T) {
	request := &Request{Deadline: time.Minute, postponedCount: 20}
	require.Equal(t, 10240*time.Millisecond, request.computePostponementDelay(0))
	require.Equal(t, 500*time.Millisecond, request.computePostponementDelay(58*time.Second))
	require.Equal(t, 10240*time.Millisecond, request.computePostponementDelay(2*time.Minute), "nothing is urgent after the deadline")
}

func TestExpiryCommitsTheEffectsOfOneExecution(t *testing.T) {
	expiry := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Failure: &pb.Error{Code: pb.CodeDeadlineExceeded}}
	for name, test := range map[string]struct {
		rerun          func(*testLeader)
		expectedEffect string
	}{
		"no report":       {func(*testLeader) {}, "first"},
		"postponed again": {func(l *testLeader) { l.sendProgress("second", postponementKind) }, "second"},
		"checkpoint": {func(l *testLeader) {
			l.sendProgress("second", checkpointKind)
			l.runFor(time.Millisecond)
		}, "second"},
		"expiry at an earlier stage": {func(l *testLeader) { l.handleReport(l.now+time.Minute, nil, expiry) }, "first"},
	} {
		l, request := startLeaderWithRequest(true)
		l.sendProgress("first", postponementKind)
		require.Zero(t, l.takeResentWork(request).Step, name)
		test.rerun(l)
		if request.state != stateEnded {
			l.resend(l.now+time.Minute, request)
		}
		require.Equal(t, []string{test.expectedEffect}, l.listLoggedEffects(), name)
		require.EqualValues(t, 1, l.records[len(l.records)-1].Item.Step, name)
	}
}

func TestResultThatDoesNotFitTheDiskKeepsTheEffectsOfEarlierStages(t *testing.T) {
	for freeBytes, expectedEffects := range map[int64][]string{64 << 10: {"first"}, 0: nil} {
		l, request := startLeaderWithRequest(true)
		l.SetDiskSpace(freeBytes, 0)
		result := newProgress("first", wire.ItemKind_ITEM_KIND_COMPLETION)
		result.Step, result.Input = 2, make([]byte, pb.MaxPayloadBytes)
		result.Effects = append(result.Effects, &wire.StageEffect{Stage: 1, Data: []byte("last")})
		result.Timings = wire.SetTiming(result.Timings, 1, &pb.StageTiming{Attempts: 1, BatchSize: 1})
		l.handleReport(l.now, nil, result)
		l.resend(l.now+time.Minute, request)
		require.Equal(t, expectedEffects, l.listLoggedEffects())
		outcome := l.records[len(l.records)-1].Item
		timings := (&wire.PackedOutcome{Timings: outcome.Timings}).Unpack().Stages
		require.Equal(t, pb.CodeDeadlineExceeded, outcome.Failure.GetCode())
		require.Len(t, timings, len(expectedEffects)+1)
		require.Zero(t, timings[len(expectedEffects)].BatchSize, "the stage whose result is discarded is not completed")
	}
}

func TestExpiryAfterAFailoverKeepsTheEffectsOfAPostponedRequest(t *testing.T) {
	l, request := startLeaderWithRequest(true)
	l.sendProgress("first", postponementKind)
	l.runFor(time.Millisecond)
	l.config.Chain = l.table.Chain
	l.replaceLeader("x")
	recovered := &Request{Route: request.Route, Deadline: request.Deadline, LoggedState: request.LoggedState}
	l.Recover(l.now, recovered)
	l.resend(l.now+time.Minute, recovered)
	effects := l.listLoggedEffects()
	require.Equal(t, pb.CodeDeadlineExceeded, l.records[len(l.records)-1].Item.GetFailure().GetCode())
	testxfail.ExpectFailure(t, "KN9", func(t assert.TestingT) { assert.Equal(t, []string{"first"}, effects) })
}

package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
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
func (l *testLeader) sendProgress(objectName string, kinds ...wire.ItemKind) {
	for _, kind := range kinds {
		l.handleReport(l.now, nil, &wire.Item{
			Kind: kind, Step: 1, Input: wire.EncodeOutput(nil, &pb.Object{Name: objectName}),
			Effects: []*wire.StageEffect{{Data: []byte(objectName)}}, Timings: wire.SetTiming(nil, 0, &pb.StageTiming{Attempts: 1}),
		})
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
	require.Zero(t, l.memory.retainedBytes)

	l.handleReport(l.now, nil, &wire.Item{Kind: postponementKind, Step: 1})
	require.Zero(t, l.takeResentWork(request).Step, "the report has no outputs")
	l.memory.retainedBytes = maxRetainedBytes
	l.sendProgress("first", postponementKind)
	require.Zero(t, l.takeResentWork(request).Step, "the outputs exceed maxRetainedBytes")
}

func TestPostponedFailLateRequestRestartsOnceAndKeepsTheEffectsOfOneRun(t *testing.T) {
	for name, test := range map[string]struct {
		endSecondRun   func(*testLeader, *Request)
		expectedEffect string
	}{
		"succeeds":             {func(l *testLeader, _ *Request) { l.sendProgress("second", wire.ItemKind_ITEM_KIND_COMPLETION) }, "second"},
		"is postponed again":   {func(l *testLeader, _ *Request) { l.sendProgress("second", postponementKind, checkpointKind) }, "second"},
		"is postponed earlier": {func(l *testLeader, _ *Request) { l.handleReport(l.now, nil, &wire.Item{Kind: postponementKind}) }, "first"},
		"is lost":              {func(l *testLeader, r *Request) { l.resend(r.Deadline+1, r) }, "first"},
		"expires earlier": {func(l *testLeader, r *Request) {
			l.handleReport(r.Deadline+1, nil, &wire.Item{Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Failure: &pb.Error{Code: pb.CodeDeadlineExceeded}})
		}, "first"},
	} {
		t.Run(name, func(t *testing.T) {
			l, request := startLeaderWithRequest(true)
			l.sendProgress("first", postponementKind, checkpointKind)
			require.Empty(t, l.listLoggedEffects())
			require.Zero(t, l.takeResentWork(request).Step)
			test.endSecondRun(l, request)
			require.Equal(t, []string{test.expectedEffect}, l.listLoggedEffects())
			l.CommitRecords(l.now, l.records)
			require.Zero(t, l.memory.retainedBytes)
		})
	}
}

func TestPostponedFailLateRequestWithoutTimeForASecondRunIsCheckpointed(t *testing.T) {
	l, request := startLeaderWithRequest(true)
	l.now = request.Deadline - 4*time.Second
	l.sendProgress("first", postponementKind, checkpointKind)
	require.Equal(t, []string{"first"}, l.listLoggedEffects())
}

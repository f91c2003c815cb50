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

func TestPostponedFailLateRequestLogsItsEffectsAndRepeatsNoStage(t *testing.T) {
	l, request := startLeaderWithRequest(true)
	l.sendProgress("first", postponementKind, checkpointKind)
	require.Equal(t, []string{"first"}, l.listLoggedEffects())
	require.Zero(t, l.memory.retainedBytes)
	l.CommitRecords(l.now, l.records)
	work := l.takeResentWork(request)
	require.EqualValues(t, 1, work.Step)
	require.Contains(t, string(work.Input), "first")
}

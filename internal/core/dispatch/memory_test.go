package dispatch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/protocol/wire"
)

const testBudgetBytes = 90 * testOutputBytes

// grantWithSmallBudget gives the cell testBudgetBytes.
func (l *testLeader) grantWithSmallBudget() *wire.Grant {
	return l.GrantCredit(l.now, 0, &wire.Demand{}, admission.State{MemoryBytes: uint64(6 * l.config.CellCount * testBudgetBytes)})
}

func TestCheckpointsStayWithinTheByteBudget(t *testing.T) {
	l := startLeader("x")
	l.editChain(func(chain *pb.Chain) {
		chain.Streams = append(chain.Streams, &pb.Stream{Name: "other", DeadlineUs: 1e6})
	})
	requests, neighbour := l.recoverRequests(100), &Request{ID: RequestID{1, 100}, Route: []uint32{0, 1}, Stream: 1}
	l.Recover(l.now, neighbour)
	l.grantWithSmallBudget()
	require.True(t, l.submitReport(requests[99], wire.ItemKind_ITEM_KIND_INTENT, 0))
	for index, r := range requests[:98] {
		require.Equal(t, index < 80, l.submitReport(r, wire.ItemKind_ITEM_KIND_CHECKPOINT, testOutputBytes), index)
	}
	require.False(t, l.submitReport(requests[98], wire.ItemKind_ITEM_KIND_INTENT, 0), "its output could not be dropped")
	require.True(t, l.submitReport(requests[99], wire.ItemKind_ITEM_KIND_CHECKPOINT, testOutputBytes), "the stage cannot run again")
	require.True(t, l.submitReport(neighbour, wire.ItemKind_ITEM_KIND_CHECKPOINT, testOutputBytes), "another stream has its own limit")

	l.runWithEmptyInventories(2 * time.Second)
	require.Empty(t, l.listSentSequences())
	grant := l.grantWithSmallBudget()
	require.Zero(t, grant.Bytes)
	require.Positive(t, grant.ReservedBytes)
	require.Equal(t, []uint32{0}, grant.StreamsOverByteShare)

	l.CommitRecords(l.now, l.records)
	for _, r := range requests[:80] {
		require.True(t, l.submitReport(r, wire.ItemKind_ITEM_KIND_COMPLETION, testOutputBytes))
	}
	l.CommitRecords(l.now, l.TakeOutput(l.now).Records)
	l.runWithEmptyInventories(2 * time.Second)
	require.False(t, slices.ContainsFunc(requests[80:99], func(r *Request) bool { return !r.isResent }))
	require.Empty(t, l.grantWithSmallBudget().StreamsOverByteShare)
}

func TestRequestOfADroppedOutputWaitsForItsQueue(t *testing.T) {
	l := startLeader("x")
	requests := l.recoverRequests(100)
	l.grantWithSmallBudget()
	for _, r := range requests {
		l.handleReport(l.now, l.hosts[0], &wire.Item{
			Kind: wire.ItemKind_ITEM_KIND_POSTPONEMENT, Term: r.ID.Term, Sequence: r.ID.Sequence, Step: 1, SizeBytes: testOutputBytes,
		})
	}
	countSent := func(heldCount int) int {
		heldBytes := int64(heldCount * testOutputBytes * l.config.CellCount)
		l.scripted["x"].status.HeldBytes = heldBytes
		for end := l.now + 2*time.Second; l.now < end; l.runFor(time.Millisecond) {
			sequences := l.listSentSequences()
			l.handleInventory(l.now, l.hosts[0], &wire.Inventory{
				Round: l.inventory.round, Sequences: sequences, Terms: slices.Repeat([]uint64{1}, len(sequences)), Bases: make([]uint32, len(sequences)),
				OutputQueues: []*wire.OutputQueue{{Stage: 1, SizeBytes: heldBytes}, {Stream: requests[0].getQueueKeys(1).ofTier.stream, Stage: 1, SizeBytes: heldBytes}},
			})
		}
		return len(l.listSentSequences())
	}
	require.Zero(t, countSent(80))
	require.Equal(t, 22, countSent(50))
	require.Equal(t, 72, countSent(0))
}

func TestRequestThatHasPassedItsFullQueueClaimsNoMemory(t *testing.T) {
	l := startLeader("x")
	requests := l.recoverRequests(300)
	l.grantWithSmallBudget()
	for _, r := range requests {
		r.dropOutput(1, testOutputBytes)
	}
	for end := l.now + 5*time.Second; l.now < end; l.runFor(time.Millisecond) {
		sequences := l.listSentSequences()
		l.handleInventory(l.now, l.hosts[0], &wire.Inventory{
			Round: l.inventory.round, Sequences: sequences, Terms: slices.Repeat([]uint64{1}, len(sequences)), Bases: make([]uint32, len(sequences)),
			Steps: slices.Repeat([]uint32{2}, len(sequences)),
		})
	}
	require.Len(t, l.listSentSequences(), len(requests))
}

func TestHostDropsOnlyLargeUnloggedOutputsOfAFullQueue(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	sequence := uint64(1)
	isQueued := func(item *wire.Item, outputBytes int) bool {
		sequence++
		item.Term, item.Sequence, item.Step, item.Route, item.Input = 1, sequence, 1, []uint32{0}, make([]byte, outputBytes)
		itemCount := d.stages[0].items.Len()
		d.receive(d.now, 0, []*wire.Item{item})
		return d.stages[0].items.Len() > itemCount
	}
	require.True(t, isQueued(&wire.Item{}, testOutputBytes), "a leader of an older build sets no limit")
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Probe: &wire.Probe{MaxQueueBytes: 2 * testOutputBytes}})
	require.True(t, isQueued(&wire.Item{}, testOutputBytes))
	require.False(t, isQueued(&wire.Item{}, testOutputBytes))
	require.True(t, isQueued(&wire.Item{}, smallOutputBytes))
	require.True(t, isQueued(&wire.Item{Base: 1}, testOutputBytes))
	require.True(t, isQueued(&wire.Item{Stream: 1}, testOutputBytes))
	d.runFor(10 * time.Millisecond)
	require.Len(t, d.reports, 1)
	require.EqualValues(t, testOutputBytes, d.reports[0].SizeBytes)
	require.EqualValues(t, 3*testOutputBytes, d.takeInventory(d.cells[0], 1).OutputQueues[0].SizeBytes)
	require.Contains(t, d.takeInventory(d.cells[0], 1).Steps, uint32(1))

	for _, visit := range slices.Collect(d.stages[0].items.All()) {
		d.stages[0].removeItem(visit)
	}
	require.Empty(t, d.listOutputQueues())
}

func TestOutputsOfBackgroundRequestsLeaveTheBudgetToOtherStreams(t *testing.T) {
	l := startLeader("x")
	var requests []*Request
	for sequence := range uint64(100) {
		r := &Request{ID: RequestID{1, sequence}, Route: []uint32{0, 1}, AdmissionKind: wire.AdmissionKind_ADMISSION_KIND_BACKGROUND}
		l.Recover(l.now, r)
		requests = append(requests, r)
	}
	l.grantWithSmallBudget()
	for index, r := range requests {
		require.Equal(t, index < 30, l.submitReport(r, wire.ItemKind_ITEM_KIND_CHECKPOINT, testOutputBytes), index)
	}
	l.runWithEmptyInventories(2 * time.Second)
	require.False(t, slices.ContainsFunc(requests[30:], func(r *Request) bool { return r.isResent }))
	require.Positive(t, l.grantWithSmallBudget().Bytes)

	l.CommitRecords(l.now, l.records)
	for _, r := range requests[:30] {
		require.True(t, l.submitReport(r, wire.ItemKind_ITEM_KIND_COMPLETION, testOutputBytes))
	}
	l.CommitRecords(l.now, l.TakeOutput(l.now).Records)
	l.runWithEmptyInventories(2 * time.Second)
	require.True(t, slices.ContainsFunc(requests[30:], func(r *Request) bool { return r.isResent }))
}

func TestHostDropsOutputsOfBackgroundRequestsAtALowerLimit(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Probe: &wire.Probe{MaxQueueBytes: 32 * testOutputBytes}})
	itemCount := d.stages[0].items.Len()
	for sequence := range uint64(5) {
		d.receive(d.now, 0, []*wire.Item{{Term: 1, Sequence: 2 + sequence, Step: 1, Route: []uint32{0}, Input: make([]byte, testOutputBytes), Tier: backgroundTier}})
	}
	require.Equal(t, itemCount+2, d.stages[0].items.Len())
}

func TestOutputsOfManyStreamsStayWithinTheByteBudget(t *testing.T) {
	const streamCount = 500
	l := startLeader("x")
	l.editChain(func(chain *pb.Chain) {
		for index := range streamCount {
			chain.Streams = append(chain.Streams, &pb.Stream{Name: fmt.Sprint(index), DeadlineUs: 1e6})
		}
	})
	l.grantWithSmallBudget()
	recoverRequest := func(stream int, stageIDs []uint32, kind wire.AdmissionKind) *Request {
		r := &Request{ID: RequestID{1, uint64(l.requests.Len())}, Route: stageIDs, Stream: stream, AdmissionKind: kind}
		l.Recover(l.now, r)
		return r
	}
	isLogged := func(r *Request) bool { return l.submitReport(r, wire.ItemKind_ITEM_KIND_CHECKPOINT, testOutputBytes) }
	var requests []*Request
	for stream := range streamCount {
		requests = append(requests, recoverRequest(1+stream, []uint32{0, 1}, wire.AdmissionKind_ADMISSION_KIND_SURPLUS))
	}
	for _, r := range requests {
		isLogged(r)
	}
	require.InEpsilon(t, testBudgetBytes*7/8, l.CountUnfinishedBytes(), 0.02, "the rest is for the requests themselves, and for new reserved ones")
	require.True(t, isLogged(recoverRequest(0, []uint32{0, 1}, wire.AdmissionKind_ADMISSION_KIND_RESERVED)), "another tier has its own allowance")
	require.True(t, isLogged(recoverRequest(1, []uint32{1, 0}, wire.AdmissionKind_ADMISSION_KIND_SURPLUS)), "so has another stage")
}

func TestHostSharesTheAllowanceOfAStageAmongItsStreams(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Probe: &wire.Probe{MaxQueueBytes: -1, MaxTierQueueBytes: 3 * testOutputBytes}})
	itemCount := d.stages[0].items.Len()
	for stream := range uint32(10) {
		d.receive(d.now, 0, []*wire.Item{{Term: 1, Sequence: 2 + uint64(stream), Stream: stream, Step: 1, Route: []uint32{0}, Input: make([]byte, testOutputBytes)}})
	}
	require.Equal(t, itemCount+3, d.stages[0].items.Len())
}

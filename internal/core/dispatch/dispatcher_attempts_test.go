package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func (d *testDispatcher) findCompletion() *wire.Item {
	if index := slices.IndexFunc(d.reports, func(item *wire.Item) bool { return item.Kind == wire.ItemKind_ITEM_KIND_COMPLETION }); index >= 0 {
		return d.reports[index]
	}
	return nil
}

func TestBatchOutlastsItsTimeoutWhileItsOutputsAreStored(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE)
	chain.Stages[0].TimeoutUs = time.Second.Microseconds()
	d := startIdleDispatcher(t, chain, newHello("a", ""))
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}}})
	d.runFor(10 * time.Millisecond)
	d.grantIntents()
	for range 50 {
		d.runWithProbes(200 * time.Millisecond)
		d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{StoringBatch: d.batches[0].Id})
	}
	require.Nil(t, d.findCompletion())
	d.runWithProbes(2 * time.Second)
	require.Equal(t, pb.CodeEffectUnknown, d.findCompletion().GetFailure().GetCode(), "the reports have stopped")
}

func TestHandlerHasItsWholeTimeoutAfterTheDownloads(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE)
	chain.Stages[0].TimeoutUs = 10 * time.Second.Microseconds()
	d := startIdleDispatcher(t, chain, newHello("a", ""))
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}}})
	d.runFor(10 * time.Millisecond)
	d.grantIntents()
	d.runWithProbes(9 * time.Second)
	d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{DownloadedBatch: d.batches[0].Id, DownloadUs: 9e6})
	d.runWithProbes(11 * time.Second)
	require.Nil(t, d.findCompletion())
	d.runWithProbes(2 * time.Second)
	require.Equal(t, pb.CodeEffectUnknown, d.findCompletion().GetFailure().GetCode())
}

func TestOnlyTheFirstLossOfAServiceUsesNoAttempt(t *testing.T) {
	for isServiceLost, expectedRunCount := range map[bool]int{false: 1, true: 2} {
		chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
		chain.Stages[0].MaxAttempts = 1
		d := startIdleDispatcher(t, chain, newHello("a", ""))
		d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}}})
		d.runFor(10 * time.Millisecond)
		for index := range expectedRunCount {
			require.Len(t, d.batches, index+1)
			result := wire.NewBatchResult(1)
			result.Epoch, result.Id, result.Statuses[0], result.IsServiceLost = 1, d.batches[index].Id, wire.ItemStatus_ITEM_STATUS_IN_DOUBT, isServiceLost
			d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Result: result})
			d.runWithProbes(time.Second)
		}
		require.Len(t, d.batches, expectedRunCount)
		require.Equal(t, pb.CodeAttemptsExhausted, d.findCompletion().GetFailure().GetCode())
	}
}

func TestInventoryListsASupersededAttempt(t *testing.T) {
	for _, nextAddress := range []string{"x", "y"} {
		hello := newHello("a", "")
		d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_NONE), hello, hello, hello)
		roster := newTestRoster("x")
		roster.Shards = append(roster.Shards, &wire.Shard{Stage: 1, Address: nextAddress, Rank: rankActive})
		d.receiveProbe(&wire.Probe{Roster: roster})
		d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0, 1}}})
		d.runWithProbes(20 * time.Second)
		require.Len(t, d.batches, 2, "the batch is hedged")
		result := wire.NewBatchResult(1)
		result.Epoch, result.Id, result.Statuses[0] = 1, d.batches[1].Id, wire.ItemStatus_ITEM_STATUS_FORWARDED
		for link := range d.workerByLink {
			d.HandleWorkerMessage(d.now, link, &wire.FromWorker{Result: result})
		}
		require.Equal(t, []uint32{supersededBase}, d.takeInventory(d.cells[0], 1).Bases)
	}
}

func TestQueuedHedgeOfACancelledRequestDoesNotStart(t *testing.T) {
	hello := newHello("a", "")
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_NONE), hello, hello, hello)
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}}})
	d.runWithProbes(time.Millisecond)
	d.receiveProbe(&wire.Probe{InventoryRound: 1, Cancellations: &wire.Cancellations{Terms: []uint64{0}, Sequences: []uint64{0}}})
	d.runWithProbes(20 * time.Second)
	require.Len(t, d.batches, 1)
}

func TestBatchOutlastsTheNextJoinOfItsWorker(t *testing.T) {
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE), newHello("a", ""))
	for sequence := range uint64(2) {
		d.receive(d.now, 0, []*wire.Item{{Sequence: sequence, Route: []uint32{0}}})
		d.runFor(10 * time.Millisecond)
		d.grantIntents()
		d.runWithProbes(time.Second)
		d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Leave: &wire.Leave{}})
		d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Join: &wire.Join{Epoch: sequence + 2}})
	}
	require.Len(t, d.batches, 2)
	for _, index := range []int{1, 0} {
		d.reports = nil
		d.sendResult(d.batches[index], wire.ItemStatus_ITEM_STATUS_SUCCEEDED, nil)
		d.runFor(10 * time.Millisecond)
		require.EqualValues(t, index, d.findCompletion().Sequence)
		require.Nil(t, d.findCompletion().Failure)
	}
}

func TestSilentWorkerMayJoinAgainWhileAnEarlierEpochHasABatch(t *testing.T) {
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE), newHello("a", ""))
	d.receive(d.now, 0, []*wire.Item{{Route: []uint32{0}}})
	d.runFor(10 * time.Millisecond)
	d.grantIntents()
	d.runFor(10 * time.Millisecond)
	d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Join: &wire.Join{Epoch: 2}})
	d.areWorkersSilent = true
	d.runWithProbes(time.Second)
	require.EqualValues(t, 2, d.redirect.GetEpoch())
	d.sendResult(d.batches[0], wire.ItemStatus_ITEM_STATUS_SUCCEEDED, nil)
	d.runFor(10 * time.Millisecond)
	require.Nil(t, d.findCompletion().Failure)
}

package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// startTestParts returns the work items that a leader sends for the parts of a new request on chain.
func startTestParts(t *testing.T, chain *pb.Chain, partCount int) (parent *Request, parts []*wire.Item) {
	m := newSplitModel(t, 1, chain)
	m.runStage = func(r *Request, _, report *wire.Item) bool {
		report.Input = encodeTestParts(partCount, "")
		return !r.IsPart()
	}
	parent = m.submit(nil).request
	m.runTicks(3)
	require.Len(t, m.queued, partCount)
	return parent, m.queued
}

func TestCanarySelectsPartsByTheIDOfTheirParent(t *testing.T) {
	parent, parts := startTestParts(t, newSplitChain(3), 10)
	d := startSpanDispatcher(t, newSplitChain(3), newHello("b", ""))
	d.receive(d.now, 1, parts)
	require.Equal(t, len(parts), d.pools[1].stage.items.Len())
	for visit := range d.pools[1].stage.items.All() {
		require.Equal(t, parent.ID.computeSampleHash(), visit.scheduled.Hash)
	}
}

func TestPartKeepsItsSkipToTheJoinAfterAReordering(t *testing.T) {
	_, parts := startTestParts(t, newSplitChain(4), 1)
	reordered := newSplitChain(4)
	reordered.Stages[2].Position = 1
	d := startSpanDispatcher(t, reordered, newHello("b", ""))
	d.receive(d.now, 1, parts)
	d.runFor(10 * time.Millisecond)
	result := wire.NewBatchResult(1)
	result.Epoch, result.Id = 1, d.batches[0].Id
	result.SetSkipTarget(0, "d")
	d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Result: result})
	d.runFor(time.Second)
	require.NotEmpty(t, d.reports)
	require.Equal(t, wire.ItemKind_ITEM_KIND_COMPLETION, d.reports[0].Kind)
	require.Nil(t, d.reports[0].Failure)
}

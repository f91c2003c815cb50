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

func TestFailedRequestIsNoEvidenceOfAnOutage(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Stages[0].MaxAttempts = 1
	d := startIdleDispatcher(t, chain, newHello("a", ""))
	// runRequest answers one overdue request with status until it leaves the stage, and returns the code of its failure, if any.
	runRequest := func(sequence uint64, status wire.ItemStatus) string {
		d.receive(d.now, 0, []*wire.Item{{Sequence: sequence, Route: []uint32{0}}})
		for d.reports = nil; d.stages[0].items.Len() > 0; d.runWithProbes(10 * time.Millisecond) {
			require.Less(t, d.now, time.Minute)
			for _, sent := range d.batches {
				d.sendResult(sent, status, func(result *wire.BatchResult) { result.IsDeclined = status == wire.ItemStatus_ITEM_STATUS_UNSTARTED })
			}
			d.batches = nil
		}
		require.NotEmpty(t, d.reports)
		code := d.findCompletion().GetFailure().GetCode()
		d.reports = nil
		d.grantIntents()
		return code
	}
	require.Equal(t, pb.CodeAttemptsExhausted, runRequest(1, wire.ItemStatus_ITEM_STATUS_UNSTARTED))
	require.Empty(t, runRequest(2, wire.ItemStatus_ITEM_STATUS_SUCCEEDED))
	require.Equal(t, pb.CodeAttemptsExhausted, runRequest(3, wire.ItemStatus_ITEM_STATUS_UNSTARTED), "a batch has finished since the last failure")

	code := runRequest(4, wire.ItemStatus_ITEM_STATUS_UNSTARTED)
	testxfail.ExpectFailure(t, "NPB1", func(t assert.TestingT) { assert.Equal(t, pb.CodeAttemptsExhausted, code) })
}

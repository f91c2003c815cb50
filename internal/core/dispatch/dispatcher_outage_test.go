package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func startDispatcherWithOneAttempt(t *testing.T) *testDispatcher {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Stages[0].MaxAttempts = 1
	return startIdleDispatcher(t, chain, newHello("a", ""))
}

// runLoneRequest answers one request with status until it leaves the stage, and returns the code of its failure, if any.
func (d *testDispatcher) runLoneRequest(t *testing.T, sequence uint64, deadline time.Duration, status wire.ItemStatus) string {
	d.receive(d.now, 0, []*wire.Item{{Sequence: sequence, Route: []uint32{0}, DueClockUs: deadline.Microseconds()}})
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

func TestFailedRequestIsNoEvidenceOfAnOutage(t *testing.T) {
	d := startDispatcherWithOneAttempt(t)
	require.Equal(t, pb.CodeAttemptsExhausted, d.runLoneRequest(t, 1, 0, wire.ItemStatus_ITEM_STATUS_UNSTARTED))
	require.Empty(t, d.runLoneRequest(t, 2, 0, wire.ItemStatus_ITEM_STATUS_SUCCEEDED))
	require.Equal(t, pb.CodeAttemptsExhausted, d.runLoneRequest(t, 3, 0, wire.ItemStatus_ITEM_STATUS_UNSTARTED), "a batch has finished since the last failure")
	require.Equal(t, pb.CodeAttemptsExhausted, d.runLoneRequest(t, 4, 0, wire.ItemStatus_ITEM_STATUS_UNSTARTED), "no batch has finished since the last failure")
}

func TestRequestThatItsLeaderHasEndedIsNoEvidenceOfAnOutage(t *testing.T) {
	d := startDispatcherWithOneAttempt(t)
	require.Empty(t, d.runLoneRequest(t, 1, time.Hour, wire.ItemStatus_ITEM_STATUS_UNSTARTED))
	d.runWithProbes(30 * time.Second) // the leader would have resent an unfinished request by now

	require.Equal(t, pb.CodeAttemptsExhausted, d.runLoneRequest(t, 2, 0, wire.ItemStatus_ITEM_STATUS_UNSTARTED))
}

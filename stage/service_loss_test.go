package stage_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/stage"
)

func TestWorkerReportsWhetherAnotherRequestLostItsServiceToo(t *testing.T) {
	for name, test := range map[string]struct{ isOtherLost, isHedge, isOnlyLoss bool }{
		"the other slot continues": {isOnlyLoss: true}, "another request is lost": {isOtherLost: true}, "a hedge is lost": {true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			loseService := func(gate *gatedHandler) stage.Handler {
				return stage.HandlerFunc(func(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
					_, _ = gate.HandleBatch(ctx, items)
					return []stage.Result{{Err: stage.InDoubt(worker.ErrServiceLost)}}, nil
				})
			}
			crash, other := newGatedHandler(), newGatedHandler()
			defer close(other.released)
			if test.isOtherLost {
				other = crash
			}
			f := startSlots(t, loseService(crash), loseService(other))
			retry, otherBatch := newBatch(f.claimSlot(0), 1, "x"), newBatch(f.claimSlot(1), 2, "x")
			retry.Batch.NeedsStartReport = true
			if test.isHedge {
				otherBatch.Batch.Accepts = retry.Batch.Accepts
			}
			f.send(0, retry)
			f.send(0, otherBatch)
			crash.expectStart(t, "x")
			other.expectStart(t, "x")
			close(crash.released)
			var result *wire.BatchResult
			for result.GetId() != 1 {
				result = f.receive(0).Result
			}
			require.True(t, result.IsServiceLost)
			require.Equal(t, test.isOnlyLoss, result.IsOnlyServiceLoss)
		})
	}
}

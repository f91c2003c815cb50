package stage_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/stage"
)

// disconnectingHandler loses its service in each batch, and is then unready if it exits.
type disconnectingHandler struct {
	gate      *gatedHandler
	exits     bool
	hasExited atomic.Bool
}

func (h *disconnectingHandler) HandleBatch(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	_, _ = h.gate.HandleBatch(ctx, items)
	h.hasExited.Store(h.exits)
	return []stage.Result{{Err: stage.InDoubt(worker.ErrServiceLost)}}, nil
}

func (h *disconnectingHandler) CheckReadiness(context.Context) error {
	if h.hasExited.Load() {
		return worker.ErrServiceLost
	}
	return nil
}

func TestWorkerReportsWhetherAnotherRequestLostItsServiceToo(t *testing.T) {
	for name, test := range map[string]struct{ isOtherLost, isHedge, isOnlyLoss, hasExited bool }{
		"the other slot continues": {isOnlyLoss: true}, "another request is lost": {isOtherLost: true}, "a hedge is lost": {true, true, true, false},
		"the service has exited": {hasExited: true},
	} {
		t.Run(name, func(t *testing.T) {
			loseService := func(gate *gatedHandler) stage.Handler {
				return &disconnectingHandler{gate: gate, exits: test.hasExited}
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

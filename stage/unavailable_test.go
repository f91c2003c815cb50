package stage_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/stage"
)

func refuseBatch(_ context.Context, items []stage.Item) ([]stage.Result, error) {
	return nil, fmt.Errorf("%w: cannot open %s", stage.ErrUnavailable, items[0].Payload)
}

// recoveringHandler fails one readiness check after each error of HandleBatch.
type recoveringHandler struct {
	stage.Handler
	isDown atomic.Bool
}

func (h *recoveringHandler) HandleBatch(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	results, err := h.Handler.HandleBatch(ctx, items)
	h.isDown.Store(err != nil)
	return results, err
}

func (h *recoveringHandler) CheckReadiness(context.Context) error {
	if h.isDown.Swap(false) {
		return errors.New("down")
	}
	return nil
}

func TestReadyHandlerThatIsUnavailableDeclinesItsBatchAndStays(t *testing.T) {
	f := startReplica(t, stage.HandlerFunc(refuseBatch))
	f.send(0, newBatch(1, 1, "secret", "other"))
	result := f.expectResult(0, 1)
	require.True(t, result.IsDeclined)
	require.NotContains(t, result.GetItemError(1).Message, "secret")

	f.send(0, newBatch(1, 2, "alone"))
	require.Contains(t, f.expectResult(0, 2).GetItemError(0).Message, "cannot open alone")
	require.Equal(t, stage.StateServing, f.state.Load())
}

func TestHandlerThatIsUnavailableAgainAfterItsRecoveryDeclinesItsBatch(t *testing.T) {
	f := startReplica(t, &recoveringHandler{Handler: stage.HandlerFunc(refuseBatch)})
	f.send(0, newBatch(1, 1, "x"))
	f.expectDrain(0)
	f.expectRevoked(0, 1)
	f.expectUnavailable()
	f.send(0, &wire.ToWorker{ReleasedEpoch: 1})

	f.expectRecovery()
	f.send(0, newBatch(2, 2, "x"))
	f.expectDrain(0)
	f.expectUnavailable()
	require.True(t, f.expectResult(0, 2).IsDeclined, "a revocation never uses an attempt, so the request would not end")
}

// outageHandler leaves its batches in doubt and fails its readiness checks while isDown is set.
type outageHandler struct {
	isDown    atomic.Bool
	callCount atomic.Int32
}

func (h *outageHandler) HandleBatch(_ context.Context, items []stage.Item) ([]stage.Result, error) {
	h.callCount.Add(1)
	return make([]stage.Result, len(items)), h.CheckReadiness(context.Background())
}

func (h *outageHandler) CheckReadiness(context.Context) error {
	if h.isDown.Load() {
		return errors.New("down")
	}
	return nil
}

func TestRetryAfterALossIsNotGivenToAServiceThatIsDown(t *testing.T) {
	handler := &outageHandler{}
	f := startReplica(t, handler)
	handler.isDown.Store(true)
	retry := newBatch(1, 1, "x")
	retry.Batch.NeedsStartReport = true
	f.send(0, retry)
	require.EqualValues(t, 1, f.receive(0).StartedBatch)
	f.expectDrain(0)
	f.expectRevoked(0, 1)
	require.Zero(t, handler.callCount.Load())
}

func TestDoubtBeforeAFailedReadinessCheckCountsAsALostService(t *testing.T) {
	handler := &outageHandler{}
	f := startReplica(t, handler)
	handler.isDown.Store(true)
	f.send(0, newBatch(1, 1, "x"))
	f.expectDrain(0)
	f.expectUnavailable()
	require.True(t, f.expectResult(0, 1).IsServiceLost)
}

package stage_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/stage"
)

// reusingHandler returns each batch's payload in one buffer, as a handler may.
type reusingHandler struct {
	*gatedHandler
	buffer []byte
}

func (h *reusingHandler) HandleBatch(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	h.buffer = append(h.buffer[:0], items[0].Payload...)
	results, err := h.gatedHandler.HandleBatch(ctx, items)
	results[0].Output = h.buffer
	return results, err
}

// holdTwoBatches leaves batch 1 finished and batch 2 running, in a term that is being handed over.
func holdTwoBatches(t *testing.T) (*fixture, *gatedHandler) {
	h := newGatedHandler()
	f := startReplica(t, &reusingHandler{gatedHandler: h})
	f.send(0, newBatch(1, 1, "one"))
	f.send(0, newBatch(1, 2, "two"))
	h.expectStart(t, "one")
	f.send(0, &wire.ToWorker{HoldResults: true})
	f.synchronizeLink(0, 1)
	h.released <- struct{}{}
	h.expectStart(t, "two")
	return f, h
}

func TestHeldAndRunningBatchesAreAnsweredToTheSuccessor(t *testing.T) {
	f, h := holdTwoBatches(t)
	f.send(1, &wire.ToWorker{Leadership: &wire.Leadership{Term: 2, Leading: true}})
	join := f.receive(1)
	require.Equal(t, uint64(2), join.ReadyTerm)
	require.Equal(t, []uint64{1, 2}, join.Held.GetIds())
	require.Positive(t, join.Held.GetElapsedUs())
	require.Equal(t, "one", string(f.expectResult(1, 1).Outputs[0]))
	close(h.released)
	result := f.expectResult(1, 2)
	require.Equal(t, "two", string(result.Outputs[0]))
	require.Equal(t, uint64(1), result.Term)
}

func TestHeldBatchesAreNotOfferedToALaterLeader(t *testing.T) {
	f, h := holdTwoBatches(t)
	f.send(1, &wire.ToWorker{Leadership: &wire.Leadership{Term: 3, Leading: true}})
	close(h.released)
	join := f.receive(1)
	require.Equal(t, uint64(3), join.ReadyTerm)
	require.Nil(t, join.Held)
	f.send(1, newBatch(3, 7, "new"))
	f.expectResult(1, 7)
}

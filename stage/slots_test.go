package stage_test

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/profile/stubcell"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/stage"
)

// startSlots returns a worker with a slot for each handler, and one link. No slot has joined.
func startSlots(t *testing.T, handlers ...stage.Handler) *fixture {
	t.Helper()
	t.Parallel()
	logger, directory := slog.New(slog.DiscardHandler), t.TempDir()
	cell, err := stubcell.Start(directory, 1, logger)
	require.NoError(t, err)
	t.Cleanup(cell.Close)
	ctx, drain := context.WithCancel(t.Context())
	f := &fixture{T: t, cell: cell, drain: drain, exit: make(chan error, 1)}
	options := stage.Options{ClusterDirectory: directory, Name: "w", Stage: "scan", Version: "v2", Slots: len(handlers), Logger: logger}
	options.OnStateChange = func(state stage.State) { f.state.Store(state) }
	go func() {
		f.exit <- stage.RunSlots(ctx, options, func(_ string, slot int) (stage.Handler, error) { return handlers[slot], nil })
	}()
	f.acceptLink(0)
	return f
}

// claimSlot returns the slot's epoch.
func (f *fixture) claimSlot(slot uint32) uint64 {
	f.Helper()
	f.send(0, &wire.ToWorker{Claim: &wire.Claim{Slot: slot}})
	return f.expectJoin(slot)
}

func (f *fixture) expectJoin(slot uint32) (epoch uint64) {
	f.Helper()
	join := f.receive(0).Join
	require.NotNil(f, join)
	require.Equal(f, slot, join.Slot)
	return join.Epoch
}

func TestOneHandlerNeverServesSeveralSlots(t *testing.T) {
	err := stage.Run(t.Context(), stage.Options{ClusterDirectory: "d", Name: "w", Stage: "scan", Slots: 2}, newGatedHandler())
	require.ErrorContains(t, err, "call RunSlots")
}

func TestSlotsRunAtOnceAndDrainTogether(t *testing.T) {
	first, second := newGatedHandler(), newGatedHandler()
	f := startSlots(t, first, second)
	firstEpoch, secondEpoch := f.claimSlot(0), f.claimSlot(1)
	f.send(0, newBatch(firstEpoch, 1, "a"))
	f.send(0, newBatch(secondEpoch, 2, "b"))
	first.expectStart(t, "a")
	second.expectStart(t, "b")
	f.drain()
	f.expectDrainAnnouncement(0)
	f.expectDrain(0)
	f.expectDrain(0)
	close(second.released)
	f.expectResult(0, 2)
	f.send(0, &wire.ToWorker{ReleasedEpoch: secondEpoch})
	f.readClock() // the link stays open for the other slot
	close(first.released)
	f.expectResult(0, 1)
	f.send(0, &wire.ToWorker{ReleasedEpoch: firstEpoch})
	require.NoError(t, <-f.exit)
}

func TestHungHandlerLetsTheOtherSlotsFinish(t *testing.T) {
	hung, other, idle := newGatedHandler(), newGatedHandler(), newGatedHandler()
	defer close(hung.released)
	close(idle.released)
	f := startSlots(t, hung, other, idle)
	hungEpoch, otherEpoch, idleEpoch := f.claimSlot(0), f.claimSlot(1), f.claimSlot(2)
	f.send(0, newBatch(otherEpoch, 1, "running"))
	f.send(0, newBatch(otherEpoch, 2, "queued"))
	other.expectStart(t, "running")
	timingOut := newBatch(hungEpoch, 3, "hangs")
	timingOut.Batch.TimeoutUs = time.Millisecond.Microseconds()
	f.send(0, timingOut)

	message := f.receive(0)
	if message.TimedOutBatch != 0 { // it is omitted if the test's process was starved
		require.EqualValues(t, 3, message.TimedOutBatch)
		message = f.receive(0)
	}
	require.Equal(t, []uint32{0}, message.SlotStatus.GetUnavailableSlots())
	f.send(0, newBatch(idleEpoch, 4, "runs while the drain would wait"))
	f.expectResult(0, 4)

	close(other.released)
	require.Equal(t, []wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_SUCCEEDED}, f.expectResult(0, 1).Statuses)
	f.expectDrain(0)
	f.expectRevoked(0, 2)
	f.expectDrain(0)
	f.send(0, &wire.ToWorker{ReleasedEpoch: otherEpoch})
	f.send(0, &wire.ToWorker{ReleasedEpoch: idleEpoch})
	require.ErrorIs(t, <-f.exit, stage.ErrBatchTimeout)
}

func TestExclusiveBatchWaitsForTheOtherSlotsAndKeepsThemAway(t *testing.T) {
	exclusive, other := newGatedHandler(), newGatedHandler()
	f := startSlots(t, exclusive, other)
	exclusiveEpoch, otherEpoch := f.claimSlot(0), f.claimSlot(1)
	f.send(0, newBatch(otherEpoch, 1, "running"))
	other.expectStart(t, "running")
	suspect := newBatch(exclusiveEpoch, 2, "suspect")
	suspect.Batch.IsExclusive = true
	f.send(0, suspect)
	require.EqualValues(t, 1, f.receive(0).Leave.GetSlot())
	f.readClock()
	require.Empty(t, exclusive.started)

	close(other.released)
	f.expectResult(0, 1)
	exclusive.expectStart(t, "suspect")
	f.send(0, newBatch(otherEpoch, 3, "delayed in transit"))
	f.expectRevoked(0, 3)
	close(exclusive.released)
	f.expectResult(0, 2)
	f.expectJoin(1)
}

// switchedHandler is ready while isReady is set.
type switchedHandler struct {
	*gatedHandler
	isReady atomic.Bool
}

func (h *switchedHandler) CheckReadiness(context.Context) error {
	if !h.isReady.Load() {
		return errors.New("starting")
	}
	return nil
}

func TestSlotJoinsOnceItsOwnHandlerIsReady(t *testing.T) {
	late := &switchedHandler{gatedHandler: newGatedHandler()}
	f := startSlots(t, newGatedHandler(), late)
	require.Equal(t, []uint32{1}, f.receive(0).SlotStatus.GetUnavailableSlots())
	f.claimSlot(0)
	require.Equal(t, stage.StateServing, f.state.Load())

	late.isReady.Store(true)
	status := f.receive(0).SlotStatus
	require.NotNil(t, status)
	require.Empty(t, status.UnavailableSlots)
	f.claimSlot(1)
}

package worker

import (
	"slices"
	"time"

	"example.com/vireo/internal/ops/pathtrace"
	"example.com/vireo/internal/protocol/wire"
)

// confirmCheckpoints is the ConfirmCheckpoints of a slot's executions.
func (l *slot) confirmCheckpoints(execution *Execution, result *wire.BatchResult) (confirmedItems []int) {
	l.mutex.Lock()
	l.core.SendCheckpoints(time.Since(l.startTime), execution.startedAt, execution.queued, result)
	sends := slices.Clone(l.takeSendsLocked())
	l.mutex.Unlock()
	for _, send := range sends {
		pathtrace.RecordSend(send.Message.Reports)
		// A leader that does not read must not block the slot.
		if send.Link.Queue(send.Message) == nil {
			send.Link.TryFlush()
		}
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isConfirming = true
	deadline := time.Now().Add(wire.FromMicroseconds(execution.Batch.Checkpoint.TimeoutUs))
	defer time.AfterFunc(time.Until(deadline), l.wake).Stop()
	for l.core.AwaitsConfirmation(l.index) && time.Now().Before(deadline) {
		l.changed.Wait()
	}
	l.isConfirming = false
	return l.core.TakeConfirmedItems(l.index)
}

func (l *slot) wake() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.changed.Signal()
}

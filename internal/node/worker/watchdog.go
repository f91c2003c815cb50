package worker

import (
	"context"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// storingReportInterval is well below the time for which a dispatcher waits after each report.
const storingReportInterval = 200 * time.Millisecond

// watchdog ends the worker if an executor does not return after the timeout of its batch.
type watchdog struct {
	batch    queuedBatch
	timer    *time.Timer
	deadline time.Time
}

type watchdogKey struct{}

func (s *session) startWatchdog(ctx context.Context, batch queuedBatch) *watchdog {
	timeout := wire.FromMicroseconds(batch.TimeoutUs)
	timer := time.AfterFunc(timeout+executorGrace, func() { s.stopAfterTimeout(ctx, batch) })
	return &watchdog{batch: batch, timer: timer, deadline: time.Now().Add(timeout)}
}

// SuspendTimeout keeps the worker and its dispatcher waiting for the batch of ctx until resume is
// called. It is for an executor that stores outputs, which has a timeout on progress instead.
func SuspendTimeout(ctx context.Context) (resume func()) {
	w, hasWatchdog := ctx.Value(watchdogKey{}).(*watchdog)
	if !hasWatchdog || !w.timer.Stop() {
		return func() {}
	}
	resumed := make(chan struct{})
	go func() {
		for {
			select {
			case <-resumed:
				return
			case <-time.After(storingReportInterval):
				_ = w.batch.GetLink().Send(&wire.FromWorker{StoringBatch: w.batch.Id})
			}
		}
	}()
	return func() {
		close(resumed)
		w.timer.Reset(max(time.Until(w.deadline), 0) + executorGrace)
	}
}

package worker

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// storingReportInterval is well below the time for which a dispatcher waits after each report.
const storingReportInterval = 200 * time.Millisecond

// watchdog ends the worker if an executor does not return after the timeout of its batch.
type watchdog struct {
	batch               queuedBatch
	pauses              *pauseDetector
	timer               *time.Timer
	startedAt, deadline time.Time
	// hasEnded is set by the executor's return or by the expiry, whichever is first.
	hasEnded atomic.Bool
}

type watchdogKey struct{}

func (s *session) startWatchdog(ctx context.Context, batch queuedBatch) *watchdog {
	now, timeout := time.Now(), wire.FromMicroseconds(batch.TimeoutUs)
	w := &watchdog{batch: batch, pauses: &s.pauses, startedAt: now, deadline: now.Add(timeout)}
	w.timer = time.AfterFunc(timeout+executorGrace, func() { s.stopAfterTimeout(ctx, w) })
	return w
}

// stopAfterTimeout gives the executor executorGrace after a pause, and blames the batch only if there was none.
func (s *session) stopAfterTimeout(ctx context.Context, w *watchdog) {
	time.Sleep(time.Until(w.pauses.getResumeTime().Add(executorGrace)))
	if w.hasEnded.Swap(true) {
		return
	}
	if !w.wasPaused() {
		s.update(func() { s.core.ReportTimeout(w.batch) })
		_ = w.batch.GetLink().Flush(ctx)
	}
	s.stop(newTimeoutError(w.batch))
}

// stop returns false if the watchdog has expired.
func (w *watchdog) stop() bool {
	w.timer.Stop()
	return !w.hasEnded.Swap(true)
}

func (w *watchdog) wasPaused() bool { return w.pauses.getResumeTime().After(w.startedAt) }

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

package worker

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// storingReportInterval is well below the time for which a dispatcher waits after each report.
const storingReportInterval = 200 * time.Millisecond

// watchdog drains and ends the worker if an executor does not return after the timeout of its batch.
type watchdog struct {
	// ctx is that of the session, and cancel ends the executor's context.
	ctx                 context.Context
	cancel              context.CancelFunc
	batch               queuedBatch
	pauses              *pauseDetector
	timer               *time.Timer
	startedAt, deadline time.Time
	// finish is that of FinishInBackground, or nil.
	finish func(context.Context)
	// hasEnded is set by the executor's return or by the expiry, whichever is first.
	hasEnded atomic.Bool
}

type watchdogKey struct{}

func (s *session) startWatchdog(ctx context.Context, batch queuedBatch) *watchdog {
	now, timeout := time.Now(), wire.FromMicroseconds(batch.TimeoutUs)
	w := &watchdog{ctx: ctx, batch: batch, pauses: &s.pauses, startedAt: now, deadline: now.Add(timeout)}
	w.timer = time.AfterFunc(timeout+executorGrace, func() { s.abandonSlot(w) })
	return w
}

// abandonSlot gives the executor executorGrace after a pause, and blames the batch only if there was none.
func (s *session) abandonSlot(w *watchdog) {
	time.Sleep(time.Until(w.pauses.getResumeTime().Add(executorGrace)))
	if w.hasEnded.Swap(true) {
		return
	}
	s.update(func() {
		if !w.wasPaused() {
			s.core.ReportTimeout(w.batch)
		}
		s.timeoutError = cmp.Or(s.timeoutError, newTimeoutError(w.batch))
		s.core.AbandonSlot(w.batch.Slot)
	})
}

// stop returns false if the watchdog has expired.
func (w *watchdog) stop() bool {
	w.cancel()
	w.timer.Stop()
	return !w.hasEnded.Swap(true)
}

func (w *watchdog) wasPaused() bool { return w.pauses.getResumeTime().After(w.startedAt) }

// newContext returns the executor's context, which ends at the present deadline.
func (w *watchdog) newContext() (ctx context.Context) {
	ctx, w.cancel = context.WithDeadline(context.WithValue(w.ctx, watchdogKey{}, w), w.deadline)
	return ctx
}

// GetContextError is ctx.Err, but never nil after the deadline of ctx: a socket's timer with the
// same deadline can fire first. It waits for the timer of ctx then, so later calls of ctx.Err agree.
func GetContextError(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) <= 0 {
		<-ctx.Done()
	}
	return ctx.Err()
}

// GetStartDeadline returns the middle of the timeout, downloads included, if the batch of ctx is at_most_once and has several items.
// An item that starts later risks effect_unknown, and a smaller batch would leave it more time.
func GetStartDeadline(ctx context.Context) (_ time.Time, isLimited bool) {
	w, hasWatchdog := ctx.Value(watchdogKey{}).(*watchdog)
	if !hasWatchdog || !w.batch.Store.GetIsAtMostOnce() || len(w.batch.Accepts) == 1 {
		return time.Time{}, false
	}
	return w.startedAt.Add(wire.FromMicroseconds(w.batch.TimeoutUs) / 2), true
}

// RunTransfer calls transfer with a context that outlasts ctx, and keeps the worker and its dispatcher waiting for the batch
// of ctx meanwhile. It is for the writes to the object store, which have a timeout on progress instead.
func RunTransfer(ctx context.Context, transfer func(context.Context)) {
	w, hasWatchdog := ctx.Value(watchdogKey{}).(*watchdog)
	if !hasWatchdog || !w.timer.Stop() {
		transfer(ctx)
		return
	}
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	go w.sendReports(ctx)
	startedAt := time.Now()
	transfer(ctx)
	w.deadline = w.deadline.Add(time.Since(startedAt))
	w.timer.Reset(max(time.Until(w.deadline), 0) + executorGrace)
}

// sendReports postpones the dispatcher's timeout until ctx ends.
func (w *watchdog) sendReports(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(storingReportInterval):
			_ = w.batch.GetLink().Send(&wire.FromWorker{StoringBatch: w.batch.Id})
		}
	}
}

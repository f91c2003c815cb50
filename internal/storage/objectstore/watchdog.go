package objectstore

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// watchdog cancels a transfer that waits for the store for too long. It is paused while the
// transfer waits for its other end.
type watchdog struct {
	ctx     context.Context // the transfer is the scope of this context
	cancel  context.CancelCauseFunc
	timeout time.Duration
	// stall ends at the timeout only, and not when the caller cancels the transfer.
	stall context.Context
	// unconfirmedBytes were sent in requests that have no response yet. lastSentAt is set before it rises.
	unconfirmedBytes atomic.Int64
	lastSentAt       atomic.Pointer[time.Time]
	// lacksETag means that the response to a PUT had none, so it may be a proxy's own.
	lacksETag atomic.Bool

	mutex sync.Mutex
	timer *time.Timer
}

// watchdogKey has the watchdog in its own context.
type watchdogKey struct{}

func (s *Store) startWatchdog(ctx context.Context) *watchdog {
	w := &watchdog{timeout: s.stallTimeout}
	w.ctx, w.cancel = context.WithCancelCause(context.WithValue(ctx, watchdogKey{}, w))
	var reportStall context.CancelCauseFunc
	w.stall, reportStall = context.WithCancelCause(context.WithoutCancel(ctx))
	w.timer = time.AfterFunc(w.timeout, func() {
		cause := fmt.Errorf("the object store made no progress for %v", w.timeout)
		w.cancel(cause)
		reportStall(cause)
	})
	return w
}

func (w *watchdog) pause() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer.Stop()
}

func (w *watchdog) resume() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer.Reset(w.timeout)
}

// recordProgress restarts the timeout, unless the watchdog is paused.
func (w *watchdog) recordProgress() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer.Stop() {
		w.timer.Reset(w.timeout)
	}
}

// estimateForwardingTime returns how much longer a proxy may need for unconfirmedBytes.
func (w *watchdog) estimateForwardingTime() time.Duration {
	byteCount := w.unconfirmedBytes.Load()
	if byteCount <= 0 {
		return 0
	}
	return time.Duration(byteCount)*time.Second/minProxyBytesPerSecond - time.Since(*w.lastSentAt.Load())
}

func (w *watchdog) stop() {
	w.pause()
	w.cancel(nil)
}

// explainError replaces the error of a cancelled transfer by the cause.
func (w *watchdog) explainError(err error) error {
	if w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	return err
}

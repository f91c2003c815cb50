package webhook

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// throttle paces all requests to one receiver. A request to slow down pauses them and halves their
// concurrency, which then grows by 1/limit with each other response.
type throttle struct {
	// queue orders the waiters. Only its holder waits for released.
	queue    *semaphore.Weighted
	released chan struct{}

	mutex           sync.Mutex
	openCount       int
	limit, maxLimit float64
	// backoff is the length of the last pause, or 0 if a later request has not been throttled.
	backoff            time.Duration
	pausedAt, resumeAt time.Time
}

func newThrottle(concurrency int) *throttle {
	return &throttle{queue: semaphore.NewWeighted(1), released: make(chan struct{}, 1), limit: float64(concurrency), maxLimit: float64(concurrency)}
}

// acquire waits until a request may start. Unless it fails, the caller must call release.
func (t *throttle) acquire(ctx context.Context) (startedAt time.Time, _ error) {
	err := t.queue.Acquire(ctx, 1)
	if err != nil {
		return startedAt, err
	}
	defer t.queue.Release(1)
	for {
		now := time.Now()
		pause, isStarted := t.tryStart(now)
		if isStarted {
			return now, nil
		}
		var resumed <-chan time.Time
		if pause > 0 {
			resumed = time.After(pause)
		}
		select {
		case <-ctx.Done():
			return now, ctx.Err()
		case <-resumed:
		case <-t.released:
		}
	}
}

func (t *throttle) tryStart(now time.Time) (pause time.Duration, isStarted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Before(t.resumeAt) || t.openCount >= int(t.limit) {
		return t.resumeAt.Sub(now), false
	}
	t.openCount++
	return 0, true
}

// release ends a request. failure is nil unless the receiver answered with an error status.
func (t *throttle) release(startedAt, now time.Time, failure *statusError) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.openCount--
	switch {
	case startedAt.Before(t.pausedAt): // the requests that were open at a pause count as one
	case failure.isThrottling():
		t.limit = max(t.limit/2, 1)
		t.backoff = min(max(2*t.backoff, minBackoff), maxPause)
		t.pausedAt, t.resumeAt = now, now.Add(t.backoff)
	default:
		t.limit = min(t.limit+1/t.limit, t.maxLimit)
		t.backoff = 0
	}
	if failure.isThrottling() && failure.retryAfter > t.resumeAt.Sub(now) {
		t.resumeAt = now.Add(failure.retryAfter)
	}
	select {
	case t.released <- struct{}{}:
	default:
	}
}

package worker

import (
	"sync"
	"time"

	"example.com/vireo/internal/sys/tick"
)

const (
	// executorGrace is the time in which a handler must return after its timeout, and after a pause of the process.
	executorGrace = time.Second
	// The clock is sampled at this interval. A sample that is minPauseTime late means that the process was stopped or starved.
	pauseSampleInterval, minPauseTime = 100 * time.Millisecond, 200 * time.Millisecond
	// Sampling starts once a call has used 1/unsampledTimeoutDivisor of its timeout, so that ordinary batches cause no wake-up.
	unsampledTimeoutDivisor = 32
)

// watchdog notices that the handler of one slot does not return after its timeout, and whether a pause may be the cause.
// Its timer is not stopped between calls: it finds out what is running when it fires.
type watchdog struct {
	// onExpiry is called once at most, without the mutex.
	onExpiry func(expired *callContext, wasPaused bool)

	mutex sync.Mutex
	timer *time.Timer
	// firesAt is zero unless timer is pending.
	firesAt time.Time
	// call is nil between batches.
	call *callContext
	// deadline is that of call, plus the time of its suspensions. resumedAt is the end of its last pause, or zero.
	deadline, resumedAt, nextSampleAt time.Time
	isSuspended, hasExpired           bool
}

// watch replaces the running call.
func (w *watchdog) watch(call *callContext) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.call, w.deadline, w.resumedAt = call, call.deadline, time.Time{}
	unsampledTime := max(pauseSampleInterval, call.getTimeout()/unsampledTimeoutDivisor)
	if unsampledTime > tick.Interval/2 {
		unsampledTime += tick.Interval // so that the timer can fire on a tick
	}
	w.nextSampleAt = findNextSampleTime(call.startedAt.Add(unsampledTime - pauseSampleInterval))
	if w.firesAt.IsZero() || w.nextSampleAt.Before(w.firesAt) {
		w.scheduleSampleLocked()
	}
}

// findNextSampleTime gives all slots the same sample times, so that their timers wake the process once.
func findNextSampleTime(now time.Time) time.Time {
	return tick.FindNextSubtick(now, pauseSampleInterval)
}

// scheduleSampleLocked prefers the last tick before the sample, since the call has usually ended by then.
func (w *watchdog) scheduleSampleLocked() {
	w.firesAt = w.nextSampleAt
	if lastTick := tick.FindNext(w.firesAt.Add(-tick.Interval)); time.Until(lastTick) > pauseSampleInterval {
		w.firesAt = lastTick
	}
	if w.timer == nil {
		w.timer = time.AfterFunc(time.Until(w.firesAt), w.handleTimer)
	} else {
		w.timer.Reset(time.Until(w.firesAt))
	}
}

func (w *watchdog) handleTimer() {
	w.mutex.Lock()
	w.firesAt = time.Time{}
	call := w.call
	if call == nil || w.hasExpired {
		w.mutex.Unlock()
		return
	}
	now := time.Now()
	w.sampleLocked(now)
	hasExpired := !w.isSuspended && now.Sub(w.deadline) >= executorGrace && now.Sub(w.resumedAt) >= executorGrace
	if !hasExpired {
		w.scheduleSampleLocked()
	}
	wasPaused := !w.resumedAt.IsZero()
	w.hasExpired = hasExpired
	w.mutex.Unlock()
	if hasExpired {
		w.onExpiry(call, wasPaused)
	}
}

func (w *watchdog) sampleLocked(now time.Time) {
	delay := now.Sub(w.nextSampleAt)
	if delay >= minPauseTime {
		w.resumedAt = now
	}
	if delay < 0 {
		return
	}
	w.nextSampleAt = findNextSampleTime(now)
	if expiresAt := w.deadline.Add(executorGrace); expiresAt.After(now) && expiresAt.Before(w.nextSampleAt) {
		w.nextSampleAt = expiresAt
	}
}

// stop ends the batch. It takes a sample of its own, because the timers that expire during a pause fire in any order.
func (w *watchdog) stop(now time.Time) (hasExpired, hasTimedOutAfterPause bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.call == nil {
		return false, false
	}
	w.call = nil
	w.sampleLocked(now)
	return w.hasExpired, !now.Before(w.deadline) && !w.resumedAt.IsZero()
}

// suspend prevents an expiry until resume. It returns false if there was one, or the watchdog is suspended.
func (w *watchdog) suspend() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hasExpired || w.isSuspended {
		return false
	}
	w.isSuspended = true
	return true
}

// resume leaves the call at least executorGrace.
func (w *watchdog) resume(suspendedAt time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isSuspended, w.deadline = false, time.Now().Add(max(w.deadline.Sub(suspendedAt), 0))
}

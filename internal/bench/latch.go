package bench

import (
	"sync"
	"time"
)

// Latch divides a run's arrivals at an event whose time is not known in advance.
// The zero value has not been released.
type Latch struct {
	mutex      sync.Mutex
	isReleased bool
	// end is after every arrival that was found to precede the release.
	end time.Duration
}

// Release marks the event.
func (l *Latch) Release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isReleased = true
}

// isBeforeRelease always gives the same answer for one arrival time, so the probes
// after a run replay exactly the arrivals that were sent.
func (l *Latch) isBeforeRelease(at time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isReleased {
		l.end = max(l.end, at+1)
	}
	return at < l.end
}

// Package tick gives the periodic timers of a process a common phase, so that they wake it once. Each separate
// expiry wakes two threads about twice each, which costs a worker of one slot as much as a batch; see journal/worker-wakeups.md.
package tick

import (
	"math/rand/v2"
	"time"
)

// Interval is the time between two ticks.
const Interval = time.Second

// phase differs between processes, so that a fleet does not send its keepalives at once.
var phase = rand.N(Interval)

// FindNext returns the first tick after now. A step of the system clock moves the later ones.
func FindNext(now time.Time) time.Time { return FindNextSubtick(now, Interval) }

// FindNextSubtick is FindNext for timers with a shorter interval, which must divide Interval.
func FindNextSubtick(now time.Time, interval time.Duration) time.Time {
	return now.Add(interval - (time.Duration(now.Nanosecond())+phase)%interval)
}

// ComputeDelay returns the time until the tick that is nearest to Interval from now.
func ComputeDelay() time.Duration {
	now := time.Now()
	return FindNext(now.Add(Interval / 2)).Sub(now)
}

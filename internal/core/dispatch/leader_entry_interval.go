package dispatch

import (
	"time"

	"example.com/vireo/internal/core/linger"
)

// A log entry costs three synced writes and four messages, which is as much CPU as about 150 of its
// records. Records therefore wait for each other in a linger.Window; see journal/entry-intervals.md.
const (
	// MinEntryInterval is the least time between entries that are not full.
	MinEntryInterval = 750 * time.Microsecond
	maxEntryInterval = 10 * time.Millisecond
	// The shortest of fewer round trips does not tell a slow network from jitter.
	minRoundTripSamples = 32

	// A record on a request's critical path waits at most these fractions of the request's whole time, of its
	// age and of its time left. A 150 ms request that is 100 ms old waits min(4.7, 6.3, 12.5) ms. The age
	// keeps a request with a distant deadline and fast stages as fast as its stages allow. Several cells stretch the first two,
	// and a slow network shortens the first.
	totalTimeDivisor = 32
	ageDivisor       = 16
	timeLeftDivisor  = 4
)

// ComputeEntryInterval returns how long after the previous entry the record's own may be proposed.
// It does not consider a client that waits for the accept.
func (record *Record) ComputeEntryInterval(now time.Duration) time.Duration {
	r := record.Request
	switch record.Kind {
	case RecordBarrier:
		return maxEntryInterval
	case RecordIntent, RecordRevocation:
		return 0 // a batch is waiting
	case RecordAccept:
		if r.state == stateCommitting {
			return 0
		}
		return maxEntryInterval // its stages have started
	case RecordCheckpoint, RecordCompletion, RecordRetry:
	}
	timeLeft := r.Deadline - now
	interval := min(linger.Shorten(r.totalTime, r.totalTime, record.minRoundTrip)/totalTimeDivisor, (r.totalTime-timeLeft)/ageDivisor)
	interval = min(linger.Stretch(interval, record.cellCount), maxEntryInterval)
	if timeLeft > -r.Transit { // otherwise the client's deadline has passed
		interval = min(interval, timeLeft/timeLeftDivisor)
	}
	return max(interval, 0)
}

// getKnownRoundTrip returns the shortest round trip to another process, or 0 before minRoundTripSamples.
func (l *Leader) getKnownRoundTrip() time.Duration {
	if l.roundTripCount < minRoundTripSamples {
		return 0
	}
	return l.minRoundTrip
}

package admission

import (
	"math"
	"time"
)

const (
	// initialByteCapacity is the request bytes per second, with
	// requestOverheadBytes, that a cell is assumed to carry before any evidence.
	initialByteCapacity = 512 << 20
	minimumByteCapacity = 4 << 20

	// A delay that stays above the recent minimum by standingDelayLimit for a
	// whole platformWindow is a queue, not a pause or a slow disk.
	platformWindow     = 100 * time.Millisecond
	standingDelayLimit = 15 * time.Millisecond

	capacityDecrease = 0.85
	capacityIncrease = 1.02
	// baseDelayGrowth lets the minimum follow a lasting change, per window.
	baseDelayGrowth = 100 * time.Microsecond
)

// platformLimit finds the throughput of the log and the leader, which the stage
// cost model cannot see, from the standing delay of commits.
type platformLimit struct {
	byteCapacity float64
	baseDelay    time.Duration

	windowStart time.Duration
	windowDelay time.Duration // the minimum in this window
	windowBytes float64       // admitted in this window
}

func newPlatformLimit() platformLimit {
	return platformLimit{byteCapacity: initialByteCapacity, baseDelay: math.MaxInt64 / 2, windowDelay: math.MaxInt64}
}

func (p *platformLimit) observe(now, delay time.Duration) {
	p.windowDelay = min(p.windowDelay, delay)
	elapsed := now - p.windowStart
	if elapsed < platformWindow {
		return
	}
	byteRate := p.windowBytes / elapsed.Seconds()
	p.baseDelay = min(p.baseDelay+baseDelayGrowth, p.windowDelay)
	switch {
	case p.windowDelay > p.baseDelay+standingDelayLimit:
		p.byteCapacity = max(min(p.byteCapacity, byteRate)*capacityDecrease, minimumByteCapacity)
	case p.byteCapacity < max(initialByteCapacity, 2*byteRate):
		p.byteCapacity *= capacityIncrease
		if byteRate < p.byteCapacity/2 {
			p.byteCapacity *= 1.1 // the limit is not binding, so raising it is free
		}
	}
	p.windowStart, p.windowDelay, p.windowBytes = now, math.MaxInt64, 0
}

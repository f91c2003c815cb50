package admission

import (
	"math"
	"slices"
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

	// Under a standing delay the capacity is drainShare of the best throughput of
	// the last throughputWindows. Otherwise it grows by capacityGrowth a window.
	drainShare        = 0.9
	throughputWindows = 5
	capacityGrowth    = 1.04
	// A cut has drainWindows to reduce the delay. One that survives maxFutileCuts is no queue.
	drainWindows  = 3
	maxFutileCuts = 3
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
	// finishedBytes counts the requests that finished in this window.
	finishedBytes float64
	throughputs   [throughputWindows]float64 // newest first
	windowCount   int

	// The capacity was last cut windowsSinceCut ago, at a delay of cutDelay, which is 0 without a standing delay.
	cutDelay        time.Duration
	windowsSinceCut int
	futileCutCount  int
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
	copy(p.throughputs[1:], p.throughputs[:])
	p.throughputs[0] = p.finishedBytes / elapsed.Seconds()
	throughput := slices.Max(p.throughputs[:])
	p.baseDelay = min(p.baseDelay+baseDelayGrowth, p.windowDelay)
	p.windowCount++
	if p.windowDelay <= p.baseDelay+standingDelayLimit {
		p.cutDelay, p.futileCutCount = 0, 0
	}
	switch {
	case p.windowCount <= throughputWindows: // a new leader's throughput says nothing about its limit
	case p.windowDelay > p.baseDelay+standingDelayLimit:
		p.drainQueue(throughput)
	case p.byteCapacity < max(initialByteCapacity, 2*throughput):
		p.byteCapacity *= capacityGrowth
		if p.windowDelay < p.baseDelay+standingDelayLimit/4 {
			p.byteCapacity *= 1.2 // no queue at all: the limit came from a stall that has ended
		}
	}
	p.windowStart, p.windowDelay, p.finishedBytes = now, math.MaxInt64, 0
}

// drainQueue cuts the capacity until the delay falls. The throughput follows the
// capacity, so a cut in every window would feed on itself.
func (p *platformLimit) drainQueue(throughput float64) {
	p.windowsSinceCut++
	switch {
	case p.windowDelay > p.cutDelay+standingDelayLimit:
		p.byteCapacity = min(p.byteCapacity, throughput*drainShare)
	case p.windowsSinceCut < drainWindows:
		return
	case p.windowDelay < p.cutDelay-standingDelayLimit:
	case p.futileCutCount < maxFutileCuts:
		p.byteCapacity *= drainShare
		p.futileCutCount++
	default:
		p.baseDelay = p.windowDelay
	}
	p.byteCapacity, p.cutDelay, p.windowsSinceCut = max(p.byteCapacity, minimumByteCapacity), p.windowDelay, 0
}

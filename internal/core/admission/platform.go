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

	// A delay that stays above the recent minimum for a whole platformWindow is a queue, not a pause or
	// a slow disk. It may reach 1/standingDelayDivisor of the tightest deadline, within these bounds.
	platformWindow                     = 100 * time.Millisecond
	standingDelayDivisor               = 5
	minStandingDelay, maxStandingDelay = 15 * time.Millisecond, 100 * time.Millisecond

	// Under a standing delay the capacity is the share of the best throughput of the last throughputWindows
	// that drains it in drainTime, from minDrainShare to drainShare. Otherwise it grows by capacityGrowth
	// a window, and by recoveryGrowth after recoveryWindows without any queue.
	drainTime                       = time.Second
	minDrainShare, drainShare       = 0.5, 0.9
	recoveryWindows, recoveryGrowth = 30, 1.2
	throughputWindows               = 5
	capacityGrowth                  = 1.04
	// A cut has drainWindows to reduce the delay. One that survives maxFutileCuts is no queue.
	drainWindows  = 3
	maxFutileCuts = 3
	// baseDelayGrowth lets the minimum follow a lasting change, per window.
	baseDelayGrowth = 100 * time.Microsecond
)

// transitMeter measures the time that requests spend outside the stages: in the
// log, in links, and in front of a dispatcher that has too little processor time.
type transitMeter struct {
	// baseDelay is the least recent such time, which is no queue.
	baseDelay time.Duration
	// windowDelay is the least time above it since windowStart, and standingDelay that of the previous window.
	windowStart, windowDelay, standingDelay time.Duration
}

const noDelay = time.Duration(math.MaxInt64 / 2)

func newTransitMeter() transitMeter { return transitMeter{baseDelay: noDelay, windowDelay: noDelay} }

// observeRequest returns the part of a finished request's transitTime that was spent in queues.
func (m *transitMeter) observeRequest(transitTime time.Duration) (queueDelay time.Duration) {
	m.baseDelay = min(m.baseDelay, transitTime)
	m.windowDelay = min(m.windowDelay, transitTime-m.baseDelay)
	return transitTime - m.baseDelay
}

// updateStandingDelay returns 0 after a window in which no request finished.
func (m *transitMeter) updateStandingDelay(now time.Duration) time.Duration {
	if now-m.windowStart >= platformWindow {
		if m.standingDelay = 0; m.windowDelay < noDelay {
			m.standingDelay = m.windowDelay
		}
		m.windowStart, m.windowDelay, m.baseDelay = now, noDelay, m.baseDelay+baseDelayGrowth
	}
	return m.standingDelay
}

// platformLimit finds the throughput of the log, the leader and the dispatchers,
// which the stage cost model cannot see, from a standing delay.
type platformLimit struct {
	byteCapacity float64
	baseDelay    time.Duration

	windowStart time.Duration
	windowDelay time.Duration // the minimum in this window
	// finishedBytes counts the requests that finished in this window.
	finishedBytes float64
	throughputs   [throughputWindows]float64 // newest first
	// emptyWindowCount counts the latest consecutive windows without a queue.
	windowCount, emptyWindowCount int

	// The capacity was last cut windowsSinceCut ago, at a delay of cutDelay, which is 0 without a standing delay.
	cutDelay        time.Duration
	windowsSinceCut int
	futileCutCount  int
}

func newPlatformLimit() platformLimit {
	return platformLimit{byteCapacity: initialByteCapacity, baseDelay: noDelay, windowDelay: math.MaxInt64}
}

func (p *platformLimit) observe(now, delay, tightestDeadline time.Duration) {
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
	standingDelayLimit := min(max(tightestDeadline/standingDelayDivisor, minStandingDelay), maxStandingDelay)
	if p.emptyWindowCount++; p.windowDelay >= p.baseDelay+standingDelayLimit/4 {
		p.emptyWindowCount = 0
	}
	if p.windowDelay <= p.baseDelay+standingDelayLimit {
		p.cutDelay, p.futileCutCount = 0, 0
	}
	switch {
	case p.windowCount <= throughputWindows: // a new leader's throughput says nothing about its limit
	case p.windowDelay > p.baseDelay+standingDelayLimit:
		p.drainQueue(throughput, standingDelayLimit)
	case p.byteCapacity < max(initialByteCapacity, 2*throughput):
		p.byteCapacity *= capacityGrowth
		if p.emptyWindowCount > recoveryWindows {
			p.byteCapacity *= recoveryGrowth // the limit came from a stall that has ended
		}
	}
	p.windowStart, p.windowDelay, p.finishedBytes = now, math.MaxInt64, 0
}

// drainQueue cuts the capacity until the delay falls. The throughput follows the
// capacity, so a cut in every window would feed on itself.
func (p *platformLimit) drainQueue(throughput float64, standingDelayLimit time.Duration) {
	p.windowsSinceCut++
	switch {
	case p.windowDelay > p.cutDelay+standingDelayLimit:
		share := min(max(1-float64(p.windowDelay-p.baseDelay)/float64(drainTime), minDrainShare), drainShare)
		p.byteCapacity = min(p.byteCapacity, throughput*share)
	case p.windowsSinceCut < drainWindows:
		return
	case p.windowDelay < p.cutDelay-standingDelayLimit:
	case p.futileCutCount < maxFutileCuts:
		p.byteCapacity *= drainShare
		p.futileCutCount++
	default:
		p.baseDelay, p.emptyWindowCount = p.windowDelay, recoveryWindows
	}
	p.byteCapacity, p.cutDelay, p.windowsSinceCut = max(p.byteCapacity, minimumByteCapacity), p.windowDelay, 0
}

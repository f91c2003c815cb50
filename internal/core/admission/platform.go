package admission

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/route"
)

const (
	// A delay that stays above the recent minimum for standingWindows of platformWindow is a queue or a slow host,
	// and no pause. A request tolerates 1/standingDelayDivisor of its deadline.
	platformWindow       = 100 * time.Millisecond
	standingWindows      = 4
	standingDelayDivisor = 5
	// Under such a delay the rate is the share of the best throughput of the last
	// throughputWindows that drains it in a second, from minDrainShare to drainShare.
	minDrainShare     = 0.5
	drainShare        = 0.9
	throughputWindows = 20
	// Without that delay it grows by rateGrowth a window, and ends at twice that throughput. After standingWindows
	// the growth accelerates, since a throughput that was measured in a stall or an outage is far too low.
	rateGrowth = 0.02
	// A limit has trialWindows to change the delay.
	trialWindows = 10
	// A request older than maxSampleAge does not show the present delay. It may have waited in the queue of a dispatcher that has gone.
	maxSampleAge = 2 * time.Second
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
	routes                                  map[route.Set]*routeTransit
}

// routeTransit describes the requests of one route. A slow link adds more to a route that has more hops.
type routeTransit struct {
	// usualTime is 0 or a transit time that a lower throughput has not shortened. It replaces a lower baseDelay, and falls with any shorter sample.
	usualTime time.Duration
	// recentTime is the least transit time in the window of sampledAt.
	recentTime, sampledAt time.Duration
}

const noDelay = time.Duration(math.MaxInt64 / 2)

func newTransitMeter() transitMeter {
	return transitMeter{baseDelay: noDelay, windowDelay: noDelay, routes: map[route.Set]*routeTransit{}}
}

// getRoute creates the route's state if needed.
func (m *transitMeter) getRoute(stages route.Set) *routeTransit {
	if m.routes[stages] == nil {
		m.routes[stages] = &routeTransit{sampledAt: -noDelay}
	}
	return m.routes[stages]
}

// observeRequest returns the part of a finished request's transitTime that was spent in queues.
func (m *transitMeter) observeRequest(now, age, transitTime time.Duration, r *routeTransit) (queueDelay time.Duration) {
	m.baseDelay, r.usualTime = min(m.baseDelay, transitTime), min(r.usualTime, transitTime)
	if age <= maxSampleAge {
		m.windowDelay = min(m.windowDelay, transitTime-max(m.baseDelay, r.usualTime))
		if r.sampledAt < m.windowStart || transitTime < r.recentTime {
			r.recentTime = transitTime
		}
		r.sampledAt = now
	}
	return transitTime - m.baseDelay
}

// acceptRecentTimes follows a trial that has found no queue. It covers the routes that have had a sample in that trial.
func (m *transitMeter) acceptRecentTimes(now time.Duration) {
	for _, r := range m.routes {
		if now-r.sampledAt < trialWindows*platformWindow {
			r.usualTime = r.recentTime
		}
	}
}

// updateStandingDelay returns 0 after a window in which no request finished.
func (m *transitMeter) updateStandingDelay(now time.Duration) time.Duration {
	if now-m.windowStart >= platformWindow {
		m.standingDelay = 0
		if m.windowDelay < noDelay {
			m.standingDelay = m.windowDelay
		}
		m.windowStart, m.windowDelay, m.baseDelay = now, noDelay, m.baseDelay+baseDelayGrowth
	}
	return m.standingDelay
}

// platformLimit finds the throughput of the log, the leader and the dispatchers,
// which the stage cost model cannot see, from a standing delay.
type platformLimit struct {
	// byteRate is 0 while there is no limit. standingDelay is the delay above baseDelay.
	byteRate                 float64
	baseDelay, standingDelay time.Duration

	windowStart time.Duration
	// finishedBytes counts the requests that finished in this window.
	finishedBytes float64
	// delays holds the minimum of each window, and throughputs its bytes per second, smoothed. Both start with the newest.
	delays      [standingWindows]time.Duration
	throughputs [throughputWindows]float64
	// limitedWindows counts the consecutive windows with a standing delay, and limitedDelays has that of the last ones, the newest first.
	limitedWindows   int
	limitedDelays    [trialWindows]time.Duration
	undelayedWindows float64
}

func newPlatformLimit() platformLimit { return platformLimit{baseDelay: noDelay} }

// observe returns the result of updateRate at the end of a window.
func (p *platformLimit) observe(now, delay, tightestDeadline time.Duration) (isDelayUsual bool) {
	p.delays[0] = min(p.delays[0], delay)
	elapsed := now - p.windowStart
	if elapsed < platformWindow {
		return false
	}
	copy(p.throughputs[1:], p.throughputs[:])
	p.throughputs[0] += (p.finishedBytes/elapsed.Seconds() - p.throughputs[0]) * 2 / standingWindows
	p.baseDelay = min(p.baseDelay+baseDelayGrowth, p.delays[0])
	p.standingDelay = max(slices.Min(p.delays[:])-p.baseDelay, 0)
	if p.byteRate > 0 { // the queue is known, so one window shows its return
		p.standingDelay = p.delays[0] - p.baseDelay
	}
	isDelayUsual = p.updateRate(max(tightestDeadline/standingDelayDivisor, DemandInterval))
	copy(p.delays[1:], p.delays[:])
	p.windowStart, p.delays[0], p.finishedBytes = now, noDelay, 0
	return isDelayUsual
}

func (p *platformLimit) getBestThroughput() float64 { return slices.Max(p.throughputs[:]) }

// updateRate accepts as usual a delay that a lower throughput leaves unchanged: it is a slow host's or link's, and no queue.
func (p *platformLimit) updateRate(toleratedDelay time.Duration) (isDelayUsual bool) {
	bestThroughput := p.getBestThroughput()
	if p.standingDelay <= toleratedDelay {
		p.undelayedWindows++
		p.byteRate, p.limitedWindows = p.byteRate*(1+rateGrowth*max(p.undelayedWindows/standingWindows, 1)), 0
		if p.byteRate > 2*bestThroughput {
			p.byteRate = 0
		}
		return false
	}
	p.byteRate = bestThroughput * min(max(1-p.standingDelay.Seconds(), minDrainShare), drainShare)
	copy(p.limitedDelays[1:], p.limitedDelays[:])
	p.undelayedWindows, p.limitedWindows, p.limitedDelays[0] = 0, p.limitedWindows+1, p.standingDelay
	isThroughputLower := p.throughputs[0] < (p.byteRate+bestThroughput)/2
	if !isThroughputLower || !p.isDelayUnchanged(min(toleratedDelay, platformWindow/2)) {
		return false
	}
	p.baseDelay, p.limitedWindows = p.baseDelay+p.standingDelay, 0
	return true
}

// isDelayUnchanged compares the first and the last window of a trial. Between the ends of trials it needs
// trialWindows that all agree, since a queue that grows and drains passes each delay twice.
func (p *platformLimit) isDelayUnchanged(maxChange time.Duration) bool {
	change := slices.Max(p.limitedDelays[:]) - slices.Min(p.limitedDelays[:])
	if p.limitedWindows%trialWindows == 0 {
		change = (p.limitedDelays[0] - p.limitedDelays[trialWindows-1]).Abs()
	}
	return p.limitedWindows >= trialWindows && change < maxChange
}

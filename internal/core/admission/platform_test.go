package admission

import (
	"cmp"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// platformModel is a log that commits throughput bytes per second after latency.
type platformModel struct {
	limit               platformLimit
	now, latency        time.Duration
	throughput, backlog float64
}

// offerBytes returns the lowest byte capacity during the given time.
func (m *platformModel) offerBytes(rate float64, duration time.Duration) (minCapacity float64) {
	minCapacity = math.Inf(1)
	for end := m.now + duration; m.now < end; m.now += DemandInterval {
		m.backlog += min(rate, cmp.Or(m.limit.byteRate, math.Inf(1))) * DemandInterval.Seconds()
		committed := min(m.backlog, m.throughput*DemandInterval.Seconds())
		m.backlog -= committed
		m.limit.finishedBytes += committed
		m.limit.observe(m.now, m.latency+m.getQueueDelay(), 75*time.Millisecond)
		minCapacity = min(minCapacity, cmp.Or(m.limit.byteRate, math.Inf(1)))
	}
	return minCapacity
}

func (m *platformModel) getQueueDelay() time.Duration {
	return time.Duration(m.backlog / m.throughput * float64(time.Second))
}

func newPlatformModel() *platformModel {
	m := &platformModel{limit: newPlatformLimit(), latency: 3 * time.Millisecond, throughput: 200e6}
	m.offerBytes(100e6, time.Second)
	return m
}

func TestSaturatedLogKeepsAShortQueue(t *testing.T) {
	m := newPlatformModel()
	m.offerBytes(300e6, 3*time.Second)
	for range 200 {
		require.Greater(t, m.offerBytes(300e6, platformWindow), 0.75*m.throughput)
		require.Less(t, m.getQueueDelay(), 100*time.Millisecond)
	}
}

func TestHigherLatencyWithoutAQueueLowersTheCapacityOnlyBriefly(t *testing.T) {
	m := newPlatformModel()
	m.latency = 80 * time.Millisecond
	require.Greater(t, m.offerBytes(100e6, 2*time.Second), 60e6)
	require.Greater(t, m.offerBytes(100e6, 5*time.Second), 100e6)
}

func TestLatencyThatRisesInStepsIsAcceptedOneTrialAfterTheLast(t *testing.T) {
	m := newPlatformModel()
	for _, m.latency = range []time.Duration{80 * time.Millisecond, 160 * time.Millisecond} {
		m.offerBytes(100e6, (standingWindows+2)*platformWindow)
	}
	m.offerBytes(100e6, (trialWindows-standingWindows)*platformWindow)
	require.Equal(t, m.latency, m.limit.baseDelay)
}

func TestUsualTransitTimeOfARouteIsNoQueue(t *testing.T) {
	meter, now := newTransitMeter(), time.Duration(0)
	short, long, idle := meter.getRoute(0b1), meter.getRoute(0b11), meter.getRoute(0b111)
	measureDelay := func(r *routeTransit, transitTime time.Duration) time.Duration {
		meter.observeRequest(now, transitTime, transitTime, r)
		now += platformWindow
		return meter.updateStandingDelay(now).Round(10 * time.Millisecond)
	}
	measureDelay(short, 10*time.Millisecond)
	measureDelay(idle, 900*time.Millisecond)
	now += trialWindows * platformWindow
	require.Equal(t, 200*time.Millisecond, measureDelay(short, 210*time.Millisecond))
	require.Equal(t, 500*time.Millisecond, measureDelay(long, 510*time.Millisecond))
	meter.acceptRecentTimes(now)
	require.Zero(t, measureDelay(short, 210*time.Millisecond))
	require.Zero(t, measureDelay(long, 510*time.Millisecond))
	require.Equal(t, 90*time.Millisecond, measureDelay(long, 600*time.Millisecond))
	require.Equal(t, 890*time.Millisecond, measureDelay(idle, 900*time.Millisecond), "its sample preceded the trial")
	measureDelay(long, 20*time.Millisecond)
	require.Equal(t, 490*time.Millisecond, measureDelay(long, 510*time.Millisecond), "the links were fast again")
}

func TestPausesOfTheLogDoNotLowerTheCapacity(t *testing.T) {
	m := newPlatformModel()
	for range 10 {
		m.latency = 200 * time.Millisecond
		m.offerBytes(100e6, m.latency)
		m.latency = 3 * time.Millisecond
		require.GreaterOrEqual(t, m.offerBytes(100e6, DemandInterval), math.Inf(1))
	}
}

func TestNewLeaderIsNotLimitedByItsFirstWindows(t *testing.T) {
	m := &platformModel{limit: newPlatformLimit(), throughput: 200e6}
	m.offerBytes(0, DemandInterval)
	m.limit.baseDelay, m.latency = 0, 60*time.Millisecond
	require.GreaterOrEqual(t, m.offerBytes(1e6, 3*platformWindow), math.Inf(1))
}

func TestLimitFromAStallEndsWithinSeconds(t *testing.T) {
	m := newPlatformModel()
	m.throughput = 10e6
	m.offerBytes(11e6, 3*time.Second)
	require.Less(t, m.offerBytes(11e6, time.Second), 11e6)
	m.throughput = 200e6
	m.offerBytes(100e6, 4*time.Second)
	require.Greater(t, m.offerBytes(100e6, time.Second), 100e6)
}

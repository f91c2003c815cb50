package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newTightCell has one stream with a deadline of 500 ms, which has sent its reserved rate for two seconds.
func newTightCell() (c *testCell, rates []float64) {
	chain := newTestChain(400)
	chain.Streams[0].DeadlineUs = 500_000
	c, rates = newTestCell(chain, testWorkers), []float64{400}
	c.run(2*time.Second, rates)
	c.resetCounts()
	return c, rates
}

func TestLateStreamIsRefusedUntilItIsOnTimeAgain(t *testing.T) {
	c, rates := newTightCell()
	c.hiddenDelay = time.Second
	c.run(5*time.Second, rates)
	c.resetCounts()
	c.run(20*time.Second, rates)
	require.InDelta(t, 12, c.lateCounts[0], 8, "probes in 20 s")

	c.hiddenDelay = 0
	c.run(7*time.Second, rates)
	c.resetCounts()
	c.run(time.Second, rates)
	require.Zero(t, c.refusedCounts[0])
}

func TestNewLeaderKeepsTheLimitOfALateStream(t *testing.T) {
	c, rates := newTightCell()
	c.hiddenDelay = time.Second
	c.run(5*time.Second, rates)
	c.run(100*time.Millisecond, nil)
	c.controller = NewController(c.chain, 1)
	for _, gate := range c.gates {
		gate.Reset(c.chain)
	}
	c.resetCounts()
	c.run(3*time.Second, rates)
	require.Less(t, c.lateCounts[0], 5)
}

func TestIdleStreamLosesItsLatenessLimit(t *testing.T) {
	c, rates := newTightCell()
	c.hiddenDelay = time.Second
	c.run(5*time.Second, rates)
	c.hiddenDelay = 0
	c.run(7*time.Second, nil)
	c.resetCounts()
	c.run(time.Second, rates)
	require.Zero(t, c.refusedCounts[0])
}

func TestShortPeriodsOfLatenessCauseNoRefusals(t *testing.T) {
	c, rates := newTightCell()
	for range 10 {
		c.hiddenDelay = time.Second
		c.run(700*time.Millisecond, rates)
		c.hiddenDelay = 0
		c.run(2*time.Second, rates)
	}
	require.Zero(t, c.refusedCounts[0])
}

func TestLimitAfterALongerPeriodOfLatenessEndsQuickly(t *testing.T) {
	c, rates := newTightCell()
	c.hiddenDelay = time.Second
	c.run(1500*time.Millisecond, rates)
	c.hiddenDelay = 0
	c.run(1500*time.Millisecond, rates)
	c.resetCounts()
	c.run(3*time.Second, rates)
	require.Zero(t, c.refusedCounts[0])
}

// The stream is late for as long as it is admitted at over 100 requests/s, as on a host that is short of CPU.
func TestStreamSettlesBelowTheRateThatMakesItLate(t *testing.T) {
	const step, capacity = 100 * time.Millisecond, 100
	c, rates := newTightCell()
	var backlog float64
	for index := range 1000 {
		if index == 100 {
			c.resetCounts()
		}
		refusedCount := c.refusedCounts[0]
		c.run(step, rates)
		backlog = max(backlog+(rates[0]-capacity)*step.Seconds()-float64(c.refusedCounts[0]-refusedCount), 0)
		c.hiddenDelay = time.Duration(min(backlog/capacity, 2) * float64(time.Second))
		backlog = min(backlog, 2*capacity)
	}
	t.Log(c.onTimeCounts, c.lateCounts)
	require.Greater(t, c.onTimeCounts[0], 90*capacity/2)
	require.Less(t, c.lateCounts[0], c.onTimeCounts[0]/20)
}

func TestOverdueRequestsCountBeforeTheyFinish(t *testing.T) {
	var limit latenessLimit
	for now := time.Duration(0); now < 3*time.Second; now += 10 * time.Millisecond {
		limit.recordAdmission(now, now+500*time.Millisecond, 500*time.Millisecond)
		limit.update(now)
	}
	require.Positive(t, limit.rate)
}

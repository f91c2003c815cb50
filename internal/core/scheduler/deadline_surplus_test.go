package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/route"
)

func TestQueuedBurstsWaitForReservedRequestsOnlyInAnOverload(t *testing.T) {
	measureLatency := func(overloaded route.Set) time.Duration {
		c := newWarmCell(t, "", newTestStage(4))
		startedAt := c.now
		c.tier = quota.TierBurst
		c.submitAll(4000, 5*time.Second)
		c.advance(ms)
		c.tier = quota.TierReserved
		reserved := c.submitAll(1, 5*time.Second)[0]
		c.advance(100 * ms)
		c.scheduler.SetOverloadedStages(overloaded)
		c.drain()
		expectOnTime(t, c.requests, 1)
		return reserved.finishedAt - startedAt
	}
	require.Greater(t, measureLatency(0), time.Second)
	require.Less(t, measureLatency(1), 400*ms)
}

func TestDeferralKeepsTheOrderOfAStreamWhoseBacklogShrinks(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(1))
	c.tier = quota.TierSurplus
	c.scheduler.SetOverloadedStages(1)
	c.advance(100 * ms)
	c.submitAll(800, 2*time.Second)
	c.offer(750, 5*time.Second, 2*time.Second)
	c.drain()
	expectOnTime(t, c.requests, 1)
}

func TestDeferredBurstIsOnTimeWhileReservedRequestsHaveSlack(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(1))
	c.scheduler.SetOverloadedStages(1)
	c.advance(100 * ms)
	c.tier = quota.TierBurst
	c.submitAll(800, 2*time.Second)
	c.tier = quota.TierReserved
	c.offer(750, 5*time.Second, 2*time.Second)
	c.drain()
	expectOnTime(t, c.requests, 1)
}

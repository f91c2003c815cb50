package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowerWorkersThatJoinCostNoDeadlines(t *testing.T) {
	for _, joinCount := range []int{1, 6, 24} {
		t.Run(fmt.Sprint(joinCount), func(t *testing.T) {
			c := newWarmCell(t, "", newTestStage(3))
			c.offer(200, 4*time.Second, 70*ms)
			for range joinCount {
				c.addWorker(WorkerOptions{}).slowdown = 10
			}
			requests := c.offer(200, 20*time.Second, 70*ms)
			c.drain()
			expectOnTime(t, requests, 0.99)
			require.InEpsilon(t, 8*ms, c.scheduler.CostModel().SetupCost(0), 0.3, "the cost model describes the workers that run the load")
			require.LessOrEqual(t, int(c.scheduler.Load(c.now).Stages[0].Workers), 4+joinCount/10)
		})
	}
}

func TestSlowerWorkersBecomeTheCostModelOnceTheOthersHaveLeft(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(3))
	c.offer(200, 4*time.Second, time.Second)
	for range 6 {
		c.addWorker(WorkerOptions{}).slowdown = 3
	}
	c.offer(200, 4*time.Second, time.Second)
	for _, old := range c.workers[:3] {
		c.scheduler.Stage(0).DrainWorker(c.now, old.handle)
	}
	requests := c.offer(200, 10*time.Second, time.Second)
	c.drain()
	expectOnTime(t, requests, 1)
	require.InEpsilon(t, 24*ms, c.scheduler.CostModel().SetupCost(0), 0.3)
	require.Equal(t, 6, int(c.scheduler.Load(c.now).Stages[0].Workers))
}

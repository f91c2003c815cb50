package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// enqueueLong adds requests whose item cost is 20 ms, which blocks a deadline of 40 ms.
func (c *testCell) enqueueLong(count int) []*testRequest {
	for range count {
		c.enqueue(10*time.Second, 2000<<10)
	}
	return c.requests[len(c.requests)-count:]
}

func TestLongRequestsShareABatchWhileEachCouldHaveAWorker(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(20))
	c.offer(500, 3*time.Second, 40*ms)
	c.drain()
	for round := range 5 {
		for _, worker := range c.workers {
			worker.sizes = nil
		}
		c.enqueueLong(8)
		c.drain()
		var sizes []int
		for _, worker := range c.workers {
			sizes = append(sizes, worker.sizes...)
		}
		require.Equal(t, []int{8}, sizes, "round %d", round)
	}
}

func TestBatchedLongRequestsLeaveWorkersToUrgentOnes(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(20))
	c.offer(2000, 5*time.Second, 40*ms)
	long := c.enqueueLong(1000)
	stage := c.scheduler.Stage(0)
	require.Positive(t, stage.batchedLongCount)
	require.Less(t, stage.batchedLongCount, 20)
	urgent := c.offer(2000, 3*time.Second, 40*ms)
	c.drain()
	expectOnTime(t, urgent, 0.999)
	expectOnTime(t, long, 1)
	require.Zero(t, stage.batchedLongCount)

	c.enqueueLong(3)
	stage.DeleteQueued(func(*Request) bool { return true })
	require.Zero(t, stage.batchedLongCount)
	taken := c.enqueueLong(3)
	stage.TakeQueued(c.now)
	require.Zero(t, stage.batchedLongCount)
	require.False(t, taken[0].isBatchedLong)
}

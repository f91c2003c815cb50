package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/quota"
)

const longDocumentBytes = 70 << 20 // 0.7 s

// startWithStraggler returns an idle cell whose last worker is three times as slow, and whose tightest deadline is 300 ms.
func startWithStraggler(t *testing.T, workerCount int) (*testCell, *testWorker) {
	c := newWarmCell(t, "", newTestStage(workerCount))
	straggler := c.workers[workerCount-1]
	straggler.slowdown = 3
	c.offer(200, 5*time.Second, 300*ms)
	c.drain()
	require.True(t, straggler.handle.health.isStraggler)
	c.advance(2 * probeInterval)
	c.tier = quota.TierSurplus
	return c, straggler
}

// requireStart expects the run of request with the number startCount within timeout, without further arrivals.
func (c *testCell) requireStart(request *testRequest, startCount int, timeout time.Duration) {
	c.tb.Helper()
	c.advance(timeout)
	require.Equal(c.tb, startCount, request.starts[0])
}

func (c *testCell) setLinkDelay(worker *testWorker, delay time.Duration) {
	worker.handle.Machine = &Machine{SlotCount: 1, LinkDelay: delay}
	c.scheduler.Stage(0).FollowLinkDelays(c.now)
}

func TestStragglerThatDeclinesALongRequestDoesNotHideTheOtherWorkers(t *testing.T) {
	c, straggler := startWithStraggler(t, 4)
	c.tier = quota.TierReserved
	for range 8 {
		c.requireStart(c.enqueue(300*ms, longDocumentBytes/4), 1, 10*ms)
		c.advance(time.Second)
		c.tier = quota.TierSurplus
		c.requireStart(c.enqueue(2*time.Second, longDocumentBytes), 1, 10*ms)
		require.True(t, !straggler.handle.health.isStraggler || len(straggler.batches) == 0)
		c.advance(time.Second)
	}
}

func TestLastWorkerRunsALongRequestAlthoughItWasAStraggler(t *testing.T) {
	c, straggler := startWithStraggler(t, 2)
	c.scheduler.Stage(0).DrainWorker(c.now, c.workers[0].handle)
	c.requireStart(c.enqueue(2*time.Second, longDocumentBytes/2), 1, 10*ms)
	require.False(t, straggler.handle.health.isStraggler)
}

func TestSlowOrDistantWorkerDoesNotYieldToOneThatIsBusyForLong(t *testing.T) {
	for _, isDistant := range []bool{false, true} {
		for _, deadline := range []time.Duration{200 * ms, time.Hour} {
			for _, sizeBytes := range []int64{100 << 10, longDocumentBytes / 7} {
				c, other := startWithStraggler(t, 2)
				if isDistant {
					c = newWarmCell(t, "", newTestStage(2))
					other = c.workers[1]
				}
				stage := c.scheduler.Stage(0)
				stage.DrainWorker(c.now, other.handle)
				c.tier = quota.TierReserved
				c.enqueue(300*ms, 100<<10).hiddenCost = 3 * time.Second
				c.advance(20 * ms)
				other.handle.isDraining = false
				stage.updateWorker(c.now, other.handle)
				if isDistant {
					c.setLinkDelay(other, 40*ms)
				}
				c.requireStart(c.enqueue(deadline, sizeBytes), 1, 100*ms)
			}
		}
	}
}

func TestRetryRunsOnADistantWorkerIfNoOtherIsHealthy(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(2))
	c.setLinkDelay(c.workers[1], 40*ms)
	c.workers[0].isCorrupt = true
	request := c.enqueue(60*ms, 100<<10)
	c.advance(time.Second)
	require.True(t, request.isFinished)
	require.Equal(t, []int{2}, request.starts)
}

func TestDistantWorkerCountsAsReadyForABacklog(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(2))
	c.setLinkDelay(c.workers[1], 40*ms)
	stage := c.scheduler.Stage(0)
	stage.plan.chain.BackgroundAllowance = 0
	stage.Enqueue(c.now, &Request{IsBackground: true, SizeBytes: 100 << 10, Deadline: c.now + time.Hour})
	require.Len(t, stage.Schedule(c.now+backgroundLinger).Batches, 1)
}

// Each backlog keeps a few requests at the stage, and replaces those that have finished every 10 ms, as a leader does.
func TestLongBackgroundRequestsYieldToShortOnesThatAreDueEarlier(t *testing.T) {
	for _, workerCount := range []int{1, 4} {
		c := newWarmCell(t, "", newTestStage(workerCount))
		for range 20 { // the model learns the cost of a long document
			c.enqueue(time.Minute, longDocumentBytes)
			c.drain()
		}
		stage := c.scheduler.Stage(0)
		deadlines, sizes := [2]time.Duration{time.Hour, time.Minute}, [2]int64{longDocumentBytes, 100 << 10}
		var windows [2][]*testRequest
		var finishedCounts [2]int
		for range 1000 {
			for index := range windows {
				finishedCounts[index] += countRequests(windows[index], func(r *testRequest) bool { return r.isFinished })
				windows[index] = slices.DeleteFunc(windows[index], func(r *testRequest) bool { return r.isFinished })
				for len(windows[index]) < 8+100*index {
					request := &testRequest{starts: []int{0}}
					request.Request = Request{Owner: request, Deadline: c.now + deadlines[index], SizeBytes: sizes[index], IsBackground: true}
					c.scheduler.Add(c.now, &request.Request)
					stage.Enqueue(c.now, &request.Request)
					windows[index] = append(windows[index], request)
				}
			}
			stage.plan.chain.BackgroundAllowance = 0
			c.advance(10 * ms)
		}
		require.Greater(t, finishedCounts[1], 5000, "%d workers have finished %v", workerCount, finishedCounts)
	}
}

package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// offerWithBadDocuments sends stream 0's good requests at goodRate, and on badStream
// documents that fail their batch at badRate. It returns the good ones.
func (c *testCell) offerWithBadDocuments(goodRate, badRate float64, badStream int, duration time.Duration) (good []*testRequest) {
	for end := c.now + duration; c.now < end; c.advance(scaleDuration(time.Second, c.random.ExpFloat64()/(goodRate+badRate))) {
		if c.random.Float64()*(goodRate+badRate) < badRate {
			c.enqueueOnStream(badStream, 300*ms, c.drawSize()).poison = poisonBatch
		} else {
			good = append(good, c.enqueue(300*ms, c.drawSize()))
		}
	}
	return good
}

func TestBadDocumentsDoNotSuspendHealthyWorkers(t *testing.T) {
	for _, workerCount := range []int{1, 4} {
		for _, goodRate := range []float64{0, 50} {
			c := newWarmCell(t, "", newTestStage(workerCount))
			during := c.offerWithBadDocuments(goodRate, 100, 0, 2*time.Second)
			c.offer(50, time.Second, 300*ms)
			later := c.offer(50, 5*time.Second, 300*ms)
			c.drain()
			expectOnTime(t, later, 1)
			require.Zero(t, countFailed(during))
		}
	}
}

func TestOneStreamsBadDocumentsSpareTheOthers(t *testing.T) {
	for _, badRate := range []float64{20, 200, 2000} {
		c := newWarmCell(t, "", newTestStage(16))
		c.offer(6000, time.Second, 300*ms)
		good := c.offerWithBadDocuments(6000, badRate, 1, 3*time.Second)
		c.drain()
		require.Zero(t, countFailed(good))
		expectOnTime(t, good[:6000], 0.99)
		expectOnTime(t, good[6000:], 0.999)
	}
}

func TestWorkersThatADocumentBreaksAreTakenOutAndCostNoAttempt(t *testing.T) {
	for _, rate := range []float64{10, 2000} {
		c := newWarmCell(t, "", newTestStage(12))
		c.offer(rate, time.Second, time.Second)
		c.submitAll(1, time.Second)[0].poison = poisonSticky
		c.offer(rate, 20*time.Second, time.Second)
		require.LessOrEqual(t, int(c.scheduler.Load(c.now).Stages[0].Workers), 10)
		c.drain()
		require.Equal(t, 1, countRequests(c.requests, func(r *testRequest) bool { return r.FailedAttempts > 0 || !r.isOnTime() }))
	}
}

func TestRetryableRequestRunsExactlyMaxAttempts(t *testing.T) {
	for workerCount, requestCount := range map[int]int{1: 3, 2: 1, 4: 1} {
		c := newWarmCell(t, "", newTestStage(workerCount))
		for range requestCount {
			request := c.submitAll(1, time.Second)[0]
			request.poison = poisonRetryable
			c.drain()
			require.Equal(t, []int{3}, request.starts)
		}
	}
}

func TestShortOutageOfEveryWorkerFailsNoRequest(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(8))
	for _, isBroken := range []bool{false, true, false} {
		for _, worker := range c.workers {
			worker.isBroken = isBroken
		}
		c.offer(2000, 2*time.Second, 10*time.Second)
	}
	c.drain()
	expectOnTime(t, c.requests, 1)
}

func TestStageWithALongSetupStillBatches(t *testing.T) {
	stage := testStage{workers: 2, setup: testTimeout / 3, itemCost: 10 * ms, effect: effectNone}
	c := newWarmCell(t, "", stage)
	c.offer(40, time.Minute, 20*time.Second)
	c.drain()
	expectOnTime(t, c.requests, 1)
}

// A partition or a power loss takes the hedges of a request too, and its links end together.
func TestLossOfAllCopiesUsesAtMostOneAttempt(t *testing.T) {
	for hasStarted, expectedCounts := range map[bool][]int{false: {0, 0, 0}, true: {0, 1, 2}} {
		c := newWarmCell(t, "", newTestStage(16))
		request := c.submitAll(1, 150*ms)[0]
		request.poison = poisonHang
		for _, expectedCount := range expectedCounts {
			c.advance(testTimeout / 2)
			require.Equal(t, maxLiveAttempts, request.CountLiveAttempts())
			for _, worker := range c.workers {
				if len(worker.batches) > 0 && hasStarted {
					worker.batches[0].MarkStarted()
				}
				c.kill(worker)
			}
			require.Equal(t, expectedCount, request.FailedAttempts)
		}
		request.poison = poisonNone
		c.drain()
		require.Empty(t, request.code)
	}
}

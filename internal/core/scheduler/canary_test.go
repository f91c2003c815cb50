package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

const canaryVersion = "new"

// newCanaryCell has three stable workers and one of the canary.
func newCanaryCell(t *testing.T, effect pb.EffectMode, share float64, streams ...string) (*testCell, *testWorker) {
	stage := newTestStage(3)
	stage.effect = effect
	c := newWarmCell(t, "", stage)
	c.setCanary(&pb.Canary{Version: canaryVersion, Share: share, Streams: streams})
	return c, c.addWorker(WorkerOptions{Version: canaryVersion})
}

func (c *testCell) setCanary(config *pb.Canary) {
	chain := newTestChain("", c.stages)
	chain.Streams, chain.Stages[0].Canary = append(chain.Streams, &pb.Stream{Name: "listed", DeadlineUs: 1e6}), config
	c.scheduler.UpdateChain(chain)
	c.scheduler.Stage(0).UpdateChain(chain)
}

// offerToBothStreams sends 500 requests per second for two seconds.
func (c *testCell) offerToBothStreams() []*testRequest {
	first := len(c.requests)
	for index := range 1000 {
		c.enqueueOnStream(index%2, 500*ms, c.drawSize())
		c.advance(2 * ms)
	}
	return c.requests[first:]
}

func hasRunOnCanary(request *testRequest) bool {
	return slices.Contains(request.versions, canaryVersion)
}

func TestCanaryRunsExactlyItsSelection(t *testing.T) {
	for name, test := range map[string]struct {
		share   float64
		streams []string
	}{
		"nothing": {0, nil}, "a share": {0.1, nil}, "a stream": {1, []string{"listed"}}, "a share of a stream": {0.3, []string{"listed"}},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := newCanaryCell(t, effectNone, test.share, test.streams...)
			requests := c.offerToBothStreams()
			c.drain()
			for _, request := range requests {
				isSelected := float64(request.Hash)/(1<<32) < test.share && (test.streams == nil || request.Stream == 1)
				require.Equal(t, isSelected, hasRunOnCanary(request), "stream %d, hash %#x", request.Stream, request.Hash)
			}
			expectOnTime(t, requests, 1)
		})
	}
}

func TestFaultyCanaryFailsNoRequestThatCanBeRetried(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*testCell, *testWorker)
		// mayBeLate is for the requests that the canary runs.
		mayBeLate bool
	}{
		"retryable errors": {injectFault: func(_ *testCell, w *testWorker) { w.isBroken = true }},
		"batches in doubt": {injectFault: func(_ *testCell, w *testWorker) { w.isCorrupt = true }},
		"silent":           {injectFault: func(_ *testCell, w *testWorker) { w.isSilent = true }},
		"absent":           {injectFault: (*testCell).kill},
		"40 times slower":  {injectFault: func(_ *testCell, w *testWorker) { w.slowdown = 40 }, mayBeLate: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, worker := newCanaryCell(t, effectNone, 1, "listed")
			test.injectFault(c, worker)
			requests := c.offerToBothStreams()
			c.drain()
			require.Zero(t, countFailed(requests))
			require.NotZero(t, c.scheduler.Stage(0).DescribeCanary().DivertedRequests)
			for _, request := range requests {
				require.NotContains(t, request.versions[1:], canaryVersion, "a retry or a hedge ran on the canary")
				require.True(t, request.isOnTime() || (test.mayBeLate && hasRunOnCanary(request)))
			}
		})
	}
}

func TestBrokenCanaryIsTestedUntilItRecovers(t *testing.T) {
	c, worker := newCanaryCell(t, effectNone, 1, "listed")
	worker.isBroken = true
	c.offerToBothStreams()
	worker.isBroken = false
	c.offerToBothStreams()
	requests := c.offerToBothStreams()
	c.drain()
	require.Equal(t, len(requests)/2, countRequests(requests, hasRunOnCanary))
}

func TestCanaryWithoutStableWorkersRunsOnlyItsSelection(t *testing.T) {
	c, worker := newCanaryCell(t, effectNone, 1, "listed")
	for _, stopped := range c.workers {
		c.kill(stopped)
	}
	worker.endsAt = c.now + c.restartDelay/10
	unselected, selected, retried := c.enqueueOnStream(0, 50*ms, 1), c.enqueueOnStream(1, 50*ms, 1), c.enqueueOnStream(1, 50*ms, 1)
	retried.poison = poisonPanic
	c.advance(c.restartDelay * 9 / 10)
	require.True(t, selected.isFinished && retried.isFinished)
	require.Empty(t, unselected.versions)
	require.Zero(t, int(c.scheduler.Load(c.now).Stages[0].Workers))
	c.drain()
	require.Equal(t, []string{""}, unselected.versions)
}

func TestCanaryChangeAppliesToQueuedRequests(t *testing.T) {
	c, _ := newCanaryCell(t, effectNone, 1)
	requests := c.submitAll(500, time.Minute)
	c.setCanary(&pb.Canary{Version: canaryVersion})
	c.drain()
	require.Zero(t, countRequests(requests, hasRunOnCanary), "share is 0")

	requests = c.submitAll(2000, time.Minute)
	c.advance(ms)
	c.setCanary(nil)
	c.advance(200 * ms)
	startedCount := countRequests(requests, hasRunOnCanary)
	require.NotZero(t, startedCount, "without a canary, every version shares the queue")

	c.setCanary(&pb.Canary{Version: canaryVersion})
	c.drain()
	require.LessOrEqual(t, countRequests(requests, hasRunOnCanary), startedCount+64, "only a prefetched batch may follow")
}

func TestCanaryIsCapacityOnlyForItsSelection(t *testing.T) {
	for _, test := range []struct {
		share         float64
		streams       []string
		expectedCount int
	}{{0.05, nil, 3}, {0.25, nil, 4}, {1, nil, 4}, {0.2, []string{"listed"}, 3}, {1, []string{"listed"}, 4}} {
		c, _ := newCanaryCell(t, effectNone, test.share, test.streams...)
		c.offerToBothStreams()
		require.Equal(t, test.expectedCount, int(c.scheduler.Load(c.now).Stages[0].Workers), "%+v", test)
	}
}

func TestLossOfACanaryNamesItsVersion(t *testing.T) {
	c, worker := newCanaryCell(t, effectAtMostOnce, 1)
	request := c.enqueue(time.Second, 1)
	c.advance(2 * ms)
	c.kill(worker)
	require.Equal(t, []Failure{{&request.Request, pb.CodeEffectUnknown, canaryVersion}}, c.scheduler.Schedule(c.now).Failures)
	require.EqualValues(t, 1, c.scheduler.Stage(0).DescribeCanary().LostAttempts)
}

func TestRetryWaitsForStableWorkersThatAreOverdue(t *testing.T) {
	c, worker := newCanaryCell(t, effectNone, 1, "listed")
	worker.isBroken = true
	c.enqueueOnStream(0, 100*ms, 1).hiddenCost = testTimeout * 3 / 4
	c.advance(time.Second)
	require.False(t, c.scheduler.Stage(0).pools[0].hasWorkers())
	request := c.enqueueOnStream(1, 100*ms, 1)
	c.drain()
	require.Equal(t, []string{canaryVersion, ""}, request.versions)
}

// A leader starts about twice the background requests that are in batches, so those that wait for the canary keep others on disk.
func TestBusyCanaryDoesNotThrottleABacklog(t *testing.T) {
	const windowSize = 2 * 4 * 64
	countFinished := func(share float64) (finishedCount, canaryCount int) {
		c, worker := newCanaryCell(t, effectNone, share)
		worker.slowdown = 20
		for end := c.now + 5*time.Second; c.now < end; c.advance(10 * ms) {
			finishedCount = countRequests(c.requests, func(request *testRequest) bool { return request.isFinished })
			for len(c.requests) < finishedCount+windowSize {
				c.enqueueReturning(12*time.Hour, func(request *Request) { request.IsBackground, request.Hash = true, request.Hash*0x9e3779b9 })
			}
		}
		return finishedCount, countRequests(c.requests, hasRunOnCanary)
	}
	stableCount, _ := countFinished(0)
	for _, share := range []float64{0.5, 1} {
		finishedCount, canaryCount := countFinished(share)
		require.Greater(t, finishedCount, stableCount*3/4)
		require.NotZero(t, canaryCount)
	}
}

func TestWaitsForBusyCanariesFitTheSlack(t *testing.T) {
	stage := testStage{workers: 10, setup: 400 * ms, itemCost: time.Microsecond, effect: effectNone}
	c := newWarmCell(t, "", stage, stage, stage, stage)
	chain := newTestChain("", c.stages)
	for _, config := range chain.Stages {
		config.MaxBatch, config.Canary = 1, &pb.Canary{Version: canaryVersion, Share: 0.5}
	}
	c.scheduler.UpdateChain(chain)
	for index := range c.stages {
		c.scheduler.Stage(index).UpdateChain(chain)
		c.addWorker(WorkerOptions{Stage: index, Version: canaryVersion})
	}
	requests := c.offer(6, time.Minute, 1900*ms)
	c.drain()
	expectOnTime(t, requests, 1)
	require.Greater(t, countRequests(requests, hasRunOnCanary), len(requests)/5)
}

package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newIdleCell(t *testing.T, workerCount int) *testCell {
	c := newWarmCell(t, "", newTestStage(workerCount))
	c.offer(100, time.Second, time.Second)
	c.drain()
	return c
}

// enqueueReturning enqueues a request of stream 0 whose earlier attempts edit describes.
func (c *testCell) enqueueReturning(deadline time.Duration, edit func(*Request)) *testRequest {
	request := &testRequest{starts: make([]int, len(c.stages))}
	request.Request = Request{Owner: request, Deadline: c.now + deadline, SizeBytes: 100 << 10, Hash: uint32(len(c.requests))}
	edit(&request.Request)
	c.requests = append(c.requests, request)
	c.scheduler.Add(c.now, &request.Request)
	c.scheduler.Stage(0).Enqueue(c.now, &request.Request)
	return request
}

func markDeclined(request *Request) { request.WasDeclined = true }

func TestRequestsThatAnOutageHasDeclinedDrainAsFastAsOthers(t *testing.T) {
	for _, isBackground := range []bool{false, true} {
		measureDrainTime := func(wasDeclined bool) time.Duration {
			c := newIdleCell(t, 8)
			startedAt, finishedAt := c.now, c.now
			var requests []*testRequest
			for range 5000 {
				requests = append(requests, c.enqueueReturning(time.Hour, func(request *Request) {
					request.WasDeclined, request.IsBackground = wasDeclined, isBackground
				}))
			}
			c.drain()
			for _, request := range requests {
				require.True(t, request.isFinished)
				finishedAt = max(finishedAt, request.finishedAt)
			}
			return finishedAt - startedAt
		}
		require.Less(t, measureDrainTime(true), measureDrainTime(false)*3/2, "background: %t", isBackground)
	}
}

func TestDeferredRetryDelaysNoRetryOfALostRequest(t *testing.T) {
	c := newIdleCell(t, limitedWorkerDivisor)
	c.enqueueReturning(time.Hour, markDeclined)
	require.True(t, c.scheduleNextBatch().IsDeferredRetry)
	c.enqueueReturning(time.Second, func(request *Request) { request.Stream, request.LostAttempts = 1, 1 })
	require.Len(t, c.scheduleWithPings(ms), 1)
}

func TestAdmissionChargesDeferredRequestsNoBatchesOfTheirOwn(t *testing.T) {
	c := newIdleCell(t, 4)
	stage := c.scheduler.Stage(0)
	for range 100 {
		c.enqueueReturning(time.Hour, markDeclined)
	}
	previousWork := stage.totals.ExtraWork
	batch := c.scheduleNextBatch()
	require.Less(t, stage.totals.ExtraWork-previousWork, batch.Predicted)
	c.advance(2 * ExchangeInterval)
	load := c.scheduler.Load(c.now).Stages[0]
	require.Positive(t, load.Queued)
	require.Zero(t, load.Isolated)
}

func TestReleasedRequestsShareNoBatchWithOthersAndAreIsolatedAfterADeferral(t *testing.T) {
	c := newIdleCell(t, 1)
	stage := c.scheduler.Stage(0)
	for range 1000 {
		c.enqueueReturning(time.Second, markDeclined)
		c.enqueue(time.Second, 100<<10)
	}
	for {
		batch := c.scheduleNextBatch()
		require.False(t, slices.ContainsFunc(batch.Items, func(item Item) bool { return item.Request.WasDeclined != batch.IsDeferredRetry }))
		if batch.IsDeferredRetry && batch.kind == batchRegular {
			stage.CompleteBatch(c.now, batch, 0, 0)
			stage.Defer(c.now, batch.Items[0].Request)
			break
		}
		// Only without isolated requests does the single worker take a regular batch.
		stage.CompleteBatch(c.now, batch, batch.Predicted, 0)
	}
	require.False(t, slices.ContainsFunc(stage.pools[0].queue.TakeAll(), func(request *Request) bool { return request.WasDeclined }))
}

func TestRequestsThatReturnFromTheirLeaderRunInTheOrderOfTheirReturn(t *testing.T) {
	c := newIdleCell(t, 1)
	first := c.enqueueReturning(time.Hour, markDeclined)
	c.now += ms
	c.enqueueReturning(time.Minute, markDeclined)
	require.Same(t, &first.Request, c.scheduleNextBatch().Items[0].Request)
}

func TestDeferredRequestWithLittleTimeLeftStaysAtItsStage(t *testing.T) {
	c := newIdleCell(t, 3)
	stage, request := c.scheduler.Stage(0), &c.enqueue(time.Second, 1).Request
	for range 2 * maxDeclinedCount {
		batch := c.scheduleNextBatch()
		stage.CompleteBatch(c.now, batch, 0, 0)
		require.True(t, stage.Defer(c.now, request))
	}
}

func TestTightDocumentThatIsAlwaysDeferredYieldsToOneThatWasDeferredOnce(t *testing.T) {
	c := newIdleCell(t, 1)
	stage := c.scheduler.Stage(0)
	deferNextBatch := func(expected *Request) {
		batch := c.scheduleNextBatch()
		require.Same(t, expected, batch.Items[0].Request)
		stage.CompleteBatch(c.now, batch, 0, 0)
		require.True(t, stage.Defer(c.now, expected))
		stage.PauseWorker(c.now, batch, 50*ms, []*Request{expected})
	}
	always := &c.enqueue(minLeavingSlack-ms, 1).Request
	for range maxDeclinedCount {
		deferNextBatch(always)
	}
	once := &c.enqueue(minLeavingSlack-ms, 1).Request
	deferNextBatch(once)
	require.Same(t, once, c.scheduleNextBatch().Items[0].Request)
}

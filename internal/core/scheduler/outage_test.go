package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchThatStartedBeforeAnOutageDoesNotEndIt(t *testing.T) {
	c := newIdleCell(t, 4)
	stage := c.scheduler.Stage(0)
	c.enqueue(time.Minute, 1)
	earlier := c.scheduleNextBatch()
	c.now += ms
	declined := &c.enqueue(time.Second, 1).Request
	c.enqueue(time.Second, 1)
	for !stage.IsDeclinedByOutage(c.now, declined) {
		batch := c.scheduleNextBatch()
		stage.CompleteBatch(c.now, batch, 0, 0)
		for _, item := range batch.Items {
			stage.Decline(c.now, item.Request)
		}
	}
	stage.CompleteBatch(c.now, earlier, earlier.Predicted, 0)
	require.True(t, stage.IsDeclinedByOutage(c.now, declined))

	later := c.scheduleNextBatch()
	stage.CompleteBatch(c.now, later, later.Predicted, 0)
	require.False(t, stage.IsDeclinedByOutage(c.now, declined))
}

func TestOutageLastsWhileAnotherRequestReturnsOrWaits(t *testing.T) {
	c := newIdleCell(t, 1)
	stage := c.scheduler.Stage(0)
	declineUntilItLeaves := func(request *Request) {
		for isRequeued := true; isRequeued; isRequeued = stage.Decline(c.now, request) {
			stage.CompleteBatch(c.now, c.scheduleNextBatch(), 0, 0)
		}
	}
	first := &c.enqueue(time.Second, 1).Request
	declineUntilItLeaves(first)
	second := &c.enqueue(time.Second, 1).Request
	declineUntilItLeaves(second)
	for range 10 {
		c.now += 10 * time.Second
		for _, request := range []*Request{first, second} {
			request.WasDeclined = true
			stage.Enqueue(c.now, request)
			declineUntilItLeaves(request)
			require.True(t, stage.IsDeclinedByOutage(c.now, request))
		}
	}
	c.now += time.Minute
	stage.Enqueue(c.now, first)
	declineUntilItLeaves(first)
	require.False(t, stage.IsDeclinedByOutage(c.now, first), "the second request has not returned")
	stage.Enqueue(c.now, second)
	require.True(t, stage.IsDeclinedByOutage(c.now, first), "it waits in the queue")
}

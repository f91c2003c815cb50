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

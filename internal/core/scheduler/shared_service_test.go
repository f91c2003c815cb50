package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachFinishedRetryLetsAnotherRunUntilTheNextLoss(t *testing.T) {
	c := newIdleCell(t, 32)
	stage := c.scheduler.Stage(0)
	for range 20 {
		request := c.enqueueReturning(time.Minute, func(request *Request) { request.LostAttempts = 4 })
		require.True(t, stage.needsSerialRetry(&request.Request))
	}
	for _, expectedCount := range []int{1, 2, 4} {
		batches := c.scheduleWithPings(ms)
		require.Len(t, batches, expectedCount)
		for _, batch := range batches {
			stage.CompleteBatch(c.now, batch, batch.Predicted, 0)
		}
	}
	for _, batch := range c.scheduleWithPings(ms) {
		batch.MarkServiceLost(false)
		stage.CompleteBatch(c.now, batch, 0, 0)
		stage.MarkInDoubt(c.now, batch.Items[0].Request)
	}
	require.Len(t, c.scheduleWithPings(ms), 1)
}

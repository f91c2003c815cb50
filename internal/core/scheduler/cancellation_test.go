package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOmittedItemsDoNotEndTheBackoffOfABrokenWorker(t *testing.T) {
	for name, sentCount := range map[string]int{"every item is omitted": 0, "the other item fails": 1} {
		t.Run(name, func(t *testing.T) {
			c := newWarmCell(t, "", newTestStage(1))
			stage, worker := c.scheduler.Stage(0), c.workers[0].handle
			c.submitAll(2, time.Second)
			batch, before := stage.Schedule(c.now).Batches[0], stage.totals
			require.Len(t, batch.Items, 2)
			worker.failures = workerFailures{streak: toleratedFailures + 1, hasFailed: true}
			for index := sentCount; index < len(batch.Items); index++ {
				batch.Items[index].Omit()
			}
			stage.CompleteBatch(c.now, batch, 0, 0)
			for _, item := range batch.Items[:sentCount] {
				stage.MarkInDoubt(c.now, item.Request)
			}
			require.False(t, worker.IsUsable())
			require.EqualValues(t, sentCount, stage.totals.Batches-before.Batches)
			require.EqualValues(t, sentCount, stage.totals.Items-before.Items)
		})
	}
}

func TestDeletedRequestsLeaveEveryQueue(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(2))
	c.submitAll(2000, time.Minute)
	c.submitAll(10, -time.Second)
	c.kill(c.findBusyWorker(1))
	var deleted []*testRequest
	c.scheduler.Stage(0).DeleteQueued(func(request *Request) bool {
		owner := request.Owner.(*testRequest)
		if request.SizeBytes < 100<<10 {
			owner.isFinished, owner.starts[0] = true, 0
			deleted = append(deleted, owner)
		}
		return owner.isFinished
	})
	queue := c.scheduler.Stage(0).Summarize(c.now).record.Queue
	require.Greater(t, len(deleted), 800)
	require.EqualValues(t, len(c.requests)-len(deleted), queue.Count+queue.Running)
	c.drain()
	require.Zero(t, countRequests(deleted, func(r *testRequest) bool { return r.starts[0] > 0 }))
}

package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

// scheduleNextBatch calls Schedule at its wake times, without the harness's workers, until it returns a batch.
func (c *testCell) scheduleNextBatch() *Batch {
	c.tb.Helper()
	for limit := c.now + time.Hour; ; {
		decisions := c.scheduler.Stage(0).Schedule(c.now)
		require.Empty(c.tb, decisions.Failures)
		if len(decisions.Batches) > 0 {
			return decisions.Batches[0]
		}
		c.now = decisions.WakeAt
		require.Less(c.tb, c.now, limit, "no batch follows")
	}
}

func TestUnsuccessfulHedgeLeavesTheFirstAttemptCurrent(t *testing.T) {
	for name, report := range map[string]func(*Stage, time.Duration, *Request){
		"retryable": (*Stage).Retry, "in doubt": (*Stage).MarkInDoubt, "deferred": func(s *Stage, now time.Duration, request *Request) { s.Defer(now, request) }, "not started": (*Stage).Requeue,
	} {
		t.Run(name, func(t *testing.T) {
			c := newWarmCell(t, "", newTestStage(4))
			stage := c.scheduler.Stage(0)
			stage.maxAttempts = 1
			request := c.enqueue(time.Second, 1)
			first, hedge := c.scheduleNextBatch(), c.scheduleNextBatch()
			stage.CompleteBatch(c.now, hedge, 0, 0)
			report(stage, c.now, &request.Request)
			decisions := stage.Schedule(c.now)
			require.Zero(t, len(decisions.Failures)+len(decisions.Batches))
			stage.CompleteBatch(c.now, first, time.Second, 0)
			require.False(t, first.Items[0].Superseded)
		})
	}
}

func TestFailedHedgeOfASilentWorkerIsReplaced(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(4))
	idle := c.scheduler.Stage(0).pools[0].idle
	idle[0].Owner.(*testWorker).isSilent = true
	idle[1].Owner.(*testWorker).isBroken = true
	request := c.enqueue(time.Second, 1)
	c.drain()
	require.True(t, request.isOnTime())
	require.Equal(t, []int{3}, request.starts)
}

func TestHedgesEndWithTheAttemptsOfAHangingDocument(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(16))
	c.restartDelay = ms
	request := c.enqueue(time.Second, 1)
	request.poison = poisonHang
	c.drain()
	require.Equal(t, pb.CodeAttemptsExhausted, request.code)
}

func TestRequestWhoseHedgeOutlivesItsBatchCanBeDeleted(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(1))
	stage := c.scheduler.Stage(0)
	c.enqueue(time.Second, 1).poison = poisonHang
	c.advance(2 * time.Second)
	require.True(t, stage.HasQueued(), "the hedge waits for a worker")
	c.kill(c.workers[0])
	deletedCount := 0
	stage.DeleteQueued(func(*Request) bool {
		deletedCount++
		return true
	})
	require.Equal(t, 1, deletedCount)
	require.False(t, stage.HasQueued())
	require.Zero(t, stage.queuedCount)
}

func TestWorkerWithAnOverdueBatchCountsWhileItAnswers(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(1))
	c.enqueue(time.Second, 1).poison = poisonHang
	c.advance(2 * time.Second)
	require.Zero(t, c.scheduler.Stage(0).Summarize(c.now).record.Queue.Workers)
	c.workers[0].handle.MarkResponsive()
	require.EqualValues(t, 1, c.scheduler.Stage(0).Summarize(c.now).record.Queue.Workers)
}

func TestHedgeThatEndsWithoutAResultIsReplaced(t *testing.T) {
	afterCompletion := func(report func(*Stage, time.Duration, *Request)) func(*Stage, time.Duration, *Batch) {
		return func(stage *Stage, now time.Duration, hedge *Batch) {
			stage.CompleteBatch(now, hedge, 0, 0)
			report(stage, now, hedge.Items[0].Request)
		}
	}
	for name, endHedge := range map[string]func(*Stage, time.Duration, *Batch){
		"deferred": afterCompletion(func(s *Stage, now time.Duration, request *Request) { s.Defer(now, request) }), "not started": afterCompletion((*Stage).Requeue), "revoked": (*Stage).ConfirmRevocation,
		"lost": func(stage *Stage, now time.Duration, hedge *Batch) { stage.RemoveWorker(now, hedge.Worker) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newWarmCell(t, "", newTestStage(5))
			request := c.enqueue(time.Second, 1)
			c.scheduleNextBatch()
			hedge := c.scheduleNextBatch()
			endHedge(c.scheduler.Stage(0), c.now, hedge)
			c.scheduleNextBatch()
			require.Less(t, c.now, request.Deadline)
		})
	}
}

func TestWithheldHedgeRunsOnceAFurtherWorkerJoins(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(2))
	stage := c.scheduler.Stage(0)
	c.enqueue(time.Second, 1).isLarge = true
	first := c.scheduleNextBatch()
	for end := c.now + time.Second; c.now < end; c.now += ms {
		require.Empty(t, stage.Schedule(c.now).Batches)
		first.Worker.MarkResponsive()
	}
	c.addWorker(WorkerOptions{})
	c.scheduleNextBatch()
	require.True(t, first.IsLive())
}

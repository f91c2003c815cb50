package scheduler

import (
	"math"
	"time"
)

// A batch has time to spare from spareSlackRatio times the slack of an urgent one.
const spareSlackRatio = 2.5

func (c *candidate) hasSpareTime() bool {
	plan := c.queue.plan
	return c.getRequest(c.anchor).class > plan.UrgentClass && c.computeSpareTime() > 0
}

func (c *candidate) computeSpareTime() time.Duration {
	return c.queue.waiting.window[c.anchor].key - c.builder.resultBase - scaleDuration(max(c.queue.plan.UrgentSlack, 0), spareSlackRatio)
}

// fillSpareBatch handles a ready candidate with time to spare. A backlog of those would take every worker
// that is free for an instant, and urgent batches would then queue for the next one. So it waits while few workers are
// ready, lets late requests go first, and takes the slowest worker.
func (q *deadlineQueue) fillSpareBatch(now time.Duration, isLateReady bool) (retryAt time.Duration) {
	c, pool := &q.candidate, q.pool
	pool.keepsReadyUntil = now + sharedNeedHorizon
	if float64(len(pool.idle)+len(pool.prefetchable)) < pool.computeMinReadyWorkers() {
		return now + min(c.computeSpareTime(), ExchangeInterval)
	}
	if isLateReady && q.waiting.window[c.anchor].key-c.builder.resultBase > q.plan.EfficientSlack {
		q.late.fillBatch(c.builder, q.limitBlocking(c.builder))
		return Never
	}
	if slowest := pool.findSlowestWorker(now, c.builder.worker, c.computeMaxStartDeviation()); slowest != c.builder.worker {
		c.builder.Begin(now, slowest)
		c.build(c.anchor)
	}
	q.commitCandidate(now)
	return Never
}

// computeMinReadyWorkers returns the number of urgent batches in one round trip, up to the square root of the pool.
// That is 10 for 3,500 batches/s and 3 ms, and under 1 where the network takes little of the slack.
func (p *Pool) computeMinReadyWorkers() float64 {
	return min(p.stage.urgentBatchRate*float64(p.stage.medianLatency.value()), math.Sqrt(float64(p.healthyWorkers)))
}

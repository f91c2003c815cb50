package scheduler

import (
	"math"
	"slices"
	"time"
)

const (
	// At the full allowance, a background batch that blocks the tightest stream lasts at most backgroundBatchCosts times its fixed cost,
	// and maxBlockedDeadlines times that stream's deadline.
	backgroundBatchCosts, maxBlockedDeadlines = 20, 5
	// Without an allowance, spareRoots square roots of the pool stay ready.
	spareRoots = 1.0
	// backgroundLinger is how long a background request waits for others to share a batch with.
	backgroundLinger = 40 * time.Millisecond
	// backgroundRefillTime is the time in which the leaders replace the background requests that have finished.
	backgroundRefillTime = 100 * time.Millisecond
	// maxSkippedKeys requests with other batch keys end the search for further members.
	maxSkippedKeys = 256
)

// pushBackground leaves a request that would block a worker, or whose cost is unknown, to the longQueue.
func (q *deadlineQueue) pushBackground(now time.Duration, request *Request) (stageDeadline time.Duration) {
	stage := q.pool.stage
	request.budget, request.infeasibleAt, request.deferral = stage.selectBudget(request), Never, 0
	request.isUnmeasured = q.isUnmeasured(now, request)
	if request.isUnmeasured || request.cost > max(q.plan.batchCost, stage.background.tightestDeadline/blockingDivisor) {
		q.long.requests.Push(request.getBackgroundKey(), request)
		q.heldUntil = 0
	} else {
		q.background.Push(request.getBackgroundKey(), request)
	}
	return now + q.plan.getSetup(request) + time.Duration(stage.maxBatch)*request.cost
}

// fillBackgroundBatch takes a worker for which no other batch is ready, unless urgent batches may need it within a round trip.
func (q *deadlineQueue) fillBackgroundBatch(now time.Duration, builder *BatchBuilder) (retryAt time.Duration) {
	pool, stage := q.pool, q.pool.stage
	if len(q.background) == 0 || float64(pool.countReadyWorkers()) < q.computeSpareWorkers() {
		return Never
	}
	maxRunTime := min(q.limitBlocking(builder), q.limitBackgroundRunTime(builder))
	first := q.background.Peek()
	isFull := len(q.background) >= builder.maxCount || q.plan.setup+stage.background.queuedWork >= maxRunTime
	if readyAt := first.enqueuedAt + backgroundLinger; !isFull && now < readyAt {
		return readyAt
	}
	q.lastBackgroundKey, q.lastBackgroundAt = q.background[0].key, now
	if now-first.enqueuedAt > backgroundRefillTime {
		q.backloggedUntil = now + backgroundRefillTime
	}
	var skipped []heapEntry
	for len(q.background) > 0 && len(skipped) < maxSkippedKeys {
		request := q.background.Peek()
		if builder.excludesByKey(request) {
			skipped = append(skipped, q.background.pop())
			continue
		}
		if !builder.HasRoomFor(request) || builder.count > 0 && builder.PredictWith(request) > maxRunTime {
			break
		}
		request.History.PlannedSlack = 0
		builder.Add(q.background.Pop())
	}
	for _, entry := range skipped {
		q.background.Push(entry.key, entry.request)
	}
	return Never
}

func (p *Pool) countReadyWorkers() int {
	return len(p.idle) + len(p.prefetchable) + len(p.stragglers) + len(p.distant)
}

// yieldsToShortBackground reports whether long, a background request, leaves the builder's worker to shorter ones that are due earlier.
// A backlog starts only a few requests at a time, so it also counts while those are replaced.
func (q *deadlineQueue) yieldsToShortBackground(now time.Duration, long heapEntry, builder *BatchBuilder) bool {
	if len(q.background) > 0 && q.background[0].key < long.key &&
		(len(q.background) >= builder.maxCount || now >= q.background.Peek().enqueuedAt+backgroundLinger) {
		return true
	}
	if q.lastBackgroundKey == 0 || q.lastBackgroundKey >= long.key || now-q.lastBackgroundAt > max(long.request.cost, backgroundRefillTime) {
		return false
	}
	// One long request may take the workers that a short batch needs to be ready, or it could starve on a small pool.
	isLongRunning := slices.ContainsFunc(q.long.running, func(batch longBatch) bool { return !batch.hasEnded() })
	return now < q.backloggedUntil || isLongRunning && float64(q.pool.countReadyWorkers()-1) < q.computeSpareWorkers()
}

// computeSpareWorkers returns the ready workers that a background batch needs, including its own.
func (q *deadlineQueue) computeSpareWorkers() float64 {
	if q.pool.stage.background.tightestDeadline == Never {
		return 0
	}
	workerCount := float64(q.pool.healthyWorkers)
	return min(q.pool.computeMinReadyWorkers()+countBackgroundReserve(q.plan.chain.BackgroundAllowance, workerCount), workerCount)
}

// countBackgroundReserve returns the workers that background batches leave ready for bursts.
func countBackgroundReserve(allowance, workerCount float64) float64 {
	restraint := 1 - allowance
	return spareRoots * restraint * restraint * math.Sqrt(workerCount)
}

// limitBackgroundRunTime protects the streams that are idle, of which limitBlocking knows nothing. Some worker is always
// free within a short batch, and a sudden load gets all of them within a few of its deadlines.
func (q *deadlineQueue) limitBackgroundRunTime(builder *BatchBuilder) time.Duration {
	deadline := q.pool.stage.background.tightestDeadline
	if deadline == Never {
		return Never
	}
	// A request can wait for such a batch at each stage.
	shortTime := max(deadline/time.Duration(blockingDivisor*q.pool.stage.background.tightestStageCount), q.plan.batchCost+q.plan.MinItemTime)
	if !slices.ContainsFunc(q.pool.workers, func(worker *Worker) bool {
		return worker != builder.worker && worker.isUsable && worker.freeAt <= builder.resultBase+shortTime
	}) {
		return shortTime
	}
	longTime := min(backgroundBatchCosts*q.plan.batchCost, maxBlockedDeadlines*deadline)
	return max(scaleDuration(longTime, (1+3*q.plan.chain.BackgroundAllowance)/4), shortTime)
}

// estimateForegroundDemand returns the workers that long background requests must leave. It is positive if another stream may come.
func (s *Stage) estimateForegroundDemand() float64 {
	if s.background.tightestDeadline == Never {
		return 0
	}
	return max(s.demand, 1e-3)
}

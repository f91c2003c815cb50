package scheduler

import "time"

const (
	// A background batch lasts at most 1/backgroundRunDivisor of the tightest deadline, unless its setup alone takes half of that.
	backgroundRunDivisor = 3
	// backgroundLinger is how long a background request waits for others to share a batch with.
	backgroundLinger = 40 * time.Millisecond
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
	if len(q.background) == 0 || float64(len(pool.idle)+len(pool.prefetchable)+len(pool.stragglers)) < q.computeMinReadyWorkers() {
		return Never
	}
	maxRunTime := min(q.limitBlocking(builder), max(stage.background.tightestDeadline/backgroundRunDivisor, 2*q.plan.batchCost))
	first := q.background.Peek()
	isFull := len(q.background) >= builder.maxCount || q.plan.setup+stage.background.queuedWork >= maxRunTime
	if readyAt := first.enqueuedAt + backgroundLinger; !isFull && now < readyAt {
		return readyAt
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

// estimateForegroundDemand returns the workers that long background requests must leave. It is positive if another stream may come.
func (s *Stage) estimateForegroundDemand() float64 {
	if s.background.tightestDeadline == Never {
		return 0
	}
	return max(s.demand, 1e-3)
}

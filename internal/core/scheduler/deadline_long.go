package scheduler

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/quota"
)

// A request blocks a class if its item cost exceeds 1/blockingDivisor of that class's deadline.
const blockingDivisor = 3

// longQueue holds the requests that would block a worker for much of a tighter deadline even if they ran alone, or whose cost is unknown.
// Batches are not preempted, so these run only on the workers that the reserved traffic with such deadlines leaves.
// While there is such a worker for each of them, they wait with the other requests instead, and share their batches.
type longQueue struct {
	// requests is ordered like deadlineQueue.waiting.
	requests RequestHeap
	running  []longBatch
}

type longBatch struct {
	worker       *Worker
	id           uint64
	stream       int
	isBackground bool
}

func (b longBatch) hasEnded() bool {
	return len(b.worker.batches) == 0 || b.worker.batches[0].ID > b.id || b.worker.batches[0].escalation == escalationAbandoned
}

func (l *longQueue) isRunning(stream int) bool {
	return slices.ContainsFunc(l.running, func(batch longBatch) bool { return batch.stream == stream && !batch.hasEnded() })
}

func (q *deadlineQueue) isLong(request *Request) bool {
	urgentClass := q.plan.UrgentClass
	if request.cost <= q.plan.batchCost || urgentClass == noClass || (request.class <= urgentClass && request.Tier == quota.TierReserved) {
		return false
	}
	return q.pool.stage.classes[urgentClass].isBlockedBy(request)
}

func (c *classActivity) isBlockedBy(request *Request) bool {
	return request.isUnmeasured || request.cost > c.deadline.value()/blockingDivisor
}

// hasWorkerForLong reports whether the first long request may start. One always may, so that none starves.
func (q *deadlineQueue) hasWorkerForLong() bool {
	q.long.running = slices.DeleteFunc(q.long.running, longBatch.hasEnded)
	request := q.long.requests.Peek()
	if request.isUnmeasured && request.Tier != quota.TierSurplus && !q.long.isRunning(request.Stream) {
		return true // it is probably short, and must not wait for the long requests of other streams
	}
	if request.isUnmeasured && !request.IsBackground && !slices.ContainsFunc(q.long.running, func(batch longBatch) bool { return !batch.isBackground }) {
		return true
	}
	return len(q.long.running) == 0 || q.countWorkersForLong(request) >= 1
}

// canBatchLong reports whether a long request may wait with the others. That saves most of a setup, but any worker may then start it.
func (q *deadlineQueue) canBatchLong(request *Request) bool {
	if request.cost > efficientItemTimeShare*q.plan.batchCost {
		return false
	}
	q.long.running = slices.DeleteFunc(q.long.running, longBatch.hasEnded)
	return q.countWorkersForLong(request) >= float64(len(q.long.requests)+1)
}

// countWorkersForLong returns the number of further workers that request may block.
func (q *deadlineQueue) countWorkersForLong(request *Request) float64 {
	stage, demand := q.pool.stage, 0.0
	for index := range stage.classes {
		class := &stage.classes[index]
		if class.reservedWork > 0 && class.isBlockedBy(request) && (request.Tier != quota.TierReserved || uint8(index) < request.class) {
			demand += class.reservedWork / float64(trafficTimeConstant)
		}
	}
	if request.IsBackground {
		demand = max(demand, stage.estimateForegroundDemand())
	}
	return float64(stage.usableWorkers-len(q.long.running)-stage.batchedLongCount) - demand - math.Sqrt(demand)
}

// tryFillLongBatch gives the builder's worker a long request if that is the most urgent one, or if hasOtherBatch is false.
func (q *deadlineQueue) tryFillLongBatch(now time.Duration, builder *BatchBuilder, hasOtherBatch bool) bool {
	if len(q.long.requests) == 0 {
		return false
	}
	first, window := q.long.requests[0], q.waiting.window
	if now+2*(builder.PredictWith(first.request)+builder.worker.linkDelay) > first.request.infeasibleAt && builder.yieldsRequest(now, first.request) {
		return false
	}
	if first.request.IsBackground && (len(window) > 0 || q.late.requests.length() > 0) && len(q.pool.idle) <= 1 {
		return false
	}
	if first.request.IsBackground && q.yieldsToShortBackground(now, first, builder) {
		return false
	}
	isMostUrgent := len(window) == 0 || first.key <= window[0].order
	if (hasOtherBatch && !isMostUrgent) || !q.hasWorkerForLong() {
		return false
	}
	request := q.long.requests.Pop()
	request.History.EarlierWait += now - request.enqueuedAt
	request.History.PlannedSlack = 0
	builder.Add(request)
	q.recordLongBatch(builder.worker, request)
	return true
}

// recordLongBatch counts the next batch of the stage, which has request and goes to worker.
func (q *deadlineQueue) recordLongBatch(worker *Worker, request *Request) {
	q.long.running = append(q.long.running, longBatch{worker, q.pool.stage.lastBatchID + 1, request.Stream, request.IsBackground})
}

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
	stage, request, demand := q.pool.stage, q.long.requests.Peek(), 0.0
	if request.isUnmeasured && request.Tier != quota.TierSurplus && !q.long.isRunning(request.Stream) {
		return true // it is probably short, and must not wait for the long requests of other streams
	}
	if request.isUnmeasured && !request.IsBackground && !slices.ContainsFunc(q.long.running, func(batch longBatch) bool { return !batch.isBackground }) {
		return true
	}
	for index := range stage.classes {
		class := &stage.classes[index]
		if class.reservedWork > 0 && class.isBlockedBy(request) && (request.Tier != quota.TierReserved || uint8(index) < request.class) {
			demand += class.reservedWork / float64(trafficTimeConstant)
		}
	}
	if request.IsBackground {
		demand = max(demand, stage.estimateForegroundDemand())
	}
	return len(q.long.running) == 0 || float64(len(q.long.running)+1) <= float64(stage.usableWorkers)-demand-math.Sqrt(demand)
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
	q.long.running = append(q.long.running, longBatch{builder.worker, q.pool.stage.lastBatchID + 1, request.Stream, request.IsBackground})
	return true
}

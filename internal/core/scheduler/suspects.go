package scheduler

import (
	"cmp"
	"slices"
)

const (
	// suspectSplitBits divides the batch size by 8 for each batch of a request
	// that was lost or overdue: 64 requests, then 8, then 1.
	suspectSplitBits = 3
	// suspectWorkerDivisor limits batches of suspects to a quarter of a pool.
	suspectWorkerDivisor = 4
)

// suspectQueue holds the requests of batches that were lost or are overdue.
// One of them may be the cause, so they run in ever smaller batches, on a
// limited share of the workers, in deadline order and ahead of other requests.
//
// An entry counts as a live attempt. It becomes stale, and is then skipped, if
// an overdue batch completes after all.
type suspectQueue struct {
	// entries is ordered from the latest to the earliest deadline if isSorted.
	entries        []suspect
	isSorted       bool
	runningBatches int
}

type suspect struct {
	request *Request
	visit   uint64
	// isHedge means that the request is counted as running, not as queued.
	isHedge bool
}

func (e suspect) isStale() bool { return e.request.visit != e.visit }

func (q *suspectQueue) push(request *Request, isHedge bool) {
	request.liveAttempts++
	q.entries = append(q.entries, suspect{request, request.visit, isHedge})
	q.isSorted = false
}

func (q *suspectQueue) canDispatch(pool *pool) bool {
	return len(q.entries) > 0 && q.runningBatches < max(len(pool.workers)/suspectWorkerDivisor, 1)
}

// fillBatch reports whether it added requests to the empty builder.
func (q *suspectQueue) fillBatch(builder *batchBuilder) bool {
	pool := builder.worker.pool
	if !q.canDispatch(pool) {
		return false
	}
	if !q.isSorted {
		slices.SortStableFunc(q.entries, func(a, b suspect) int { return cmp.Compare(b.request.Deadline, a.request.Deadline) })
		q.isSorted = true
	}
	for last, entry := range slices.Backward(q.entries) {
		if !entry.isStale() {
			request := entry.request
			splits := request.LostAttempts + int(request.hedgeCount)
			builder.maxCount = min(builder.maxCount, max(pool.stage.maxBatch>>(suspectSplitBits*splits), 1))
			if !builder.hasRoomFor(request) {
				break
			}
			builder.add(request)
			request.liveAttempts--
			if !entry.isHedge {
				pool.stage.recordDequeue(1, request.cost)
			}
		}
		q.entries = slices.Delete(q.entries, last, last+1)
	}
	if len(builder.requests) == 0 {
		return false
	}
	q.runningBatches++
	return true
}

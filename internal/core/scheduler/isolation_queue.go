package scheduler

import (
	"cmp"
	"slices"
)

const (
	// isolationSplitBits divides the batch size by 8 for each batch of a request
	// that was lost or overdue: 64 requests, then 8, then 1.
	isolationSplitBits = 3
	// isolationWorkerDivisor limits batches of isolated requests to a quarter of a pool.
	isolationWorkerDivisor = 4
)

// isolationQueue holds the requests of batches that were lost or are overdue.
// One of them may be the cause, so they run in ever smaller batches, on a
// limited share of the workers, in deadline order and ahead of other requests.
//
// An entry counts as a live attempt. It becomes stale, and is then skipped, if
// an overdue batch completes after all.
type isolationQueue struct {
	// entries is ordered from the latest to the earliest deadline if isSorted.
	entries        []isolatedRequest
	isSorted       bool
	runningBatches int
}

type isolatedRequest struct {
	request *Request
	visit   visitID
	// isHedge means that the request is counted as running, not as queued.
	isHedge bool
}

func (e isolatedRequest) isStale() bool { return e.request.visit != e.visit }

func (q *isolationQueue) push(request *Request, isHedge bool) {
	request.liveAttempts++
	q.entries = append(q.entries, isolatedRequest{request, request.visit, isHedge})
	q.isSorted = false
}

// takeAll empties the queue, and returns the requests that have no other live attempt.
func (q *isolationQueue) takeAll() (requests []*Request) {
	for _, entry := range q.entries {
		if entry.isStale() {
			continue
		}
		if entry.request.liveAttempts--; entry.request.liveAttempts == 0 {
			requests = append(requests, entry.request)
		}
	}
	q.entries = nil
	return requests
}

func (q *isolationQueue) canDispatch(pool *Pool) bool {
	return len(q.entries) > 0 && q.runningBatches < max(len(pool.workers)/isolationWorkerDivisor, 1)
}

// fillBatch reports whether it added requests to the empty builder.
func (q *isolationQueue) fillBatch(builder *BatchBuilder) bool {
	pool := builder.worker.pool
	if !q.canDispatch(pool) {
		return false
	}
	if !q.isSorted {
		slices.SortStableFunc(q.entries, func(a, b isolatedRequest) int { return cmp.Compare(b.request.Deadline, a.request.Deadline) })
		q.isSorted = true
	}
	for last, entry := range slices.Backward(q.entries) {
		if !entry.isStale() {
			request := entry.request
			splits := request.LostAttempts + int(request.hedgeCount)
			builder.maxCount = min(builder.maxCount, max(pool.stage.maxBatch>>(isolationSplitBits*splits), 1))
			if !builder.HasRoomFor(request) {
				break
			}
			builder.Add(request)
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

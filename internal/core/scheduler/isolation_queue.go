package scheduler

import (
	"container/heap"
	"slices"
	"time"
)

const (
	// isolationSplitBits divides the batch size by 8 for each batch of a request
	// that was lost, overdue or declined: 64 requests, then 8, then 1.
	isolationSplitBits = 3
	// Without a healthy worker, a request is retried on another once per 1/retryDelayDivisor
	// of the time that it had left, within the limits of a worker's backoff.
	retryDelayDivisor = 4
)

// isolationRank orders requests by the evidence against them. Ranks do not share a batch.
type isolationRank uint8

const (
	rankNeighbour isolationRank = iota
	// rankQuarantinedStream: another document of the stream has failed its batch.
	rankQuarantinedStream
	rankFailedAlone
	// rankNeedsStore: the request only avoids the machines that cannot use the object store.
	rankNeedsStore
	// rankAwaitsRestart: the request runs only while awaitsRestart is false, and so must be behind the earlier ranks.
	rankAwaitsRestart
	// rankDeferred and rankPostponed wait for a worker that has deferred none of the stream's for a while. The second has
	// Request.WasDeclined, or maxDeclinedCount deferrals.
	rankDeferred
	rankPostponed
	rankCount
)

// isolationQueue holds one stream's requests of batches that were lost or are overdue.
// One of them may be the cause, so they run in ever smaller batches, on a limited
// share of the workers, by rank and deadline, and ahead of other requests.
//
// A hedge becomes stale, and is then skipped, once its request is in no batch.
type isolationQueue struct {
	ranks [rankCount]isolationHeap
}

type isolatedRequest struct {
	request      *Request
	visit        visitID
	requeueCount int32
	// deadline is a copy, because the request of a stale entry may have been reused.
	deadline   time.Duration
	isolatedAt time.Duration
	// orderKey is the deadline, or in rankPostponed the time of Enqueue or of the last deferral.
	orderKey time.Duration
	// isHedge means that the request is counted as running, not as queued.
	isHedge bool
	// isDeferred means that the rank is rankDeferred or rankPostponed.
	isDeferred bool
}

func (e *isolatedRequest) isStale() bool {
	return e.request.visit != e.visit || e.request.requeueCount != e.requeueCount
}

// computeRetryAt returns the time from which the request may run on a worker that is not healthy.
func (e *isolatedRequest) computeRetryAt() time.Duration {
	if e.request.isDeferred && e.request.LostAttempts == 0 {
		return e.isolatedAt // the pauses space its attempts
	}
	return e.request.enqueuedAt + e.computeRetryDelay()*time.Duration(e.request.attempts)
}

func (e *isolatedRequest) computeRetryDelay() time.Duration {
	return min(max((e.deadline-e.request.enqueuedAt)/retryDelayDivisor, minFailureBackoff), maxFailureBackoff)
}

func (p *Pool) isolate(now time.Duration, request *Request, isHedge bool) {
	account, rank, orderKey := p.getAccount(request.Stream), rankNeighbour, request.Deadline
	switch {
	case p.awaitsRestart(request):
		rank = rankAwaitsRestart
	case request.isDeferred && request.declinedCount >= maxDeclinedCount && !isHedge:
		rank, orderKey = rankPostponed, now // it has too little time left to leave the stage
	case request.WasDeclined && !isHedge:
		// By deadline, documents that are always deferred would be first each time that they return.
		rank, orderKey = rankPostponed, request.enqueuedAt
	case (request.isDeferred || request.declinedCount > 0 && request.LostAttempts == 0) && !isHedge:
		rank = rankDeferred
	case request.FailedAttempts > 0:
		rank = rankFailedAlone
	case request.mayNeedStore() && request.LostAttempts == 0 && !isHedge:
		rank = rankNeedsStore
	case account.isRestricted || account.isFailing(now):
		rank = rankQuarantinedStream
	}
	heap.Push(&account.isolation.ranks[rank], isolatedRequest{request, request.visit, request.requeueCount, request.Deadline, now, orderKey, isHedge, rank >= rankDeferred})
}

// findFirstRank returns the lowest rank with a request, which is then its first entry, or rankCount.
func (q *isolationQueue) findFirstRank() (rank isolationRank) {
	for rank < rankCount && !q.ranks[rank].dropStale() {
		rank++
	}
	return rank
}

// countRequests leaves out hedges, whose requests count as running, and deferred requests, which will run in full batches if they succeed.
func (q *isolationQueue) countRequests() (count int) {
	for _, entries := range q.ranks[:rankDeferred] {
		for index := range entries {
			if !entries[index].isHedge && !entries[index].isStale() {
				count++
			}
		}
	}
	return count
}

// deleteFunc removes the matching requests, except for hedges, whose requests count as running.
func (q *isolationQueue) deleteFunc(matches func(*Request) bool) {
	for rank := range q.ranks {
		q.ranks[rank] = slices.DeleteFunc(q.ranks[rank], func(entry isolatedRequest) bool {
			return entry.isStale() || (!entry.isHedge && matches(entry.request))
		})
		heap.Init(&q.ranks[rank])
	}
}

// takeAll empties the queue, and returns the requests that are in no batch.
func (q *isolationQueue) takeAll() (requests []*Request) {
	for rank := q.findFirstRank(); rank < rankCount; rank = q.findFirstRank() {
		if entry := q.ranks[rank][0]; !entry.isHedge {
			requests = append(requests, entry.request)
		}
		q.ranks[rank].removeFirst()
	}
	return requests
}

// isolationHeap is a heap.Interface ordered by orderKey.
type isolationHeap []isolatedRequest

// dropStale removes stale entries from the front, and reports whether an entry remains.
func (h *isolationHeap) dropStale() bool {
	for len(*h) > 0 && (*h)[0].isStale() {
		heap.Pop(h)
	}
	return len(*h) > 0
}

// removeFirst removes an entry that is not stale.
func (h *isolationHeap) removeFirst() {
	(*h)[0].request.hasQueuedHedge = false
	heap.Pop(h)
}

func (h *isolationHeap) fillBatch(now time.Duration, builder *BatchBuilder) {
	stage := builder.worker.pool.stage
	for h.dropStale() {
		entry := (*h)[0]
		splits := entry.request.LostAttempts + int(entry.request.hedgeCount+entry.request.declinedCount)
		builder.LimitCount(max(stage.maxBatch>>(isolationSplitBits*splits), 1))
		if entry.request.needsExclusiveRun() {
			builder.LimitCount(1)
		}
		pool := builder.worker.pool
		if !builder.HasRoomFor(entry.request) || now < pool.computeStartTime(&entry) || pool.excludesMachine(now, &entry, builder.worker) ||
			entry.isDeferred && builder.count > 0 && builder.PredictWith(entry.request) > stage.computeMaxRunTime() {
			return
		}
		h.removeFirst()
		builder.Add(entry.request)
		if !entry.isHedge {
			stage.recordDequeue(entry.request)
		}
	}
}

func (h isolationHeap) Len() int           { return len(h) }
func (h isolationHeap) Less(i, j int) bool { return h[i].orderKey < h[j].orderKey }
func (h isolationHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *isolationHeap) Push(value any)    { *h = append(*h, value.(isolatedRequest)) }

func (h *isolationHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = isolatedRequest{}, (*h)[:last]
	return nil
}

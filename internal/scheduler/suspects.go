package scheduler

const (
	// suspectSplitBits divides the batch size by 4 with each lost attempt.
	suspectSplitBits = 2
	// suspectWorkerDivisor limits batches of suspects to a quarter of a pool.
	suspectWorkerDivisor = 4
)

// suspectQueue holds, in deadline order, the requests that were running when a
// worker crashed or timed out. One of them may be the cause, so they run in
// ever smaller batches, on a limited share of the workers.
type suspectQueue struct {
	requests       requestHeap
	runningBatches int
}

func (q *suspectQueue) push(request *Request) { q.requests.push(request.Deadline, request) }

// fillBatch reports whether it added requests to the empty builder.
func (q *suspectQueue) fillBatch(builder *batchBuilder) bool {
	if len(q.requests) == 0 || q.runningBatches >= max(len(builder.worker.pool.workers)/suspectWorkerDivisor, 1) {
		return false
	}
	maxBatch := builder.maxCount
	for len(q.requests) > 0 {
		request := q.requests[0].request
		builder.maxCount = min(builder.maxCount, max(maxBatch>>(suspectSplitBits*request.LostAttempts), 1))
		if !builder.hasRoomFor(request) {
			break
		}
		builder.add(q.requests.pop().request)
	}
	q.runningBatches++
	return true
}

package scheduler

import "time"

// deadlinePolicy serves each stage in deadline order.
type deadlinePolicy struct{ scheduler *Scheduler }

func newDeadlinePolicy(s *Scheduler, _ policyParameters) *deadlinePolicy { return &deadlinePolicy{s} }

func (p *deadlinePolicy) selectPool(int) int                     { return 0 }
func (p *deadlinePolicy) observeOutcome(time.Duration, *Request) {}

func (p *deadlinePolicy) newQueue(pool *pool) queue {
	return &deadlineQueue{stagesLeft: len(p.scheduler.stages) - pool.stage.index}
}

type deadlineQueue struct {
	stagesLeft int
	requests   requestHeap
}

func (q *deadlineQueue) length() int { return len(q.requests) }

func (q *deadlineQueue) sumLateWork(now time.Duration) time.Duration {
	return q.requests.sumCostBefore(now)
}

func (q *deadlineQueue) push(now time.Duration, request *Request) {
	request.stageDeadline = now + (request.Deadline-now)/time.Duration(q.stagesLeft+1)
	q.requests.push(request.stageDeadline, request)
}

func (q *deadlineQueue) fillBatch(_ time.Duration, builder *batchBuilder) time.Duration {
	limit := max(q.requests[0].key-builder.resultBase, 2*builder.setup)
	for len(q.requests) > 0 {
		request := q.requests[0].request
		if !builder.hasRoomFor(request) || (len(builder.requests) > 0 && builder.predictWith(request) > limit) {
			break
		}
		builder.add(q.requests.pop().request)
	}
	return Never
}

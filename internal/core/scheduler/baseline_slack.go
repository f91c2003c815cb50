package scheduler

import "time"

// slackPolicy is the baseline that follows GrandSLAm: each stage gets a share
// of the remaining time in proportion to its batch time, the request with the
// least slack goes first, and its batch is the largest that fits its budget.
// It adds a queue that a stage's workers share, and a minimum batch time.
//
// The defaults of the parameters are the best found on the reference workload;
// see journal/baselines.md.
type slackPolicy struct {
	scheduler *Scheduler
	// marginShare is the share of a request's deadline that no stage may plan for.
	marginShare float64
	// minRunFactor is the time that a batch may always take, as a multiple of its setup.
	minRunFactor float64
	// referenceBatch is the batch size at which the stages' times are compared.
	referenceBatch float64
	// reportInterval, if positive, replaces the shared queue by one per worker; see routedQueue.
	reportInterval time.Duration
}

func newSlackPolicy(s *Scheduler, parameters policyParameters) *slackPolicy {
	return &slackPolicy{
		scheduler:      s,
		marginShare:    min(parameters.take("margin", 0.14), 1),
		minRunFactor:   min(parameters.take("floor", 1.6), 1e3),
		referenceBatch: min(parameters.take("reference", 8), 1e3),
		reportInterval: scaleDuration(time.Millisecond, min(parameters.take("routed_ms", 0), 1e6)),
	}
}

func (p *slackPolicy) selectPool(int) int                     { return 0 }
func (p *slackPolicy) observeOutcome(time.Duration, *Request) {}

func (p *slackPolicy) newQueue(pool *pool) queue {
	if p.reportInterval > 0 {
		return &routedQueue{policy: p, pool: pool, reportedAt: -Never}
	}
	return &slackQueue{policy: p}
}

// assignBudget sets the request's stageDeadline. Time that earlier stages left
// unused is divided again.
func (p *slackPolicy) assignBudget(now time.Duration, request *Request) {
	s := p.scheduler
	remaining := request.Deadline - now - s.outcomeDelay.value() - scaleDuration(request.Deadline-request.addedAt, p.marginShare)
	for _, later := range s.stages[request.stage+1:] {
		remaining -= later.entryDelay.value() + later.dispatchLatency.value()
	}
	var total float64
	for _, stage := range s.stages[request.stage:] {
		total += p.estimateBatchTime(stage)
	}
	request.stageDeadline = now + scaleDuration(remaining, p.estimateBatchTime(s.stages[request.stage])/total)
}

func (p *slackPolicy) estimateBatchTime(stage *stage) float64 {
	return float64(stage.profile().SetupCost()+batchOverhead) + min(p.referenceBatch, float64(stage.maxBatch))*float64(stage.meanItemCost.value())
}

// slackQueue is ordered by the end of the stage budget.
type slackQueue struct {
	policy   *slackPolicy
	requests requestHeap
}

func (q *slackQueue) length() int { return len(q.requests) }

func (q *slackQueue) sumLateWork(now time.Duration) time.Duration {
	return q.requests.sumCostBefore(now)
}

func (q *slackQueue) push(now time.Duration, request *Request) {
	q.policy.assignBudget(now, request)
	q.requests.push(request.stageDeadline, request)
}

func (q *slackQueue) fillBatch(_ time.Duration, builder *batchBuilder) time.Duration {
	limit := max(q.requests[0].key-builder.resultBase, scaleDuration(builder.setup+batchOverhead, q.policy.minRunFactor))
	for len(q.requests) > 0 {
		request := q.requests[0].request
		if !builder.hasRoomFor(request) || (len(builder.requests) > 0 && builder.predictWith(request) > limit) {
			break
		}
		builder.add(q.requests.pop().request)
	}
	return Never
}

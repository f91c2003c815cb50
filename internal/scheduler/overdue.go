package scheduler

import "time"

// A worker that is paused, cut off or stuck keeps its connection for seconds,
// so the only early sign is a batch without a result. Such a worker gets no
// further batch, and its running batch escalates in three steps.
type escalation uint8

const (
	escalationNone escalation = iota
	// escalationRevoked: the batch is overdue and its prefetched successor was taken back.
	escalationRevoked
	// escalationHedged: the batch's requests were offered to other workers.
	escalationHedged
	// escalationAbandoned: the batch timeout has passed and a result would be dropped.
	escalationAbandoned
)

const (
	// A batch is overdue this many standard deviations, plus a multiple of the
	// dispatch latency and minOverdueDelay, after its expected result.
	overdueDeviations    = 4
	overdueLatencyFactor = 3
	minOverdueDelay      = 5 * time.Millisecond
	// maxHedgeDelay bounds the wait of an overdue batch whose requests have slack.
	maxHedgeDelay = 250 * time.Millisecond
	// maxLiveAttempts bounds the workers that one request can occupy while it runs alone.
	maxLiveAttempts = 3
	// timeoutGrace lets a worker's own timeout come first.
	timeoutGrace = 500 * time.Millisecond

	// A completed batch earns hedgeCreditPerBatch hedges, up to hedgeCreditPerWorker
	// for each worker, so a slowdown of a whole stage cannot double its load.
	hedgeCreditPerBatch  = 0.05
	hedgeCreditPerWorker = 0.25
	minHedgeCredit       = 2
)

// nextEscalationAt returns the time of the next step for a worker's running batch.
func nextEscalationAt(batch *Batch) time.Duration {
	stage := batch.Worker.pool.stage
	abandonAt := batch.expectedAt - batch.Predicted + stage.timeout + timeoutGrace
	switch batch.escalation {
	case escalationNone:
		delay := overdueDeviations*batch.deviation + overdueLatencyFactor*stage.dispatchLatency.value() + minOverdueDelay
		return min(batch.expectedAt+delay, abandonAt)
	case escalationRevoked:
		return min(batch.hedgeAt, abandonAt)
	case escalationHedged:
		return abandonAt
	default:
		return Never
	}
}

// escalate takes the next step for the running batch of worker.
func (s *Scheduler) escalate(now time.Duration, worker *Worker) {
	batch, pool := worker.batches[0], worker.pool
	switch batch.escalation {
	case escalationNone:
		batch.escalation, batch.hedgeAt = escalationRevoked, planHedge(batch)
		for _, prefetched := range worker.batches[1:] {
			s.revokeBatch(now, prefetched)
		}
	case escalationRevoked:
		switch {
		case pool.stage.isAtMostOnce() || batch.hedgeAt > now:
			batch.escalation = escalationHedged
		case pool.takeHedgeCredit():
			batch.escalation = escalationHedged
			hedgeBatch(batch)
		default:
			batch.hedgeAt = now + max(batch.Predicted, now-batch.expectedAt)
		}
	default:
		batch.escalation = escalationAbandoned
		s.abandonBatches(now, worker)
	}
}

// planHedge returns when to hedge an overdue batch. A stall usually ends before
// a second run could, so the batch gets as long again as that run would take,
// and longer while every request is inside its stage budget.
func planHedge(batch *Batch) time.Duration {
	if !batch.Worker.profile.IsWarm() {
		return batch.expectedAt + max(maxHedgeDelay, batch.Worker.pool.stage.timeout/4)
	}
	budgetEnd := batch.expectedAt + maxHedgeDelay
	for i := range batch.Items {
		if item := &batch.Items[i]; item.isCurrent() {
			budgetEnd = min(budgetEnd, item.Request.stageDeadline)
		}
	}
	return max(budgetEnd, batch.expectedAt+batch.Predicted)
}

// revokeBatch takes a prefetched batch back. A silent worker never confirms, so
// the requests are requeued at once unless a second run is forbidden.
func (s *Scheduler) revokeBatch(now time.Duration, batch *Batch) {
	s.pending.Revocations = append(s.pending.Revocations, batch)
	if !batch.Worker.pool.stage.isAtMostOnce() {
		s.withdrawAttempts(batch, func(request *Request) { s.requeueUnlessLive(now, request) })
	}
}

func hedgeBatch(batch *Batch) {
	pool := batch.Worker.pool
	for i := range batch.Items {
		item := &batch.Items[i]
		if !batch.isReleased && item.isCurrent() && (len(batch.Items) > 1 || item.Request.liveAttempts < maxLiveAttempts) {
			item.Request.hedgeCount++
			pool.suspects.push(item.Request, true)
		}
	}
	pool.requestDispatch()
}

func (p *pool) takeHedgeCredit() bool {
	if p.hedgeDebt+1 > max(hedgeCreditPerWorker*float64(len(p.workers)), minHedgeCredit) {
		return false
	}
	p.hedgeDebt++
	return true
}

func (p *pool) earnHedgeCredit() { p.hedgeDebt = max(p.hedgeDebt-hedgeCreditPerBatch, 0) }

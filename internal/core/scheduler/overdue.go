package scheduler

import (
	"slices"
	"time"
)

// A worker that is paused, cut off or stuck keeps its connection for seconds,
// so the only early sign is a batch without a result. Such a worker gets no
// further batch, and its running batch escalates in three steps.
type escalation uint8

const (
	escalationNone escalation = iota
	// escalationRevoked: the batch is overdue and the batches behind it are revoked.
	escalationRevoked
	// escalationHedged: the batch's requests were offered to other workers.
	escalationHedged
	// escalationAbandoned: the batch timeout has passed and a result would be dropped.
	escalationAbandoned
)

const (
	// A batch is overdue this many standard deviations of its run time and of the
	// dispatch latency, plus minOverdueDelay, after its expected result.
	overdueDeviations = 4
	minOverdueDelay   = 5 * time.Millisecond
	// maxLastWorkerHedge is the longest batch that is hedged on a stage's last
	// usable worker. A longer one may be a large document that would block it too.
	maxLastWorkerHedge = 250 * time.Millisecond
	// maxStallAllowance bounds the time that the caller gets to catch up after a stall.
	maxStallAllowance = 50 * time.Millisecond
	// A batch that is overdue by minSilentDelay and by silentRunTimes of its predicted
	// time makes its worker unusable, also if no hedge credit is left.
	minSilentDelay, silentRunTimes = 500 * time.Millisecond, 10
	// A worker that a document has hung answers or exits within timeoutGrace of the batch's timeout.
	timeoutGrace = 1500 * time.Millisecond

	// A completed batch earns hedgeCreditPerBatch hedges, up to hedgeCreditPerWorker
	// for each worker, so a slowdown of a whole stage cannot double its load.
	hedgeCreditPerBatch  = 0.05
	hedgeCreditPerWorker = 0.25
	minHedgeCredit       = 2
)

// nextEscalationAt returns the time of the next step for a worker's running batch.
func nextEscalationAt(batch *Batch) time.Duration {
	if batch.isHeld {
		return Never
	}
	stage := batch.Worker.pool.stage
	abandonAt := batch.computeAbandonTime()
	switch batch.escalation {
	case escalationNone:
		delay := overdueDeviations*(batch.deviation+stage.dispatchLatency.deviation()) + minOverdueDelay
		return max(min(batch.expectedAt+delay, abandonAt), batch.graceDeadline)
	case escalationRevoked:
		return max(min(batch.hedgeAt, abandonAt), batch.graceDeadline)
	case escalationHedged:
		return min(batch.hedgeAt, abandonAt)
	default:
		return Never
	}
}

func (b *Batch) computeAbandonTime() time.Duration {
	return b.expectedAt - b.Predicted + b.timeout + timeoutGrace
}

// allowForStall postpones the escalation of every running batch if Schedule comes
// late. The caller has stalled, so results may wait unread, and hedging them all
// would add to the backlog. Each batch is excused once, so that a caller that is
// always late still finds a silent worker.
func (s *Stage) allowForStall(now time.Duration) {
	stallTime := now - s.timers.earliest()
	if stallTime <= minOverdueDelay {
		return
	}
	for _, worker := range slices.Clone(s.timers) {
		if len(worker.batches) > 0 && worker.batches[0].graceDeadline == 0 {
			worker.batches[0].graceDeadline = now + min(stallTime, maxStallAllowance)
			s.updateWorker(now, worker)
		}
	}
}

// escalate takes the next step for the running batch of worker.
func (s *Stage) escalate(now time.Duration, worker *Worker) {
	batch, pool := worker.batches[0], worker.pool
	switch batch.escalation {
	case escalationNone:
		batch.escalation, batch.hedgeAt = escalationRevoked, planHedge(batch)
		batch.overdueAt, s.pending.Overdue = now, append(s.pending.Overdue, worker)
		if batch.kind != batchRegular {
			pool.recordLoss(now, worker) // its stream is already suspect
		}
		for _, prefetched := range worker.batches[1:] {
			if !prefetched.isRevoked {
				prefetched.isRevoked = true
				s.pending.Revocations = append(s.pending.Revocations, prefetched)
			}
		}
	case escalationRevoked:
		pool.recordLoss(now, worker)
		switch {
		case pool.stage.isAtMostOnce() || batch.hedgeAt > now || couldBlockLastWorker(batch):
			batch.escalation, batch.hedgeAt = escalationHedged, Never
		case batch.kind != batchRegular || (worker.IsCanary() && s.canary.hasStableWorkers) || pool.takeHedgeCredit() ||
			batch.isLongOverdue(now) && pool.hasUnusedWorker():
			// The other kinds are charged to their stream, a canary's selection bounds its hedges, and the last case delays no request.
			batch.escalation = escalationHedged
			hedgeBatch(now, batch)
			s.requeuePrefetched(now, worker)
		default:
			batch.hedgeAt = now + max(batch.Predicted, now-batch.expectedAt)
			batch.isSilent = batch.isLongOverdue(now)
		}
	default:
		if now < batch.computeAbandonTime() {
			renewHedges(now, batch)
			return
		}
		batch.escalation = escalationAbandoned
		s.abandonBatches(now, worker)
	}
}

// awaitsHedge reports whether only the lack of credit and of an unused worker keeps the batch from being hedged.
func (b *Batch) awaitsHedge() bool { return b.isSilent && b.escalation == escalationRevoked }

func (p *Pool) hasUnusedWorker() bool {
	return len(p.idle)+len(p.distant)+len(p.stragglers) > 0 && !p.hasQueued()
}

func (b *Batch) isLongOverdue(now time.Duration) bool {
	return now-b.expectedAt >= max(minSilentDelay, silentRunTimes*b.Predicted)
}

// couldBlockLastWorker takes a batch without a cost profile to be of any length.
func couldBlockLastWorker(batch *Batch) bool {
	worker := batch.Worker
	return worker.pool.stage.usableWorkers <= 2 && (batch.Predicted > maxLastWorkerHedge || !worker.profile.IsWarm())
}

// planHedge returns when to hedge an overdue batch. A stall usually ends before
// a second run could, so the batch gets as long again as that run would take,
// or half of what is left of its requests' stage budgets.
func planHedge(batch *Batch) time.Duration {
	stage := batch.Worker.pool.stage
	delay := stage.computeMaxRunTime()
	// A canary that hangs from its first batch never has a profile, so it is held to that of the stage.
	if !batch.Worker.profile.IsWarm() && (!batch.Worker.IsCanary() || !stage.profile().IsWarm()) {
		return batch.expectedAt + delay
	}
	for i := range batch.Items {
		switch item := &batch.Items[i]; {
		case !item.isCurrent():
		case item.Request.isUnmeasured: // its stage budget is a guess too
			delay = min(delay, (item.Request.Deadline-batch.expectedAt)/2)
		default:
			delay = min(delay, (item.Request.stageDeadline-batch.expectedAt)/2)
		}
	}
	return batch.expectedAt + max(delay, batch.Predicted)
}

// requeuePrefetched stops waiting for a silent worker to confirm its revocations.
func (s *Stage) requeuePrefetched(now time.Duration, worker *Worker) {
	for _, batch := range worker.batches[1:] {
		s.withdrawAttempts(batch, func(request *Request) { s.requeueUnlessLive(now, request) })
	}
}

func (p *Pool) takeHedgeCredit() bool {
	if p.hedgeDebt+1 > max(hedgeCreditPerWorker*float64(len(p.workers)), minHedgeCredit) {
		return false
	}
	p.hedgeDebt++
	return true
}

func (p *Pool) earnHedgeCredit() { p.hedgeDebt = max(p.hedgeDebt-hedgeCreditPerBatch, 0) }

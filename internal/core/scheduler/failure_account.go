package scheduler

import (
	"math"
	"slices"
	"time"
)

const (
	// limitedWorkerDivisor limits the isolated batches of a pool to a quarter of its workers, and likewise the quarantined ones.
	limitedWorkerDivisor = 4

	// A document that fails its batch quarantines the next requests of its stream:
	// quarantineBatches full batches of them, within minQuarantineTime.
	quarantineBatches = 2
	// Documents that lose workers do so for twice as long as they have been recurring, within these limits.
	minQuarantineTime, maxQuarantineTime = time.Second, 30 * time.Second

	// toleratedLosses is the number of lost workers that can be charged to a stream by coincidence.
	toleratedLosses = 2
	// maxBlockedStreams bounds the list in a Summary. The requests of further streams count as an ordinary backlog.
	maxBlockedStreams = 16
)

// failureAccount holds what the failures of one stream cost a pool: its retries, its hedges and
// the workers that its documents have hung or crashed. It exists only while there are any.
type failureAccount struct {
	pool      *Pool
	stream    int
	isolation isolationQueue
	// quarantine holds the stream's new requests while they must not share a batch with other streams.
	quarantine Queue
	release    deferredRelease
	// runningBatches leaves out the batches whose worker is lost.
	runningBatches [batchKindCount]int

	// A document has failed its batch, so the next failingRequests are quarantined, until failingUntil.
	failingRequests int
	failingUntil    time.Duration

	// isRestricted means that the stream has lost a worker. It is then quarantined, and its
	// running batches and lost workers together are limited to workerLimit.
	isRestricted bool
	workerLimit  int
	// failedAttempts counts the attempts that its requests have lost alone during the restriction.
	failedAttempts int
	// hadEvidence means that hasEvidence has held at a review during the restriction.
	hadEvidence bool
	// isConfirmed means that the present losses are no coincidence. Such losses have
	// been recurring since confirmedAt, which restricts the stream until confirmedUntil.
	isConfirmed                 bool
	confirmedAt, confirmedUntil time.Duration
}

// getAccount returns the account of stream, creating it if needed.
func (p *Pool) getAccount(stream int) *failureAccount {
	account := p.accountOfStream[stream]
	if account == nil {
		account = &failureAccount{pool: p, stream: stream, quarantine: p.stage.policy.NewQueue(p), confirmedUntil: -Never}
		p.accountOfStream[stream] = account
		p.accounts = append(p.accounts, account)
	}
	return account
}

func (a *failureAccount) isFailing(now time.Duration) bool {
	return a.failingRequests > 0 && now < a.failingUntil
}

func (a *failureAccount) recordFailedBatch(now time.Duration) {
	a.failingRequests = quarantineBatches * a.pool.stage.maxBatch
	a.failingUntil = now + minQuarantineTime
}

// restrictStream also quarantines the requests that are already queued.
func (a *failureAccount) restrictStream() {
	if !a.isRestricted {
		a.isRestricted, a.isConfirmed, a.hadEvidence, a.failedAttempts = true, false, false, 0
		a.workerLimit = a.computeWorkerLimit()
		a.moveRequests(a.pool.queue, a.quarantine)
	}
}

func (a *failureAccount) moveRequests(source, target Queue) {
	source.DeleteFunc(func(request *Request) bool {
		if request.Stream == a.stream {
			target.Push(request.enqueuedAt, request)
		}
		return request.Stream == a.stream
	})
	a.pool.requestDispatch()
}

// recordFailedAttempt takes an attempt that counts against Stage.max_attempts.
func (a *failureAccount) recordFailedAttempt(now time.Duration, isLast bool) {
	a.failedAttempts++
	if a.isRestricted && (isLast || a.failedAttempts > toleratedLosses+a.pool.countWorkerFaults()) {
		a.confirmRestriction(now, now)
	}
}

// confirmRestriction records that the stream's documents have been losing workers since startedAt, or longer.
func (a *failureAccount) confirmRestriction(now, startedAt time.Duration) {
	if now-a.confirmedUntil > maxQuarantineTime {
		a.confirmedAt = startedAt
	}
	a.confirmedUntil = now + min(max(2*(now-a.confirmedAt), minQuarantineTime), maxQuarantineTime)
	a.restrictStream()
	a.isConfirmed = true
}

// computeWorkerLimit gives the stream its share of the pool by demand, or its part of a quarter of the pool if that
// is more, as far as the other streams can spare it. It always gets the share of its reservation, and one worker.
func (a *failureAccount) computeWorkerLimit() int {
	pool := a.pool
	var own, ownReserved, others, restrictedCount float64
	for stream := range max(len(pool.stage.routes), len(pool.stage.streamWork.sums)) {
		if demand, reserved := pool.stage.estimateStreamDemand(stream); stream == a.stream {
			own, ownReserved = max(demand, reserved), reserved
		} else if pool.stage.SelectPool(stream) == pool.index {
			others += max(demand, reserved)
		}
	}
	for _, account := range pool.accounts {
		if account.isRestricted {
			restrictedCount++
		}
	}
	poolSize := float64(pool.countNominalWorkers())
	if others == 0 {
		return max(int(poolSize), 1)
	}
	share := max(poolSize*own/(own+others), poolSize/limitedWorkerDivisor/restrictedCount)
	spare := poolSize - others - queueingAllowance*math.Sqrt(others)
	return int(max(min(share, spare)/float64(a.countSlotsAtRisk()), poolSize*ownReserved/(own+others), 1))
}

// getAccountedKind gives deferred requests a quarter of the workers of their own, so that they delay no retry of a lost one.
func getAccountedKind(kind batchKind, isDeferredRetry bool) batchKind {
	if kind == batchIsolated && isDeferredRetry {
		return batchDeferred
	}
	return kind
}

// canStartBatch reports whether the stream may take another worker for a batch of kind.
func (a *failureAccount) canStartBatch(now time.Duration, kind batchKind) bool {
	pool := a.pool
	quarter := max(len(pool.workers)/limitedWorkerDivisor, 1)
	var unrestrictedBatches, restrictedWorkers int
	for _, account := range pool.accounts {
		if account.isRestricted {
			restrictedWorkers += account.countRunningBatches() + pool.countLosses(account)
		} else {
			unrestrictedBatches += account.runningBatches[kind]
		}
	}
	if !a.isRestricted {
		return unrestrictedBatches < quarter || (kind == batchQuarantined && pool.queue.Len() == 0)
	}
	runningCount, lostCount := a.countRunningBatches(), pool.countLosses(a)
	isPoolExhausted := restrictedWorkers >= pool.computeRestrictedLimit()
	switch {
	case runningCount == 0 && !a.isConfirmed && lostCount-pool.countRunningHedges(a) <= toleratedLosses+pool.countWorkerFaults() && !isPoolExhausted &&
		!a.couldStopPool():
		return true // only a further batch can show that the losses were a coincidence
	case runningCount == 0 && a.isTrialDue(now, kind):
		return true
	case kind != batchQuarantined && a.runningBatches[kind] >= quarter, a.workerLimit == 1 && isPoolExhausted:
		return false
	}
	return runningCount+lostCount < a.workerLimit
}

// couldStopPool reports whether a stream with the least share would take the last available worker, while
// its documents have paused two others or are overdue at two that answer. The hedges of one slow document do not count.
func (a *failureAccount) couldStopPool() bool {
	if availableCount, _ := a.pool.countAvailableWorkers(); availableCount > 1 || a.workerLimit > 1 {
		return false
	}
	heldCount := a.pool.countMatchingLosses(func(loss *workerLoss) bool { return loss.isPause() && loss.account == a })
	for _, worker := range a.pool.workers {
		if len(worker.batches) > 0 && !worker.isDraining && worker.batches[0].isWorkerResponsive && worker.batches[0].kind != batchIsolated &&
			slices.ContainsFunc(worker.batches[0].Items, func(item Item) bool { return item.isCurrent() && item.Request.Stream == a.stream }) {
			heldCount++
		}
	}
	return heldCount >= toleratedLosses
}

// computeRestrictedLimit bounds the workers of all restricted streams. One worker each would let many streams take the pool.
func (p *Pool) computeRestrictedLimit() int { return max(p.countNominalWorkers()/2, toleratedLosses+1) }

// isTrialDue reports whether a stream that only old exits keep from running may start one batch of kind, since
// those workers may have been removed for good. Each exit beyond the limits doubles the delay, from usualRestartTime.
func (a *failureAccount) isTrialDue(now time.Duration, kind batchKind) bool {
	pool := a.pool
	lostCount := pool.countMatchingLosses(func(loss *workerLoss) bool { return loss.account == a }) // a machine is one exit here
	chargedCount := pool.countMatchingLosses(func(loss *workerLoss) bool { return loss.account != nil })
	isSuspect := kind != batchQuarantined && a.isolation.findFirstRank() >= rankFailedAlone
	if isSuspect && lostCount > toleratedLosses && (len(pool.workers) <= 1 || a.quarantine.Len() > 0) {
		return false // it may crash another worker, so the stream's other requests go first
	}
	excess := max(lostCount-max(a.workerLimit, toleratedLosses+1), chargedCount-pool.computeRestrictedLimit(), 0)
	return !slices.ContainsFunc(pool.losses, func(loss workerLoss) bool {
		isBlocking := loss.account == a || (lostCount == 0 && loss.account != nil)
		return isBlocking && (now-loss.exitedAt)>>excess < usualRestartTime
	})
}

func (a *failureAccount) countRunningBatches() int {
	return a.runningBatches[batchQuarantined] + a.runningBatches[batchIsolated] + a.runningBatches[batchDeferred]
}

func (a *failureAccount) hasIsolatedRequests() bool { return a.isolation.findFirstRank() < rankCount }

func (a *failureAccount) hasQueuedRequests() bool {
	return a.quarantine.Len() > 0 || a.isolation.findFirstRank() < rankCount
}

// reviewAccounts updates the limits, ends the restrictions whose cause is gone, and deletes the unused accounts.
func (p *Pool) reviewAccounts(now time.Duration) {
	p.accountsReviewedAt = now
	p.reviewLosses(now)
	for _, account := range p.accounts {
		hasRetries := account.runningBatches[batchIsolated] > 0 || account.isolation.findFirstRank() < rankDeferred
		lateWork, _ := account.quarantine.SumLateWork(now)
		account.hadEvidence = account.hadEvidence || account.hasEvidence(now)
		switch {
		case !account.isRestricted:
		// Without evidence, a pause of the workers or their links has caused the backlog, and the restriction would only keep it late.
		case account.hadEvidence && (hasRetries || lateWork > 0) || now < account.confirmedUntil || p.countLosses(account) > 0:
			account.workerLimit = account.computeWorkerLimit()
		default:
			account.isRestricted = false
			account.moveRequests(account.quarantine, p.queue)
		}
	}
	p.accounts = slices.DeleteFunc(p.accounts, func(account *failureAccount) bool {
		isUsed := account.isRestricted || account.hasQueuedRequests() || account.countRunningBatches() > 0 ||
			account.isFailing(now) || account.release.isActive(now) || now-account.confirmedUntil <= maxQuarantineTime
		if !isUsed {
			delete(p.accountOfStream, account.stream)
		}
		return !isUsed
	})
}

// summarizeAccount adds the account's requests to queue. Those of a stream that is restricted with evidence
// delay no other stream, so they are subtracted instead, and the stream is listed if any is late
// or they need half of their time. They all return to the shared queue when the restriction ends.
func (a *failureAccount) summarizeAccount(now time.Duration, queue *queueState, classes *classLoads) {
	late, shed := a.quarantine.SumLateWork(now)
	if !a.isRestricted || !a.hadEvidence || a.workerLimit >= a.pool.countNominalWorkers() || queue.BlockedCount == maxBlockedStreams {
		queue.Isolated += uint32(a.isolation.countRequests())
		queue.LateWork += late
		queue.ShedWork += shed
		return
	}
	var queued TierLoad
	lastDeadline := now
	countRequest := func(request *Request) bool {
		if request.IsBackground {
			return false
		}
		queued.add(1, TierLoad{1, request.cost})
		classes.addRequest(-1, request)
		lastDeadline = max(lastDeadline, request.Deadline)
		return false
	}
	a.quarantine.DeleteFunc(countRequest)
	a.isolation.deleteFunc(countRequest)
	queue.Count, queue.Work = queue.Count-uint32(queued.Count), queue.Work-queued.Work
	serviceTime := a.pool.stage.estimateWork(queued) / time.Duration(max(a.workerLimit-a.pool.countLosses(a), 1))
	if late > 0 || a.quarantine.Len() > 0 && serviceTime > (lastDeadline-now)/2 {
		queue.BlockedStreams[queue.BlockedCount] = uint32(a.stream)
		queue.BlockedCount++
	}
}

func (q *queueState) listBlockedStreams() (streams []int) {
	for _, stream := range q.BlockedStreams[:min(q.BlockedCount, maxBlockedStreams)] {
		streams = append(streams, int(stream))
	}
	return streams
}

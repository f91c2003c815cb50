package scheduler

import (
	"slices"
	"time"
)

// dispatchPool offers a batch to the ready workers of pool, best first.
func (s *Stage) dispatchPool(now time.Duration, pool *Pool) {
	s.predictQueuedAgain(now)
	if now-pool.accountsReviewedAt >= ExchangeInterval {
		pool.reviewAccounts(now)
		if pool.stragglerCount > 0 {
			pool.reviewStragglers(now) // the faster workers may have left, and then no result would lead to a review
		}
	}
	retryAt, awaitsWorker := s.dispatchIsolated(now, pool)
	retryAt = min(retryAt, s.offerBatches(now, pool, &pool.distant, false), s.offerToIdleWorkers(now, pool))
	// An isolated request takes the next idle worker: prefetching would leave none.
	if len(pool.idle) == 0 && !awaitsWorker {
		retryAt = min(retryAt, s.offerBatches(now, pool, &pool.prefetchable, false))
	}
	if len(pool.stragglers) > 0 && !slices.ContainsFunc(pool.idle, func(worker *Worker) bool { return !worker.isSelective(now) }) {
		retryAt = min(retryAt, s.offerBatches(now, pool, &pool.stragglers, false))
	}
	if slices.ContainsFunc(pool.accounts, func(account *failureAccount) bool { return account.isRestricted && account.hasQueuedRequests() }) {
		retryAt = min(retryAt, pool.accountsReviewedAt+ExchangeInterval)
	}
	// A queue may hold a request back until an event that wakes no pool, or another one, such as the result of a draining worker.
	if retryAt == Never && len(pool.idle)+len(pool.distant)+len(pool.stragglers) > 0 && pool.hasQueued() {
		retryAt = now + ExchangeInterval
	}
	pool.wakeAt = retryAt
}

// dispatchIsolated gives isolated requests to idle workers that are healthy. If the
// pool has none, and no new request could prove one healthy, it uses the others after a delay.
func (s *Stage) dispatchIsolated(now time.Duration, pool *Pool) (retryAt time.Duration, awaitsWorker bool) {
	for {
		account, entries := pool.selectIsolated(now)
		if account == nil {
			return Never, false
		}
		worker := pool.findIsolatedWorker(now, &(*entries)[0])
		if worker == nil {
			return Never, true
		}
		if pool.awaitsOtherMachine(now, &(*entries)[0], worker) {
			return now + ExchangeInterval, true
		}
		if !worker.isHealthy {
			if pool.queue.Len() > 0 || slices.ContainsFunc(pool.accounts, func(other *failureAccount) bool { return other.canStartQuarantined(now) }) {
				return Never, false
			}
			if retryAt := (*entries)[0].computeRetryAt(); now < retryAt {
				return retryAt, false
			}
		}
		if startAt := pool.computeStartTime(&(*entries)[0]); startAt == Never {
			(*entries)[0].request.hedgeCount--
			entries.removeFirst() // renewHedges queues it again
			continue
		} else if now < startAt {
			return startAt, false
		}
		s.builder.Begin(now, worker)
		isDeferred := (*entries)[0].isDeferred
		entries.fillBatch(now, &s.builder)
		s.sendBatch(now, batchIsolated, account, isDeferred)
	}
}

// selectIsolated returns the stream that may start a batch and has the first isolated request by rank and orderKey, or nil.
func (p *Pool) selectIsolated(now time.Duration) (selected *failureAccount, entries *isolationHeap) {
	selectedRank := rankCount
	for _, account := range p.accounts {
		rank := account.isolation.findFirstRank()
		if rank == rankCount || rank > selectedRank {
			continue
		}
		candidate := &account.isolation.ranks[rank]
		if !slices.ContainsFunc(p.workers, func(worker *Worker) bool { return worker.canRunIsolated(now, &(*candidate)[0], tierUnhealthy) }) {
			continue
		}
		if rank == rankAwaitsRestart && p.awaitsRestart((*candidate)[0].request) || p.awaitsOtherRetry((*candidate)[0].request) {
			continue
		}
		kind := getAccountedKind(batchIsolated, rank >= rankDeferred)
		if (rank < selectedRank || (*candidate)[0].orderKey < (*entries)[0].orderKey) && account.canStartBatch(now, kind) {
			selected, selectedRank, entries = account, rank, candidate
		}
	}
	return selected, entries
}

func (a *failureAccount) canStartQuarantined(now time.Duration) bool {
	return a.quarantine.Len() > 0 && a.canStartBatch(now, batchQuarantined)
}

// offerBatches dispatches to the members of workers until one that is not selective gets no batch. It
// returns the time at which a queue asked to be offered a worker again.
func (s *Stage) offerBatches(now time.Duration, pool *Pool, workers *workerSet, skipsBroken bool) time.Duration {
	builder, skippedRetryAt := &s.builder, Never
	for index := 0; index < len(*workers) && pool.queue.Len()+len(pool.accounts) > 0; {
		if skipsBroken && (*workers)[index].Machine.isBrokenAt(s.index) {
			index++
			continue
		}
		builder.Begin(now, (*workers)[index])
		account, retryAt := pool.fillQuarantinedBatch(now, builder)
		kind := batchQuarantined
		if account == nil && pool.queue.Len() > 0 {
			retryAt, kind = min(retryAt, pool.queue.FillBatch(now, builder)), batchRegular
		}
		switch {
		case builder.count > 0:
			s.recordDequeue(builder.requests...)
			s.sendBatch(now, kind, account, builder.isDeferredRetry)
		case builder.worker.isSelective(now):
			index, skippedRetryAt = index+1, min(skippedRetryAt, retryAt)
		default:
			return min(skippedRetryAt, retryAt)
		}
	}
	return skippedRetryAt
}

// fillQuarantinedBatch offers the builder to the quarantined streams in turn, and returns the one that filled it, or nil.
func (p *Pool) fillQuarantinedBatch(now time.Duration, builder *BatchBuilder) (filled *failureAccount, retryAt time.Duration) {
	retryAt = Never
	if !builder.worker.isHealthy && p.queue.Len() > 0 {
		return nil, retryAt // regular requests are the better test of the worker
	}
	for index, account := range p.accounts {
		if builder.worker.streamPauses.excludes(now, account.stream) || !account.canStartQuarantined(now) {
			continue
		}
		retryAt = min(retryAt, account.quarantine.FillBatch(now, builder))
		if builder.count > 0 {
			p.accounts = append(slices.Delete(p.accounts, index, index+1), account)
			return account, retryAt
		}
	}
	return nil, retryAt
}

// sendBatch turns the content of s.builder into a decision. account is nil for a regular batch.
func (s *Stage) sendBatch(now time.Duration, kind batchKind, account *failureAccount, isDeferredRetry bool) {
	batch := s.createBatch(now, &s.builder)
	batch.kind, batch.account, batch.EndsBackoff = kind, account, batch.Worker.streamPauses.isActive(now)
	batch.IsDeferredRetry, batch.evidence = isDeferredRetry, newAttemptEvidence(batch)
	batch.isWorkerTest = !isDeferredRetry && (kind == batchRegular || (kind == batchQuarantined && now >= account.failingUntil))
	if kind == batchIsolated {
		batch.Worker.pool.recordOverlaps(batch)
		if !account.isRestricted && !isDeferredRetry {
			s.addExtraWork(batch, batch.Predicted)
		}
	}
	if account != nil {
		account.runningBatches[getAccountedKind(kind, isDeferredRetry)]++
	}
	isProbe := batch.Worker.health.isStraggler && !s.builder.isStraggler
	if isProbe && !s.isAtMostOnce() && batch.expectedAt > batch.Items[0].Request.stageDeadline {
		hedgeBatch(now, batch)
	}
	s.updateWorker(now, batch.Worker)
	s.pending.Batches = append(s.pending.Batches, batch)
}

// createBatch appends the content of builder to its worker's batches.
func (s *Stage) createBatch(now time.Duration, builder *BatchBuilder) *Batch {
	worker := builder.worker
	s.documents = s.documents[:0]
	for _, request := range builder.requests {
		s.documents = append(s.documents, request.document)
	}
	prediction := worker.profile.PredictBatch(s.documents, &worker.replica)
	worker.versionFactor = 1
	if primary := s.profile(); worker.profile != primary {
		worker.versionFactor = float64(prediction.Mean) / float64(primary.PredictBatch(s.documents, &worker.replica).Mean)
	}
	s.lastBatchID++
	batch := &Batch{
		ID: s.lastBatchID, Stage: s.index, Worker: worker, Predicted: prediction.Mean, timeout: s.timeout, firstPrediction: prediction,
		Items:       slices.Grow(s.buffers.take(), len(builder.requests)),
		isPredicted: worker.profile.IsWarm(), deviation: prediction.Deviation, sentAt: now, expectedAt: builder.resultBase + prediction.Mean,
	}
	s.addLaterMembers(now, batch, builder.requests)
	for i, request := range builder.requests {
		request.attempts++
		request.liveAttempts++
		request.History.ResultSlack = request.Deadline - batch.expectedAt
		batch.Items = append(batch.Items, Item{
			Request: request, Attempt: int(request.attempts), visit: request.visit, document: s.documents[i],
			Budget: request.stageDeadline - request.enqueuedAt, QueueTime: now - request.enqueuedAt,
		})
	}
	s.addExtraWork(batch, builder.predictPadding())
	if builder.requests[0].IsBackground {
		s.background.totalWork += batch.Predicted
		s.background.lastBatchTime = batch.Predicted
	}
	clear(builder.requests)
	s.runningCount += len(batch.Items)
	worker.batches = append(worker.batches, batch)
	return batch
}

// HoldBatch reports that the caller has not sent batch yet. Until ResumeBatch, it cannot become overdue.
func (s *Stage) HoldBatch(now time.Duration, batch *Batch) {
	batch.isHeld = true
	s.updateWorker(now, batch.Worker)
}

// ResumeBatch reports that the caller sends a held batch, with the stage's present timeout.
func (s *Stage) ResumeBatch(now time.Duration, batch *Batch) {
	batch.isHeld, batch.timeout, batch.expectedAt = false, s.timeout, max(batch.expectedAt, now+batch.Predicted)
	s.updateWorker(now, batch.Worker)
}

// MarkOnlyErrors reports, before CompleteBatch, that no item has succeeded. A short run time then does not lower the predicted costs.
func (b *Batch) MarkOnlyErrors() { b.hasOnlyErrors = true }

// CompleteBatch reports the result of batch, also if it was hedged or given up.
// runTime is the time in the handler, or 0 if the handler did not finish, and
// waitTime the time at the worker before that. For each item that is not
// Superseded, the caller then forwards the request, or calls Retry or MarkInDoubt.
func (s *Stage) CompleteBatch(now time.Duration, batch *Batch, runTime, waitTime time.Duration) {
	worker := batch.Worker
	if runTime > 0 && (batch.kind == batchIsolated || batch.escalation != escalationNone) {
		worker.pool.clearSuspects(batch)
	}
	if runTime > 0 {
		worker.pool.clearPauses(now, batch)
		s.outage.removeDeclinedBefore(batch.sentAt)
		if batch.IsDeferredRetry && !batch.hasOnlyErrors {
			worker.pool.releaseDeferred(now, batch)
		}
		if batch.kind == batchIsolated && batch.evidence.lostAttempts > 0 && !batch.evidence.isServiceLost {
			worker.pool.finishedRetryCount++
		}
	}
	isLive, currentItems := s.releaseBatch(batch), 0
	for i := range batch.Items {
		item := &batch.Items[i]
		if item.Superseded = !isLive || !item.isCurrent(); !item.Superseded {
			item.Request.visit.stage, item.Request.lastWorker = nil, worker // resumeVisit needs visit.sequence
			item.Request.liveAttempts--
			currentItems++
			if item.Request.isUnmeasured && !slices.Contains(s.remeasuredStreams, item.Request.Stream) {
				s.remeasuredStreams = append(s.remeasuredStreams, item.Request.Stream)
			}
		}
	}
	if !worker.detachBatch(batch) {
		return
	}
	if slices.ContainsFunc(batch.Items, func(item Item) bool { return !item.isOmitted }) {
		s.learnFromBatch(now, batch, runTime, waitTime)
	}
	if currentItems > 0 {
		worker.failures.observeResult(batch, currentItems)
		s.resetMachineStreak(worker)
	}
	previousAt := now
	for _, next := range worker.batches {
		next.expectedAt = max(previousAt, next.sentAt+s.medianLatency.value()) + next.Predicted
		previousAt = next.expectedAt
	}
	s.updateWorker(now, worker)
	s.buffers.completed = append(s.buffers.completed, batch)
}

func (s *Stage) learnFromBatch(now time.Duration, batch *Batch, runTime, waitTime time.Duration) {
	worker, ownRunTime := batch.Worker, batch.getFirstRunTime(runTime)
	batch.hasSharedStall = runTime > 0 && s.stalls.observeResult(now, runTime) && batch.escalation != escalationNone
	if len(s.span.later)+len(batch.later) > 0 {
		s.completeLaterMembers(now, batch)
	}
	hasFailedEarly := batch.hasOnlyErrors && runTime < batch.Predicted/10
	if runTime > 0 && worker.failures.isHealthy() && !hasFailedEarly { // a broken worker or handler answers too fast
		s.documents = s.documents[:0]
		for i := range batch.Items {
			s.documents = append(s.documents, batch.Items[i].document)
		}
		if s.isAtMostOnce() {
			s.measureBatch(batch, ownRunTime)
		}
		// The run time of an overdue batch on an impaired machine may include a pause.
		if (batch.escalation == escalationNone || worker.Machine.getLinkDelay() == 0) && worker.testSpeed(now, s.documents, ownRunTime) {
			s.observeRunTime(now, batch, runTime)
		}
		latency := now - batch.sentAt - waitTime - runTime
		worker.transitShare = float64(max(latency, 0)) / float64(max(latency, 0)+runTime)
		if !worker.isDistant() {
			s.observeLatency(now, latency)
			worker.recordLatency(latency)
		}
		s.updateBatchCost()
	}
	worker.health.observeResult(now, batch)
	if now-s.reviewedAt >= reviewInterval {
		s.reviewWorkers(now)
	}
	worker.pool.earnHedgeCredit()
	s.totals.recordBatch(batch, ownRunTime)
}

// observeRunTime takes a batch whose documents are s.documents.
func (s *Stage) observeRunTime(now time.Duration, batch *Batch, runTime time.Duration) {
	worker := batch.Worker
	batch.observeProfile(worker.profile, s.documents, &worker.replica, batch.getFirstRunTime(runTime))
	if batch.isPredicted && !worker.health.isStraggler {
		s.observeOverrun(now, runTime, batch.Predicted)
	}
}

// detachBatch removes batch from the worker's list and reports whether it was there.
func (w *Worker) detachBatch(batch *Batch) bool {
	index := slices.Index(w.batches, batch)
	if index >= 0 {
		w.batches = slices.Delete(w.batches, index, index+1)
	}
	if index == 0 && batch.escalation != escalationNone {
		w.pool.recordAnswer(w)
	}
	return index >= 0
}

// releaseBatch ends the accounting of batch as a live attempt. It reports
// whether this call did so.
func (s *Stage) releaseBatch(batch *Batch) bool {
	if batch.isReleased {
		return false
	}
	batch.isReleased = true
	s.runningCount -= len(batch.Items)
	batch.leaveAccount()
	return true
}

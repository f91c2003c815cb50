package scheduler

import (
	"slices"
	"time"
)

// This file charges lost workers to the streams whose documents hung or crashed them. One loss is no evidence
// against a document, but a second one in a batch of its stream alone is, until the document succeeds.

const (
	// maxRestartTime is how long a worker that has exited counts as lost if none joins.
	usualRestartTime, maxRestartTime = 2 * time.Second, time.Minute
	// maxRecurrenceInterval is the longest time between two losses at an at_most_once stage that are taken to have one cause.
	maxRecurrenceInterval = 10 * time.Second
)

// workerLoss is a worker that has exited, is paused, or whose batch is overdue enough to be hedged.
type workerLoss struct {
	worker *Worker
	// batch is nil if the worker was idle.
	batch *Batch
	// suspects holds the requests of batch that have not succeeded since.
	suspects []visitID
	// account is nil unless the loss is charged to a stream.
	account *failureAccount
	// exitedAt is Never while the worker is connected.
	exitedAt time.Duration
	// deferred is the first request whose result paused the worker, or nil if the loss is no pause.
	deferred *Request
	// A pause is for a request of stream, and ends at pausedUntil.
	stream      int
	pausedUntil time.Duration
}

func (l *workerLoss) isPause() bool { return l.deferred != nil }

// isMachineFault reports whether the worker was paused, cut off or powered off, which no document causes.
func (l *workerLoss) isMachineFault() bool {
	return l.worker.isUnreachable || (l.batch != nil && l.batch.escalation == escalationAbandoned && !l.batch.evidence.hasTimedOut)
}

// MarkUnreachable reports that the worker's link has timed out, so its loss is charged to no stream.
func (w *Worker) MarkUnreachable() { w.isUnreachable = true }

// failedBatch is the last batch of several possible causes that an at_most_once stage has lost.
type failedBatch struct {
	streams  []int
	failedAt time.Duration
}

// recordLoss must precede the retries of the worker's requests. It may be repeated.
func (p *Pool) recordLoss(now time.Duration, worker *Worker) {
	index := slices.IndexFunc(p.losses, func(loss workerLoss) bool { return loss.worker == worker && !loss.isPause() })
	if index < 0 {
		if worker.isDraining && len(worker.batches) == 0 {
			return
		}
		index = len(p.losses)
		p.losses = append(p.losses, workerLoss{worker: worker, exitedAt: Never})
	}
	loss := &p.losses[index]
	if worker.isRemoved {
		loss.exitedAt = now
	}
	if loss.batch == nil && len(worker.batches) > 0 {
		p.attributeLoss(loss, worker.batches[0])
	}
}

// attributeLoss charges the loss of a stream's own batch to it, with the earlier losses of the same requests.
func (p *Pool) attributeLoss(loss *workerLoss, batch *Batch) {
	loss.batch = batch
	loss.suspects = batch.listCurrentVisits()
	account := batch.account
	batch.leaveAccount()
	if account == nil || len(loss.suspects) == 0 {
		return
	}
	for index := range p.losses {
		if slices.ContainsFunc(p.losses[index].suspects, func(visit visitID) bool { return slices.Contains(loss.suspects, visit) }) {
			p.losses[index].account = account
		}
	}
	account.restrictStream()
}

func (b *Batch) listCurrentVisits() (visits []visitID) {
	for index := range b.Items {
		if item := &b.Items[index]; item.isCurrent() {
			visits = append(visits, item.visit)
		}
	}
	return visits
}

// leaveAccount stops counting the batch as a running one of its stream.
func (b *Batch) leaveAccount() {
	if b.account != nil {
		b.account.runningBatches[getAccountedKind(b.kind, b.IsDeferredRetry)]--
		b.account.pool.requestDispatch()
		b.account = nil
	}
}

// clearSuspects takes a batch that its handler has finished, before its visits end.
func (p *Pool) clearSuspects(finished *Batch) {
	visits := finished.listCurrentVisits()
	for index := range p.losses {
		loss := &p.losses[index]
		loss.suspects = slices.DeleteFunc(loss.suspects, func(visit visitID) bool { return slices.Contains(visits, visit) })
		if len(loss.suspects) == 0 && !loss.isPause() {
			loss.account = nil
		}
	}
}

// recordAnswer ends the loss of a worker that has answered after all.
func (p *Pool) recordAnswer(worker *Worker) {
	p.losses = slices.DeleteFunc(p.losses, func(loss workerLoss) bool { return loss.worker == worker && !loss.isPause() })
}

// ReplaceExitedWorker reports that a machine of a pool has connected, also if it joins another shard. It
// replaces the last one that has exited, first among those that are charged to a stream.
func (s *Stage) ReplaceExitedWorker(options WorkerOptions) {
	pool := s.selectWorkerPool(options)
	for _, isCharged := range []bool{true, false} {
		for index, loss := range slices.Backward(pool.losses) {
			if loss.exitedAt != Never && (loss.account != nil) == isCharged {
				pool.losses = slices.Delete(pool.losses, index, index+1)
				pool.losses = slices.DeleteFunc(pool.losses, func(other workerLoss) bool { return loss.hasSameExit(&other) })
				return
			}
		}
	}
}

func (p *Pool) reviewLosses(now time.Duration) {
	p.losses = slices.DeleteFunc(p.losses, func(loss workerLoss) bool {
		return now-loss.exitedAt >= maxRestartTime || (loss.isPause() && now >= loss.pausedUntil)
	})
	for index := range p.losses {
		loss := &p.losses[index]
		if loss.isMachineFault() {
			loss.suspects, loss.account = nil, nil
		}
		if loss.batch != nil && !loss.batch.isReleased && loss.batch.isLongOverdue(now) {
			p.attributeRecurrence(now, loss.batch)
		}
	}
}

// attributeRecurrence is for at_most_once stages, where no retry can test a document. If batch is the second in a row
// to fail, it quarantines the smallest stream that was in both, as the least likely to be there by chance.
func (p *Pool) attributeRecurrence(now time.Duration, batch *Batch) {
	previous := p.lastFailure
	if !p.stage.isAtMostOnce() || batch.kind != batchRegular || batch.sentAt <= previous.failedAt {
		return
	}
	p.lastFailure = failedBatch{}
	for _, failed := range p.listFailedBatches(batch) {
		p.lastFailure.failedAt = max(p.lastFailure.failedAt, min(now, failed.expectedAt))
		for index := range failed.Items {
			p.lastFailure.streams = append(p.lastFailure.streams, failed.Items[index].Request.Stream)
		}
	}
	smallestStream, smallestDemand := -1, 0.0
	for _, stream := range p.lastFailure.streams {
		demand, _ := p.stage.estimateStreamDemand(stream)
		if slices.Contains(previous.streams, stream) && (smallestStream < 0 || demand < smallestDemand) {
			smallestStream, smallestDemand = stream, demand
		}
	}
	if smallestStream >= 0 && batch.sentAt-previous.failedAt <= maxRecurrenceInterval {
		p.getAccount(smallestStream).confirmRestriction(now, previous.failedAt)
	}
}

// countLosses takes the exit of a machine as one loss, and as all of its slots once the stream is known to be the cause.
func (p *Pool) countLosses(account *failureAccount) int {
	matches := func(loss *workerLoss) bool { return loss.account == account }
	if account.isConfirmed {
		return p.sumLosses(matches, (*workerLoss).countSlots)
	}
	return p.countMatchingLosses(matches)
}

// hasEvidence is false while slow links can explain all losses of the stream: their workers do not answer, or are only briefly overdue.
func (a *failureAccount) hasEvidence(now time.Duration) bool {
	return a.isConfirmed || a.failedAttempts > 0 || slices.ContainsFunc(a.pool.losses, func(loss workerLoss) bool {
		return loss.account == a && (loss.batch == nil || loss.exitedAt != Never || loss.batch.isWorkerResponsive && now-loss.batch.overdueAt >= minSilentDelay)
	})
}

// countRunningHedges returns how many losses of account only repeat a request that the worker of an earlier one still runs.
func (p *Pool) countRunningHedges(account *failureAccount) int {
	var running []visitID
	return p.countMatchingLosses(func(loss *workerLoss) bool {
		if loss.account != account || loss.exitedAt != Never {
			return false
		}
		isHedge := slices.ContainsFunc(loss.suspects, func(visit visitID) bool { return slices.Contains(running, visit) })
		running = append(running, loss.suspects...)
		return isHedge
	})
}

// countWorkerFaults returns the number of losses that no document has caused.
func (p *Pool) countWorkerFaults() int {
	return p.countMatchingLosses(func(loss *workerLoss) bool { return !loss.isPause() }) -
		p.countMatchingLosses(func(loss *workerLoss) bool { return len(loss.suspects) > 0 && !loss.isPause() })
}

// countNominalWorkers includes the workers that are expected to restart.
func (p *Pool) countNominalWorkers() int {
	return len(p.workers) + p.sumLosses(func(loss *workerLoss) bool { return loss.exitedAt != Never && loss.account != nil }, (*workerLoss).countSlots)
}

func (p *Pool) countMatchingLosses(matches func(*workerLoss) bool) int {
	return p.sumLosses(matches, func(*workerLoss) int { return 1 })
}

package scheduler

import (
	"slices"
	"time"
)

// This file decides which requests of an overdue batch get a second attempt beside the running one.

const (
	// hedgePingTimeout is how long a hedge waits for the overdue worker's answer, if that decides whether it runs.
	hedgePingTimeout = 50 * time.Millisecond
	// hedgeRenewalInterval spaces the replacements of hedges that were withheld or have ended without a result.
	hedgeRenewalInterval = 100 * time.Millisecond
	// Hedges that end without using an attempt double that interval, up to maxHedgeBackoffShift times.
	maxHedgeBackoffShift = 6
	// maxLiveAttempts bounds the workers that one request can occupy while it runs alone.
	maxLiveAttempts = 3
	// A document is large above largeSizeFactor times the mean size.
	largeSizeFactor = 8
)

func (s *Stage) classifySize(request *Request) {
	size := float64(max(request.SizeBytes, int64(request.Bytes)))
	request.isLarge = size*float64(s.totals.Requests) > largeSizeFactor*s.sizeSum
	s.sizeSum += size
}

func hedgeBatch(now time.Duration, batch *Batch) {
	queueHedges(now, batch, func(request *Request) bool { return len(batch.Items) > 1 || request.liveAttempts < maxLiveAttempts })
}

// renewHedges covers the requests that have no attempt but batch, which may never return. After a
// failure, it leaves one of Stage.max_attempts for that attempt.
func renewHedges(now time.Duration, batch *Batch) {
	maxAttempts := batch.Worker.pool.stage.maxAttempts
	queueHedges(now, batch, func(request *Request) bool {
		return request.liveAttempts == 1 && (request.FailedAttempts == 0 || request.FailedAttempts+1 < maxAttempts)
	})
}

func queueHedges(now time.Duration, batch *Batch, matches func(*Request) bool) {
	stage := batch.Worker.pool.stage
	batch.hedgeAt = now + hedgeRenewalInterval
	if batch.IsExclusive() {
		return // it may only be waiting for the other slots, and its hedge would stop a second machine
	}
	for i := range batch.Items {
		item, request := &batch.Items[i], batch.Items[i].Request
		if batch.isReleased || !item.isCurrent() || request.hasQueuedHedge || now < request.nextHedgeAt || !stage.canRetry(request) || !matches(request) {
			continue
		}
		request.hedgedBatch, request.hasQueuedHedge = batch, true
		request.hedgeCount++
		target := stage.assignPool(now, request)
		target.isolate(now, request, true)
		target.requestDispatch()
	}
}

// MarkResponsive reports that the worker has answered a ping.
func (w *Worker) MarkResponsive() {
	if len(w.batches) > 0 && w.batches[0].escalation != escalationNone {
		w.batches[0].isWorkerResponsive = true
		w.pool.requestDispatch()
	}
}

// computeStartTime returns the time from which entry may run, or Never for a hedge that is withheld.
func (p *Pool) computeStartTime(entry *isolatedRequest) time.Duration {
	switch overdue := entry.request.hedgedBatch; {
	case entry.isHedge && entry.request.IsCancelled:
		return Never
	case !entry.isHedge || !p.needsSilentWorker(entry.request):
		return -Never
	case overdue.isWorkerResponsive:
		return Never
	default:
		return overdue.overdueAt + hedgePingTimeout
	}
}

// needsSilentWorker reports whether a hedge of request may run only if the overdue worker does not answer. A worker also
// answers while its service is frozen, so this takes further evidence that a document is the cause: for the pool's
// last worker, its size or a second overdue batch, and for a third worker, two attempts in which it runs alone.
func (p *Pool) needsSilentWorker(request *Request) bool {
	overdue := request.hedgedBatch
	if overdue.Worker.pool != p {
		return false
	}
	availableCount, overdueCount := p.countAvailableWorkers()
	return (availableCount <= 1 && (request.isLarge || overdueCount > 1)) || (len(overdue.Items) == 1 && request.liveAttempts > 1)
}

// countAvailableWorkers also counts the overdue batches, except those whose requests have all ended elsewhere.
func (p *Pool) countAvailableWorkers() (availableCount, overdueCount int) {
	for _, worker := range p.workers {
		if len(worker.batches) > 0 && worker.batches[0].escalation != escalationNone {
			if slices.ContainsFunc(worker.batches[0].Items, func(item Item) bool { return item.isCurrent() }) {
				overdueCount++
			}
		} else if worker.isUsable {
			availableCount++
		}
	}
	return availableCount, overdueCount
}

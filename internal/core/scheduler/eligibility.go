package scheduler

import (
	"slices"
	"time"
)

// This file decides which workers can serve a request.
//
//   - A worker may be offered a batch while it is in a workerSet, except for the streams for which it is paused.
//   - A straggler, a distant worker and an untested one yield to a preferred worker, but only to one that canServeBy
//     the time that they would lose. A preference thus never excludes the last worker that can serve.
//   - A stage in which no worker canServeBy some time is stalled, however many workers it has.

// maxYieldTime is how long an isolated request waits for a trusted worker, or for another machine.
const maxYieldTime = 500 * time.Millisecond

// canServeBy reports whether the worker is expected to start a further batch by the time at, at the speed of its pool.
func (w *Worker) canServeBy(at time.Duration) bool {
	return w.freeAt <= at && w.IsFreeBy(at)
}

// IsFailing reports whether the worker's service has failed its last batch, has asked for a delay, or is overdue.
func (w *Worker) IsFailing(now time.Duration) bool {
	return !w.isHealthy || w.streamPauses.isActive(now) || !w.IsFreeBy(Never)
}

// isSelective reports whether the worker, although it is idle, may get no batch while another would.
func (w *Worker) isSelective(now time.Duration) bool {
	return w.streamPauses.isActive(now) || w.set == &w.pool.idle && w.health.isStraggler
}

// yieldsRequest reports whether the builder's worker leaves request to another one that is expected to finish it no later.
func (b *BatchBuilder) yieldsRequest(now time.Duration, request *Request) bool {
	worker := b.worker
	if !worker.health.isStraggler && !worker.isDistant() {
		return false
	}
	lostTime := scaleDuration(b.PredictWith(request), max(1-1/b.slowdown, 0)) + worker.linkDelay
	return slices.ContainsFunc(worker.pool.workers, func(other *Worker) bool {
		return other.canServeBy(now+lostTime) && !other.streamPauses.excludes(now, request.Stream)
	})
}

// isolationTier orders the workers by what the result of an isolated batch on them says of its requests.
type isolationTier uint8

const (
	// tierUnhealthy: a failure may be the worker's.
	tierUnhealthy isolationTier = iota
	// tierHealthy: a slow attempt may be the worker's, and would be charged to the stream.
	tierHealthy
	tierTrusted
)

// findIsolationTier returns the tier that a worker needs for the request of entry.
func (p *Pool) findIsolationTier(now time.Duration, entry *isolatedRequest) isolationTier {
	tier, failingMachines := tierUnhealthy, p.listFailingMachines(now)
	for _, worker := range p.workers {
		switch {
		case !worker.canRunIsolated(now, entry, tierHealthy):
		case worker.isTrusted() && worker.canServeBy(now+maxYieldTime) && !slices.Contains(failingMachines, worker.Machine):
			return tierTrusted
		default:
			tier = tierHealthy
		}
	}
	return tier
}

// canRunIsolated reports whether the worker may get the request of entry once it is idle. tier is that of findIsolationTier.
func (w *Worker) canRunIsolated(now time.Duration, entry *isolatedRequest, tier isolationTier) bool {
	stream := entry.request.Stream
	if w.streamPauses.excludes(now, stream) || entry.isDeferred && w.retryPauses.excludes(now, stream) {
		return false
	}
	return (tier < tierHealthy || w.isHealthy) && (tier < tierTrusted || w.isTrusted())
}

// IsStalled reports whether a request waits, or runs on a failing worker, while no other worker can serve by the time at.
// New background requests do not count, since they get only the workers that no stage needs.
func (s *Stage) IsStalled(now, at time.Duration) (isStalled bool) {
	for _, pool := range s.pools {
		if s.canary != nil && pool == s.canary.pool && !SelectsEveryRequest(s.canary.config) {
			continue // its requests are diverted
		}
		if pool.yieldEndsAt != Never && s.queuedCount > 0 {
			return !s.isHeld
		}
		var avoided []*Machine
		hasRetries := slices.ContainsFunc(pool.accounts, (*failureAccount).hasIsolatedRequests)
		if hasRetries {
			avoided = pool.listFailingMachines(now)
		}
		for _, worker := range pool.workers {
			if worker.canServeBy(at) && !worker.IsFailing(now) && !slices.Contains(avoided, worker.Machine) {
				return false
			}
			isStalled = isStalled || len(worker.batches) > 0 && (!worker.isDraining && !worker.failures.isHealthy() || worker.batches[0].awaitsHedge())
		}
		isStalled = isStalled || hasRetries || s.queuedCount > 0 && pool.hasQueued()
	}
	return isStalled && !s.isHeld
}

// HasHealthyWorker reports whether the last batch of any usable worker had a success.
func (s *Stage) HasHealthyWorker() bool {
	return slices.ContainsFunc(s.pools, func(pool *Pool) bool { return pool.healthyWorkers > 0 })
}

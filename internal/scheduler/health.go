package scheduler

import (
	"time"

	"example.com/vireo/internal/predictor"
)

const (
	// A worker becomes a straggler above stragglerSlowdown and recovers below recoveredSlowdown.
	stragglerSlowdown = 1.75
	recoveredSlowdown = 1.4
	// probeInterval is the longest time for which a straggler is passed over.
	// Without a batch it could not show that it has recovered.
	probeInterval = time.Second

	// establishedAge separates a worker that joins a running pool from a fleet
	// that joins a new leader, which must be at full capacity at once.
	establishedAge = 3 * time.Second
	// fullRamp is the ramp step at which no batch size limit remains.
	fullRamp = 20

	// A worker whose batches fail entirely backs off exponentially. It answers
	// faster than a healthy one and would otherwise use up the requests' attempts.
	minFailureBackoff = 10 * time.Millisecond
	maxFailureBackoff = time.Second
)

// workerHealth is what the scheduler has concluded from a worker's results.
type workerHealth struct {
	joinedAt time.Duration
	// rampStep limits a batch to 2^rampStep requests, and grows with each result.
	rampStep    int
	isStraggler bool
	// probeAt is when a straggler is next treated as a normal worker.
	probeAt time.Duration

	// lastBatchSize and failedItems describe the last completed batch.
	lastBatchSize, failedItems int
	backoff, suspendedUntil    time.Duration
}

func newWorkerHealth(now time.Duration, pool *pool, profile *predictor.Profile) workerHealth {
	health := workerHealth{joinedAt: now}
	joinsRunningPool := len(pool.workers) > 0 && now-pool.workers[0].health.joinedAt >= establishedAge
	if profile.IsWarm() && !joinsRunningPool {
		health.rampStep = fullRamp
	}
	return health
}

func (h *workerHealth) limitBatchSize(maxBatch int) int { return min(maxBatch, 1<<h.rampStep) }

func (h *workerHealth) observeResult(now time.Duration, batchSize int, slowdown float64) {
	if h.failedItems < h.lastBatchSize {
		h.backoff = 0
	}
	h.lastBatchSize, h.failedItems = batchSize, 0
	h.rampStep = min(h.rampStep+1, fullRamp)
	h.probeAt = now + probeInterval
	switch {
	case slowdown > stragglerSlowdown:
		h.isStraggler = true
	case h.isStraggler && slowdown < recoveredSlowdown:
		h.isStraggler, h.rampStep = false, 0
	}
}

// recordItemFailure counts one item of the last completed batch of worker as failed.
func (s *Scheduler) recordItemFailure(now time.Duration, worker *Worker) {
	health := &worker.health
	if health.failedItems++; health.failedItems == health.lastBatchSize {
		health.backoff = min(max(2*health.backoff, minFailureBackoff), maxFailureBackoff)
		health.suspendedUntil, health.rampStep = now+health.backoff, 0
		s.updateWorker(now, worker)
	}
}

// selectPrimaryProfile makes the warm profile with the most workers describe the stage.
func (s *stage) selectPrimaryProfile() {
	primary := s.profile()
	for _, pool := range s.pools {
		for _, worker := range pool.workers {
			candidate := worker.profile
			if s.workersByProfile[candidate] > s.workersByProfile[primary] && (candidate.IsWarm() || !primary.IsWarm()) {
				primary = candidate
			}
		}
	}
	s.model.SetPrimary(s.index, primary)
}

package scheduler

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/predictor"
)

const (
	// A worker becomes a straggler above stragglerSlowdown and recovers below recoveredSlowdown.
	stragglerSlowdown = 1.75
	recoveredSlowdown = 1.4
	// minStragglerRunTime exempts batches so short that the operating system decides their speed.
	minStragglerRunTime = 5 * time.Millisecond
	// reviewInterval is how often the workers of a busy stage are compared.
	reviewInterval = 50 * time.Millisecond
	// probeInterval is the longest time for which a straggler is passed over.
	// Without a batch it could not show that it has recovered.
	probeInterval = time.Second

	// establishedAge separates a worker that joins a running pool from a fleet
	// that joins a new Stage, which must be at full capacity at once.
	establishedAge = 3 * time.Second
	// fullRamp is the ramp step at which no batch size limit remains.
	fullRamp = 20
)

// workerHealth is what the scheduler has concluded from a worker's results.
type workerHealth struct {
	joinedAt time.Duration
	// rampStep limits a batch to 2^rampStep requests, and grows with each result.
	rampStep    int
	isStraggler bool
	// probeAt is when a straggler is next treated as a normal worker.
	probeAt       time.Duration
	lastPredicted time.Duration
}

func newWorkerHealth(now time.Duration, pool *Pool, profile *predictor.Profile) workerHealth {
	health := workerHealth{joinedAt: now}
	joinsRunningPool := len(pool.workers) > 0 && now-pool.workers[0].health.joinedAt >= establishedAge
	if profile.IsWarm() && !joinsRunningPool {
		health.rampStep = fullRamp
	}
	return health
}

func (h *workerHealth) limitBatchSize(maxBatch int) int { return min(maxBatch, 1<<h.rampStep) }

func (h *workerHealth) observeResult(now time.Duration, batch *Batch) {
	h.lastPredicted = batch.Predicted
	h.rampStep = min(h.rampStep+1, fullRamp)
	h.probeAt = now + probeInterval
}

// reviewWorkers compares the workers with each other.
func (s *Stage) reviewWorkers(now time.Duration) {
	s.reviewedAt = now
	for _, version := range s.versions {
		version.profile.Recenter(version.replicas)
	}
	s.model.RecenterClasses()
	s.selectPrimaryProfile()
	for _, pool := range s.pools {
		// Fewer than half of a pool can be stragglers, so that others always remain.
		allowed := (len(pool.workers) - 1) / 2
		for _, worker := range pool.workers {
			isStraggler := allowed > 0 && worker.isSlow()
			if isStraggler {
				allowed--
			}
			if health := &worker.health; isStraggler != health.isStraggler {
				if health.isStraggler = isStraggler; !isStraggler {
					health.rampStep = 0
				}
				s.updateWorker(now, worker)
			}
		}
	}
}

func (w *Worker) isSlow() bool {
	if w.health.isStraggler {
		return w.slowdown() > recoveredSlowdown
	}
	return w.slowdown() > stragglerSlowdown && w.health.lastPredicted > minStragglerRunTime
}

// stageVersion groups the connected workers that share a profile.
type stageVersion struct {
	profile  *predictor.Profile
	replicas []*predictor.Replica
}

func (s *Stage) findVersion(profile *predictor.Profile) int {
	return slices.IndexFunc(s.versions, func(version stageVersion) bool { return version.profile == profile })
}

func (s *Stage) addReplica(worker *Worker) {
	index := s.findVersion(worker.profile)
	if index < 0 {
		index = len(s.versions)
		s.versions = append(s.versions, stageVersion{profile: worker.profile})
	}
	s.versions[index].replicas = append(s.versions[index].replicas, &worker.replica)
}

func (s *Stage) removeReplica(worker *Worker) {
	index := s.findVersion(worker.profile)
	version := &s.versions[index]
	version.replicas = slices.DeleteFunc(version.replicas, func(other *predictor.Replica) bool { return other == &worker.replica })
	if len(version.replicas) == 0 {
		s.versions = slices.Delete(s.versions, index, index+1)
	}
}

// selectPrimaryProfile makes the warm profile with the most workers describe the stage.
func (s *Stage) selectPrimaryProfile() {
	mostWorkers := 0
	if index := s.findVersion(s.profile()); index >= 0 {
		mostWorkers = len(s.versions[index].replicas)
	}
	for _, version := range s.versions {
		if len(version.replicas) > mostWorkers && (version.profile.IsWarm() || !s.profile().IsWarm()) {
			mostWorkers = len(version.replicas)
			s.model.SetPrimary(version.profile)
		}
	}
}

// endRampUp lets the workers that joined before the stage had a cost model take full batches.
func (s *Stage) endRampUp(now time.Duration) {
	for _, pool := range s.pools {
		for _, worker := range pool.workers {
			worker.health.rampStep = fullRamp
			s.updateWorker(now, worker)
		}
	}
}

package scheduler

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/predictor"
)

const (
	// A worker becomes a straggler above stragglerSlowdown and recovers below recoveredSlowdown.
	stragglerSlowdown = predictor.SimilarSlowdown
	recoveredSlowdown = 1.4
	// minStragglerRunTime exempts batches so short that the operating system decides their speed.
	minStragglerRunTime = 5 * time.Millisecond
	// reviewInterval is how often the workers of a busy stage are compared.
	reviewInterval = 50 * time.Millisecond
	// A straggler gets a probe once it has had no batch for probeInterval, or it could not
	// show that it has recovered. A pool has at most one probe for each other worker in that time.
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
	// isUntested means that the worker has joined a running pool, and has yet to run a batch at its speed.
	isUntested bool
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
	health.isUntested = profile.IsWarm() && joinsRunningPool
	return health
}

func (h *workerHealth) limitBatchSize(maxBatch int) int { return min(maxBatch, 1<<h.rampStep) }

func (h *workerHealth) observeResult(now time.Duration, batch *Batch) {
	h.lastPredicted = batch.Predicted
	h.rampStep = min(h.rampStep+1, fullRamp)
	if h.isStraggler && now >= h.probeAt {
		h.probeAt = batch.Worker.pool.scheduleProbe(now)
	}
	h.probeAt = max(h.probeAt, now+probeInterval)
}

// scheduleProbe returns the time of the pool's next probe. Only a hedge keeps a probe on time, so an at_most_once stage has few.
func (p *Pool) scheduleProbe(now time.Duration) time.Duration {
	gap := probeInterval
	if !p.stage.isAtMostOnce() {
		gap /= time.Duration(max(len(p.workers)-p.stragglerCount, 1))
	}
	p.lastProbeAt = max(p.lastProbeAt+gap, now+probeInterval)
	return p.lastProbeAt
}

// testSpeed reports whether runTime describes the stage. If an untested worker is slow, it describes only that worker.
func (w *Worker) testSpeed(now time.Duration, documents []predictor.Document, runTime time.Duration) bool {
	if !w.health.isUntested {
		return true
	}
	usual := w.profile.PredictBatch(documents, &predictor.Replica{})
	w.health.isUntested = runTime > max(scaleDuration(usual.Mean, stragglerSlowdown), usual.Mean+overdueDeviations*usual.Deviation, minStragglerRunTime)
	slowdown := 1.0
	if w.health.isUntested {
		slowdown = float64(runTime) / float64(usual.Mean)
	}
	w.replica.SetSlowdown(slowdown, len(documents))
	w.pool.reviewStragglers(now)
	return !w.health.isUntested
}

// isTrusted reports whether the worker is known to run at the speed of its pool.
func (w *Worker) isTrusted() bool {
	return w.isHealthy && !w.health.isStraggler && !w.health.isUntested && !w.isDistant()
}

// sumLostCapacity returns the workers that the stragglers and the distant workers lack to run at the speed of the stage.
func (s *Stage) sumLostCapacity() (workers float64) {
	for _, pool := range s.pools {
		for _, worker := range pool.workers {
			switch {
			case !worker.isUsable:
			case worker.health.isStraggler:
				workers += max(1-1/worker.slowdown(), 0)
			case worker.isDistant():
				workers += worker.transitShare
			}
		}
	}
	return workers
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
		pool.reviewStragglers(now)
	}
}

// reviewStragglers never makes the fastest usable worker one.
func (p *Pool) reviewStragglers(now time.Duration) {
	fastest := math.Inf(1)
	for _, worker := range p.workers {
		if worker.isUsable {
			fastest = min(fastest, worker.slowdown())
		}
	}
	p.stragglerCount = 0
	for _, worker := range p.workers {
		health, isStraggler := &worker.health, worker.isSlowerThan(max(fastest, 1))
		if isStraggler {
			p.stragglerCount++
		}
		if isStraggler == health.isStraggler {
			continue
		}
		health.isStraggler = isStraggler
		if isStraggler {
			health.probeAt = p.scheduleProbe(now)
		} else {
			health.rampStep = 0
		}
		p.stage.updateWorker(now, worker)
	}
}

func (w *Worker) isSlowerThan(slowdown float64) bool {
	if w.health.isStraggler {
		return w.slowdown() > recoveredSlowdown*slowdown
	}
	return w.slowdown() > stragglerSlowdown*slowdown && (w.health.isUntested || w.health.lastPredicted > minStragglerRunTime)
}

// stageVersion groups the connected workers that share a profile.
type stageVersion struct {
	profile  *predictor.Profile
	replicas []*predictor.Replica
}

func (s *Stage) findVersion(profile *predictor.Profile) int {
	return slices.IndexFunc(s.versions, func(version stageVersion) bool { return version.profile == profile })
}

func (s *Stage) addReplica(profile *predictor.Profile, replica *predictor.Replica) {
	index := s.findVersion(profile)
	if index < 0 {
		index = len(s.versions)
		s.versions = append(s.versions, stageVersion{profile: profile})
	}
	s.versions[index].replicas = append(s.versions[index].replicas, replica)
}

func (s *Stage) removeReplica(profile *predictor.Profile, replica *predictor.Replica) {
	index := s.findVersion(profile)
	version := &s.versions[index]
	version.replicas = slices.DeleteFunc(version.replicas, func(other *predictor.Replica) bool { return other == replica })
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

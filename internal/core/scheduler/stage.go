package scheduler

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
)

// Defaults for stage limits that the chain leaves at 0.
const (
	defaultMaxAttempts  = 3
	defaultBatchTimeout = 30 * time.Second
)

// stage is the state of one stage that all policies share.
type stage struct {
	index       int
	name        string
	effect      pb.EffectMode
	maxBatch    int
	maxAttempts int
	timeout     time.Duration
	model       *predictor.Model
	pools       []*pool
	// usableWorkers counts the workers for which isUsable holds.
	usableWorkers int
	versions      []stageVersion
	reviewedAt    time.Duration

	// queuedCount and queuedWork cover every request that waits for a batch.
	queuedCount  int
	queuedWork   time.Duration
	runningCount int

	meanItemCost movingAverage
	// entryDelay is the time from the previous stage's result to Enqueue.
	entryDelay movingAverage
	// dispatchLatency is the time that a batch and its result spend in transit.
	// Dispatch is timed by two of its quantiles, because one pause inflates its
	// mean and deviation for seconds.
	dispatchLatency             movingAverage
	medianLatency, prefetchLead movingQuantile
	demand                      demandMeter
	counters                    stageCounters
}

func newStage(index int, config *pb.Stage, model *predictor.Model) *stage {
	created := &stage{
		index: index, name: config.GetName(), effect: config.GetEffect(), model: model,
	}
	created.configure(config)
	return created
}

func (s *stage) configure(config *pb.Stage) {
	s.maxBatch = max(int(config.GetMaxBatch()), 1)
	s.maxAttempts, s.timeout = defaultMaxAttempts, defaultBatchTimeout
	if attempts := config.GetMaxAttempts(); attempts > 0 {
		s.maxAttempts = int(attempts)
	}
	if timeout := config.GetTimeoutUs(); timeout > 0 {
		s.timeout = time.Duration(timeout) * time.Microsecond
	}
}

// profile returns the learned cost of the stage.
func (s *stage) profile() *predictor.Profile { return s.model.Primary(s.index) }

// estimateBatchOverhead returns the worker time that a batch costs beyond its
// run time. Prefetching hides about half of the dispatch latency.
func (s *stage) estimateBatchOverhead() time.Duration {
	return batchOverhead + s.medianLatency.value()/2
}

func (s *stage) observeLatency(now, latency time.Duration) {
	s.dispatchLatency.addDelay(now, latency)
	s.medianLatency.add(latency, 0.5)
	s.prefetchLead.add(latency, prefetchQuantile)
}

func (s *stage) isAtMostOnce() bool { return s.effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE }

func (s *stage) recordDequeue(count int, work time.Duration) {
	s.queuedCount -= count
	s.queuedWork -= work
}

func (s *stage) sumLateWork(now time.Duration) (sum time.Duration) {
	for _, pool := range s.pools {
		sum += pool.queue.sumLateWork(now)
	}
	return sum
}

// pool is a set of interchangeable workers of one stage, with their queue.
// Only the baselines that split the fleet have several pools per stage.
type pool struct {
	stage    *stage
	index    int
	queue    queue
	suspects suspectQueue
	workers  []*Worker
	// idle workers have no batch, and each prefetchable worker has one that is
	// about to end. stragglers are idle too, but get only what the others leave.
	idle, prefetchable, stragglers workerSet
	// hedgeDebt is the number of recent hedges that completed batches have not yet paid for.
	hedgeDebt float64
	// wakeAt is the earliest time at which dispatchPool can have an effect.
	wakeAt time.Duration
}

// getPool returns the pool of stage with the given index, creating it if needed.
func (s *Scheduler) getPool(stage *stage, index int) *pool {
	for len(stage.pools) <= index {
		created := &pool{stage: stage, index: len(stage.pools), wakeAt: Never}
		created.queue = s.policy.newQueue(created)
		stage.pools = append(stage.pools, created)
	}
	return stage.pools[index]
}

// requestDispatch makes the next Schedule examine the pool.
func (p *pool) requestDispatch() { p.wakeAt = -Never }

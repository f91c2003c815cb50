package scheduler

import (
	"container/heap"
	"slices"
	"time"

	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
)

const (
	// maxPrefetchDeviation is in dispatch latencies. Behind a batch whose end is
	// less certain than that, a prefetched batch loses more than the worker gains.
	maxPrefetchDeviation = 2
	// maxBatchesInFlight matters only for batches that are shorter than the dispatch latency.
	maxBatchesInFlight = 8
)

// WorkerOptions describes a worker.
type WorkerOptions struct {
	// Stage is set by AddWorker.
	Stage, Pool int
	Version     string
	Owner       any
	// Machine may be nil for a worker with one slot.
	Machine *Machine
	// Stages are those through which the worker's batches may continue. They are among Machine.Versions.
	Stages route.Set
	// CompletedBatches counts the results that the worker gave other shards, and FailedBatches the last ones without a success.
	CompletedBatches, FailedBatches int
	// Previous is the same slot as it last served this host, or nil. Its measured speed is kept.
	Previous *Worker
}

// Worker is one replica, which is a slot of a Machine. It runs its batches one at a time, in order.
type Worker struct {
	WorkerOptions

	pool    *Pool
	profile *predictor.Profile
	replica predictor.Replica
	// versionFactor is the run time under profile over that under the stage's primary profile.
	versionFactor float64
	// laterReplicas has the later stages that its batches have entered. spanFactor is its slowdown in the span over that at its own stage.
	laterReplicas []*laterReplica
	spanFactor    float64
	// excessLatency is the recent dispatch latency above the stage's median.
	excessLatency time.Duration
	// linkDelay is 0 unless the worker is distant. transitShare is the part of its last round trip that it spent in transit.
	linkDelay    time.Duration
	transitShare float64
	health       workerHealth
	failures     workerFailures
	// batches holds the dispatched batches without an answer, oldest first.
	batches               []*Batch
	isDraining, isRemoved bool
	isUnreachable         bool
	// lacksStore means that the worker cannot use the object store, while another of its pool can.
	lacksStore bool
	// The worker's service takes no calls before pausedUntil.
	pausedUntil  time.Duration
	streamPauses streamPauses
	// retryPauses applies only to the requests that were deferred before.
	retryPauses streamPauses
	// isUsable means that the worker is expected to take further batches.
	isUsable bool
	// isHealthy means that it is usable and that its last batch had any success.
	isHealthy bool
	// freeAt is the expected end of the worker's batches, or Never if urgent work cannot count on it.
	freeAt time.Duration

	// set is the workerSet that contains the worker, or nil.
	set *workerSet
	// excessTime is the result of estimateExcessTime as it entered that set, and rank its sort key there.
	excessTime, rank time.Duration
	// timerIndex is the position in Stage.timers, or -1.
	timerIndex int
	timerAt    time.Duration
}

// BatchCount returns the number of dispatched batches that the worker has not answered.
func (w *Worker) BatchCount() int { return len(w.batches) }

// ItemCount returns the number of requests in those batches.
func (w *Worker) ItemCount() (count int) {
	for _, batch := range w.batches {
		count += len(batch.Items)
	}
	return count
}

// IsUsable reports whether the worker is expected to take further batches.
func (w *Worker) IsUsable() bool { return w.isUsable }

// HasFailed reports whether the worker's last batch had no success.
func (w *Worker) HasFailed() bool { return !w.failures.isHealthy() }

// IsReady reports whether the worker can take a batch now.
func (w *Worker) IsReady() bool { return w.set != nil }

// slowdown returns the worker's run time over that of the stage's primary profile.
func (w *Worker) slowdown() float64 { return w.replica.Slowdown() * w.versionFactor * w.spanFactor }

// AddWorker makes a worker available for batches.
func (s *Stage) AddWorker(now time.Duration, options WorkerOptions) *Worker {
	options.Stage = s.index
	pool := s.selectWorkerPool(options)
	worker := &Worker{
		WorkerOptions: options, pool: pool, timerIndex: -1, versionFactor: 1, spanFactor: 1, pausedUntil: -Never,
		profile: s.model.ProfileOf(options.Version), linkDelay: options.Machine.getLinkDelay(),
	}
	worker.health = newWorkerHealth(now, pool, worker.profile)
	worker.restoreHealth()
	worker.lacksStore = worker.Machine.hasStoreOutage() && pool.summarizeStoreAccess().excludes(worker.Machine)
	pool.workers = append(pool.workers, worker)
	s.addReplica(worker.profile, &worker.replica)
	s.updateWorker(now, worker)
	return worker
}

// getWorkerPool accepts any index that a worker's hello names.
func (s *Stage) getWorkerPool(index int) *Pool {
	return s.getPool(resolvePoolIndex(index, len(s.servingPools)))
}

// DrainWorker stops dispatch to worker. Its batches complete as usual.
func (s *Stage) DrainWorker(now time.Duration, worker *Worker) {
	worker.isDraining = true
	s.updateWorker(now, worker)
}

// RemoveWorker reports that the connection to worker has closed. Its batches
// are requeued or failed by the stage's effect mode, and must not be passed to
// CompleteBatch or ConfirmRevocation afterwards.
func (s *Stage) RemoveWorker(now time.Duration, worker *Worker) {
	if worker.isRemoved {
		return
	}
	worker.isRemoved = true
	s.abandonBatches(now, worker)
	worker.batches = nil
	pool := worker.pool
	pool.workers = slices.DeleteFunc(pool.workers, func(other *Worker) bool { return other == worker })
	s.removeReplica(worker.profile, &worker.replica)
	for _, later := range worker.laterReplicas {
		later.stage.removeReplica(later.profile, &later.replica)
	}
	s.updateWorker(now, worker)
}

// updateWorker derives the set and the timer of worker from its batches.
func (s *Stage) updateWorker(now time.Duration, worker *Worker) {
	set, timerAt := worker.selectSet(now)
	if len(worker.batches) > 0 {
		timerAt = min(timerAt, nextEscalationAt(worker.batches[0]))
	}
	if worker.streamPauses.isActive(now) && !worker.isRemoved {
		timerAt = min(timerAt, worker.streamPauses.endsAt)
	}
	worker.updateAvailability(now)
	if set != worker.set || set == &worker.pool.prefetchable {
		worker.moveTo(now, set)
		if set != nil {
			worker.pool.requestDispatch()
		}
	}
	s.timers.reset(worker, timerAt)
}

func (w *Worker) updateAvailability(now time.Duration) {
	isUsable := !w.isRemoved && !w.isDraining && !w.lacksStore && !w.failures.isBroken() && !w.isPaused(now) &&
		(len(w.batches) == 0 || w.batches[0].escalation < escalationHedged && !w.batches[0].isSilent)
	updateCount(&w.pool.stage.usableWorkers, &w.isUsable, isUsable)
	if isHealthy := isUsable && w.failures.isHealthy(); isHealthy != w.isHealthy {
		updateCount(&w.pool.healthyWorkers, &w.isHealthy, isHealthy)
		w.pool.requestDispatch()
	}
	switch {
	case !isUsable || w.health.isStraggler || w.isDistant():
		w.freeAt = Never
	case len(w.batches) > 0:
		w.freeAt = w.lastBatch().expectedAt
	default:
		w.freeAt = now
	}
}

// isPaused includes a pause for one stream until the worker has had a success, which shows that it serves the others.
func (w *Worker) isPaused(now time.Duration) bool {
	return now < w.pausedUntil || w.streamPauses.isActive(now) && !w.failures.isHealthy()
}

// updateCount sets one of the flags that count counts.
func updateCount(count *int, flag *bool, value bool) {
	if value && !*flag {
		*count++
	} else if !value && *flag {
		*count--
	}
	*flag = value
}

// selectSet returns the set that the worker belongs in, or nil, and the time at
// which that changes without an event.
func (w *Worker) selectSet(now time.Duration) (set *workerSet, changesAt time.Duration) {
	pool, health := w.pool, &w.health
	switch {
	case w.isRemoved || w.isDraining || w.lacksStore:
		return nil, Never
	case now < w.pausedUntil:
		return nil, w.pausedUntil
	case now < w.failures.suspendedUntil:
		return nil, w.failures.suspendedUntil
	case len(w.batches) == 0 && w.isDistant():
		return &pool.distant, Never
	case len(w.batches) == 0 && health.isStraggler && now < health.probeAt:
		return &pool.stragglers, health.probeAt
	case len(w.batches) == 0:
		return &pool.idle, Never
	case !w.canPrefetch():
		return nil, Never
	}
	if prefetchAt := w.lastBatch().expectedAt - pool.stage.medianLatency.value(); now < prefetchAt {
		return nil, prefetchAt
	}
	return &pool.prefetchable, Never
}

// canPrefetch reports whether the end of the worker's batches is predictable
// enough to queue another one behind them.
func (w *Worker) canPrefetch() bool {
	stage, running, depth := w.pool.stage, w.batches[0], maxBatchesInFlight
	if stage.isAtMostOnce() {
		depth = 2 // the caller holds the second batch, and only requests its intents
	}
	return len(w.batches) < depth && running.escalation == escalationNone && running.kind == batchRegular &&
		w.startDeviation() <= maxPrefetchDeviation*stage.medianLatency.value() && w.takesFullBatches()
}

func (w *Worker) takesFullBatches() bool {
	maxBatch := w.pool.stage.maxBatch
	return w.isHealthy && !w.health.isStraggler && !w.isDistant() && w.health.limitBatchSize(maxBatch) == maxBatch
}

func (w *Worker) lastBatch() *Batch { return w.batches[len(w.batches)-1] }

func (s *Stage) expireWorkerTimers(now time.Duration) {
	for s.timers.earliest() <= now {
		worker := s.timers[0]
		if len(worker.batches) > 0 && nextEscalationAt(worker.batches[0]) <= now {
			s.escalate(now, worker)
		}
		s.updateWorker(now, worker)
	}
}

// startDeviation bounds the standard deviation of the start of a further batch.
func (w *Worker) startDeviation() (sum time.Duration) {
	for _, batch := range w.batches {
		sum += batch.deviation
	}
	return sum
}

// workerSet holds workers by ascending rank, then in the order of their insertion.
type workerSet []*Worker

func (w *Worker) moveTo(now time.Duration, set *workerSet) {
	if w.set != nil {
		index := slices.Index(*w.set, w)
		*w.set = slices.Delete(*w.set, index, index+1)
	}
	w.set = set
	if set != nil {
		w.excessTime = w.estimateExcessTime()
		w.rank = now/overtakeFactor + w.startDeviation() + w.excessTime
		if w.Machine.isInOtherZone() {
			w.rank += crossZoneCost
		}
		index := len(*set)
		for index > 0 && (*set)[index-1].rank > w.rank {
			index--
		}
		*set = slices.Insert(*set, index, w)
	}
}

// workerTimers is a heap.Interface ordered by Worker.timerAt.
type workerTimers []*Worker

func (t workerTimers) earliest() time.Duration {
	if len(t) == 0 {
		return Never
	}
	return t[0].timerAt
}

func (t *workerTimers) reset(worker *Worker, at time.Duration) {
	worker.timerAt = at
	switch {
	case worker.timerIndex >= 0 && at == Never:
		heap.Remove(t, worker.timerIndex)
	case worker.timerIndex >= 0:
		heap.Fix(t, worker.timerIndex)
	case at != Never:
		heap.Push(t, worker)
	}
}

func (t workerTimers) Len() int           { return len(t) }
func (t workerTimers) Less(i, j int) bool { return t[i].timerAt < t[j].timerAt }

func (t workerTimers) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].timerIndex, t[j].timerIndex = i, j
}

func (t *workerTimers) Push(value any) {
	worker := value.(*Worker)
	worker.timerIndex = len(*t)
	*t = append(*t, worker)
}

func (t *workerTimers) Pop() any {
	last := len(*t) - 1
	worker := (*t)[last]
	(*t)[last], *t = nil, (*t)[:last]
	worker.timerIndex = -1
	return worker
}

package scheduler

import (
	"container/heap"
	"slices"
	"time"

	"example.com/vireo/internal/predictor"
)

// maxPoolIndex bounds the memory that a worker's hello can make the scheduler allocate.
const maxPoolIndex = 4095

// WorkerOptions describes a worker.
type WorkerOptions struct {
	Stage, Pool int
	Version     string
	Owner       any
}

// Worker is one replica. It runs its batches one at a time, in order.
type Worker struct {
	WorkerOptions

	pool    *pool
	profile *predictor.Profile
	replica predictor.Replica
	// batches holds the dispatched batches without an answer, oldest first.
	batches             []*Batch
	isDraining, removed bool

	// set is the workerSet that contains the worker, or nil.
	set *workerSet
	// timerIndex is the position in Scheduler.timers, or -1.
	timerIndex int
	timerAt    time.Duration
}

// BatchCount returns the number of dispatched batches that the worker has not answered.
func (w *Worker) BatchCount() int { return len(w.batches) }

// AddWorker makes a worker available for batches.
func (s *Scheduler) AddWorker(now time.Duration, options WorkerOptions) *Worker {
	pool := s.getPool(s.stages[options.Stage], min(max(options.Pool, 0), maxPoolIndex))
	worker := &Worker{
		WorkerOptions: options, pool: pool, timerIndex: -1,
		profile: s.model.ProfileOf(options.Stage, options.Version),
	}
	pool.workers = append(pool.workers, worker)
	s.updateWorker(now, worker)
	return worker
}

// DrainWorker stops dispatch to worker. Its batches complete as usual.
func (s *Scheduler) DrainWorker(now time.Duration, worker *Worker) {
	worker.isDraining = true
	s.updateWorker(now, worker)
}

// RemoveWorker reports that the connection to worker has closed. Its batches
// are requeued or failed by the stage's effect mode, and must not be passed to
// Complete or ConfirmRevocation afterwards.
func (s *Scheduler) RemoveWorker(now time.Duration, worker *Worker) {
	if worker.removed {
		return
	}
	worker.removed = true
	for position, batch := range worker.batches {
		s.abandonBatch(now, batch, position == 0)
	}
	worker.batches = nil
	pool := worker.pool
	pool.workers = slices.DeleteFunc(pool.workers, func(other *Worker) bool { return other == worker })
	s.updateWorker(now, worker)
}

// updateWorker derives the set and the timer of worker from its batches.
func (s *Scheduler) updateWorker(now time.Duration, worker *Worker) {
	var set *workerSet
	timerAt := Never
	switch {
	case worker.removed || worker.isDraining:
	case len(worker.batches) == 0:
		set = &worker.pool.idle
	case len(worker.batches) == 1:
		timerAt = worker.batches[0].expectedAt - worker.pool.stage.dispatchLatency.value()
		if timerAt <= now {
			set, timerAt = &worker.pool.prefetchable, Never
		}
	}
	if set != worker.set {
		worker.moveTo(set)
		if set != nil {
			worker.pool.requestDispatch()
		}
	}
	s.timers.reset(worker, timerAt)
}

func (s *Scheduler) expireWorkerTimers(now time.Duration) {
	for s.timers.earliest() <= now {
		s.updateWorker(now, s.timers[0])
	}
}

// workerSet holds workers in the order of their insertion.
type workerSet []*Worker

func (w *Worker) moveTo(set *workerSet) {
	if w.set != nil {
		index := slices.Index(*w.set, w)
		*w.set = slices.Delete(*w.set, index, index+1)
	}
	if w.set = set; set != nil {
		*set = append(*set, w)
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

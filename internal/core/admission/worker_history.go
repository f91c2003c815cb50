package admission

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/route"
)

// workerCounts holds the stages' workers from changedAt on, and the worker seconds of each before that. It is never modified.
type workerCounts struct {
	changedAt              time.Duration
	workers, workerSeconds []float64
}

// update returns w, or its successor if a stage's workers have changed.
func (w *workerCounts) update(now time.Duration, queues []stageQueue) *workerCounts {
	if slices.EqualFunc(w.workers, queues, func(workers float64, queue stageQueue) bool { return workers == queue.workers }) {
		return w
	}
	next := &workerCounts{changedAt: now}
	for stage := range queues {
		next.workers, next.workerSeconds = append(next.workers, queues[stage].workers), append(next.workerSeconds, w.sumWorkerSeconds(now, stage))
	}
	return next
}

func (w *workerCounts) sumWorkerSeconds(now time.Duration, stage int) float64 {
	if stage >= len(w.workers) {
		return 0
	}
	return w.workerSeconds[stage] + w.workers[stage]*(now-w.changedAt).Seconds()
}

// computeLostTime returns the most time by which one of stages has fallen behind the workers that it had at addedAt. earlier was current then.
func (w *workerCounts) computeLostTime(now time.Duration, stages route.Set, earlier *workerCounts, addedAt time.Duration) (lostTime time.Duration) {
	for stage := range (stages & route.NewFullSet(len(earlier.workers))).All() {
		if workers := earlier.workers[stage]; workers > 0 {
			servedSeconds := (w.sumWorkerSeconds(now, stage) - earlier.sumWorkerSeconds(addedAt, stage)) / workers
			lostTime = max(lostTime, now-addedAt-time.Duration(servedSeconds*float64(time.Second)))
		}
	}
	return lostTime
}

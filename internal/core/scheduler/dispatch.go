package scheduler

import (
	"slices"
	"time"

	"example.com/vireo/internal/sys/prefetch"
)

// dispatchPool offers a batch to the ready workers of pool, best first.
func (s *Scheduler) dispatchPool(now time.Duration, pool *pool) {
	retryAt := s.offerBatches(now, pool, &pool.idle)
	if len(pool.idle) == 0 {
		retryAt = min(retryAt, s.offerBatches(now, pool, &pool.prefetchable), s.offerBatches(now, pool, &pool.stragglers))
	}
	pool.wakeAt = retryAt
}

// offerBatches dispatches to the members of workers until one gets no batch. It
// returns the time at which the queue asked to be offered a worker again.
func (s *Scheduler) offerBatches(now time.Duration, pool *pool, workers *workerSet) time.Duration {
	builder := &s.builder
	for len(*workers) > 0 && (pool.queue.length() > 0 || len(pool.suspects.entries) > 0) {
		builder.begin(now, (*workers)[0])
		if workers == &pool.idle && pool.suspects.fillBatch(builder) {
			s.sendBatch(now, builder).hasSuspects = true
			continue
		}
		// A suspect takes the next idle worker: prefetching would leave none.
		if pool.queue.length() == 0 || (workers == &pool.prefetchable && pool.suspects.canDispatch(pool)) {
			break
		}
		if retryAt := pool.queue.fillBatch(now, builder); len(builder.requests) == 0 {
			return retryAt
		}
		pool.stage.recordDequeue(len(builder.requests), builder.itemSum)
		s.sendBatch(now, builder)
	}
	return Never
}

// sendBatch turns the content of builder into a decision.
func (s *Scheduler) sendBatch(now time.Duration, builder *batchBuilder) *Batch {
	batch := s.createBatch(now, builder)
	s.updateWorker(now, batch.Worker)
	s.pending.Batches = append(s.pending.Batches, batch)
	return batch
}

// Adopt takes the place of Enqueue for requests that an earlier scheduler sent to
// worker as one batch. The worker began the first of its adopted batches elapsed ago.
func (s *Scheduler) Adopt(now time.Duration, worker *Worker, requests []*Request, elapsed time.Duration) *Batch {
	builder := &s.builder
	builder.begin(now-elapsed, worker)
	for _, request := range requests {
		s.enterStage(now, request, worker.pool.stage)
		builder.add(request)
	}
	batch := s.createBatch(now, builder)
	batch.isAdopted, batch.expectedAt = true, max(batch.expectedAt, now)
	s.updateWorker(now, worker)
	return batch
}

// createBatch appends the content of builder to its worker's batches.
func (s *Scheduler) createBatch(now time.Duration, builder *batchBuilder) *Batch {
	worker := builder.worker
	s.documents = s.documents[:0]
	for _, request := range builder.requests {
		prefetch.Object(request)
	}
	for _, request := range builder.requests {
		s.documents = append(s.documents, request.describeInput())
	}
	prediction := worker.profile.PredictBatch(s.documents, &worker.replica)
	worker.versionFactor = 1
	if primary := worker.pool.stage.profile(); worker.profile != primary {
		worker.versionFactor = float64(prediction.Mean) / float64(primary.PredictBatch(s.documents, &worker.replica).Mean)
	}
	s.lastBatchID++
	batch := &Batch{
		ID: s.lastBatchID, Stage: worker.Stage, Worker: worker, Predicted: prediction.Mean,
		Items:     slices.Grow(s.buffers.take(), len(builder.requests)),
		deviation: prediction.Deviation, sentAt: now, expectedAt: builder.resultBase + prediction.Mean,
	}
	for i, request := range builder.requests {
		request.attempts++
		request.liveAttempts++
		batch.Items = append(batch.Items, Item{
			Request: request, Attempt: int(request.attempts), visit: request.visit, document: s.documents[i],
			Budget: request.stageDeadline - request.enqueuedAt, QueueTime: now - request.enqueuedAt,
		})
	}
	worker.pool.stage.demand.totalWork += float64(builder.predictPadding())
	clear(builder.requests)
	worker.pool.stage.runningCount += len(batch.Items)
	worker.batches = append(worker.batches, batch)
	return batch
}

// Complete reports the result of batch, also if it was hedged or given up.
// runTime is the time in the handler, or 0 if the handler did not finish, and
// waitTime the time at the worker before that. For each item that is not
// Superseded, the caller then calls Enqueue, Finish, Retry or Lose.
func (s *Scheduler) Complete(now time.Duration, batch *Batch, runTime, waitTime time.Duration) {
	worker := batch.Worker
	isLive := s.releaseBatch(batch)
	for i := range batch.Items {
		item := &batch.Items[i]
		if item.Superseded = !isLive || !item.isCurrent(); !item.Superseded {
			request := item.Request
			request.visit, request.completedAt, request.lastWorker = 0, now, worker
		}
	}
	if !worker.detachBatch(batch) {
		return
	}
	s.learnFromBatch(now, batch, runTime, waitTime)
	previousAt := now
	for _, next := range worker.batches {
		next.expectedAt = max(previousAt, next.sentAt+worker.pool.stage.medianLatency.value()) + next.Predicted
		previousAt = next.expectedAt
	}
	s.updateWorker(now, worker)
	s.buffers.completed = append(s.buffers.completed, batch)
}

func (s *Scheduler) learnFromBatch(now time.Duration, batch *Batch, runTime, waitTime time.Duration) {
	worker := batch.Worker
	stage := worker.pool.stage
	if runTime > 0 {
		s.documents = s.documents[:0]
		for i := range batch.Items {
			s.documents = append(s.documents, batch.Items[i].document)
		}
		worker.profile.Observe(s.documents, &worker.replica, runTime)
		if !batch.isAdopted {
			stage.observeLatency(now, now-batch.sentAt-waitTime-runTime)
		}
	}
	worker.health.observeResult(now, batch)
	if now-stage.reviewedAt >= reviewInterval {
		s.reviewWorkers(now, stage)
	}
	worker.pool.earnHedgeCredit()
	stage.counters.recordBatch(batch, runTime)
}

// detachBatch removes batch from the worker's list and reports whether it was there.
func (w *Worker) detachBatch(batch *Batch) bool {
	index := slices.Index(w.batches, batch)
	if index >= 0 {
		w.batches = slices.Delete(w.batches, index, index+1)
	}
	return index >= 0
}

// releaseBatch ends the accounting of batch as a live attempt. It reports
// whether this call did so.
func (s *Scheduler) releaseBatch(batch *Batch) bool {
	if batch.isReleased {
		return false
	}
	batch.isReleased = true
	pool := batch.Worker.pool
	pool.stage.runningCount -= len(batch.Items)
	if batch.hasSuspects {
		pool.suspects.runningBatches--
		pool.requestDispatch()
	}
	return true
}

package scheduler

import (
	"slices"
	"time"

	"example.com/vireo/internal/sys/prefetch"
)

// dispatchPool offers a batch to the ready workers of pool, best first.
func (s *Stage) dispatchPool(now time.Duration, pool *Pool) {
	retryAt := s.offerBatches(now, pool, &pool.idle)
	if len(pool.idle) == 0 {
		retryAt = min(retryAt, s.offerBatches(now, pool, &pool.prefetchable), s.offerBatches(now, pool, &pool.stragglers))
	}
	pool.wakeAt = retryAt
}

// offerBatches dispatches to the members of workers until one gets no batch. It
// returns the time at which the queue asked to be offered a worker again.
func (s *Stage) offerBatches(now time.Duration, pool *Pool, workers *workerSet) time.Duration {
	builder := &s.builder
	for len(*workers) > 0 && (pool.queue.Len() > 0 || len(pool.isolation.entries) > 0) {
		builder.Begin(now, (*workers)[0])
		if workers == &pool.idle && pool.isolation.fillBatch(builder) {
			s.sendBatch(now, builder).isIsolated = true
			continue
		}
		// An isolated request takes the next idle worker: prefetching would leave none.
		if pool.queue.Len() == 0 || (workers == &pool.prefetchable && pool.isolation.canDispatch(pool)) {
			break
		}
		if retryAt := pool.queue.FillBatch(now, builder); len(builder.requests) == 0 {
			return retryAt
		}
		s.recordDequeue(len(builder.requests), builder.itemSum)
		s.sendBatch(now, builder)
	}
	return Never
}

// sendBatch turns the content of builder into a decision.
func (s *Stage) sendBatch(now time.Duration, builder *BatchBuilder) *Batch {
	batch := s.createBatch(now, builder)
	s.updateWorker(now, batch.Worker)
	s.pending.Batches = append(s.pending.Batches, batch)
	return batch
}

// createBatch appends the content of builder to its worker's batches.
func (s *Stage) createBatch(now time.Duration, builder *BatchBuilder) *Batch {
	worker := builder.worker
	s.documents = s.documents[:0]
	for _, request := range builder.requests {
		prefetch.Object(request)
	}
	for _, request := range builder.requests {
		s.documents = append(s.documents, request.document)
	}
	prediction := worker.profile.PredictBatch(s.documents, &worker.replica)
	worker.versionFactor = 1
	if primary := s.profile(); worker.profile != primary {
		worker.versionFactor = float64(prediction.Mean) / float64(primary.PredictBatch(s.documents, &worker.replica).Mean)
	}
	s.lastBatchID++
	batch := &Batch{
		ID: s.lastBatchID, Stage: s.index, Worker: worker, Predicted: prediction.Mean,
		Items:     slices.Grow(s.buffers.take(), len(builder.requests)),
		deviation: prediction.Deviation, sentAt: now, expectedAt: builder.resultBase + prediction.Mean,
	}
	for i, request := range builder.requests {
		request.attempts++
		request.liveAttempts++
		request.History.ResultSlack = request.Deadline - batch.expectedAt
		batch.Items = append(batch.Items, Item{
			Request: request, Attempt: int(request.attempts), visit: request.visit, document: s.documents[i],
			Budget: request.stageDeadline - request.enqueuedAt, QueueTime: now - request.enqueuedAt,
		})
	}
	s.totals.PaddingWork += builder.predictPadding()
	clear(builder.requests)
	s.runningCount += len(batch.Items)
	worker.batches = append(worker.batches, batch)
	return batch
}

// CompleteBatch reports the result of batch, also if it was hedged or given up.
// runTime is the time in the handler, or 0 if the handler did not finish, and
// waitTime the time at the worker before that. For each item that is not
// Superseded, the caller then forwards the request, or calls Retry or MarkInDoubt.
func (s *Stage) CompleteBatch(now time.Duration, batch *Batch, runTime, waitTime time.Duration) {
	worker := batch.Worker
	isLive := s.releaseBatch(batch)
	for i := range batch.Items {
		item := &batch.Items[i]
		if item.Superseded = !isLive || !item.isCurrent(); !item.Superseded {
			request := item.Request
			request.visit, request.lastWorker = visitID{}, worker
		}
	}
	if !worker.detachBatch(batch) {
		return
	}
	s.learnFromBatch(now, batch, runTime, waitTime)
	previousAt := now
	for _, next := range worker.batches {
		next.expectedAt = max(previousAt, next.sentAt+s.medianLatency.value()) + next.Predicted
		previousAt = next.expectedAt
	}
	s.updateWorker(now, worker)
	s.buffers.completed = append(s.buffers.completed, batch)
}

func (s *Stage) learnFromBatch(now time.Duration, batch *Batch, runTime, waitTime time.Duration) {
	worker := batch.Worker
	if runTime > 0 {
		s.documents = s.documents[:0]
		for i := range batch.Items {
			s.documents = append(s.documents, batch.Items[i].document)
		}
		worker.profile.Observe(s.documents, &worker.replica, runTime)
		s.plan.setup = s.profile().SetupCost()
		s.observeLatency(now, now-batch.sentAt-waitTime-runTime)
	}
	worker.health.observeResult(now, batch)
	if now-s.reviewedAt >= reviewInterval {
		s.reviewWorkers(now)
	}
	worker.pool.earnHedgeCredit()
	s.totals.recordBatch(batch, runTime)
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
func (s *Stage) releaseBatch(batch *Batch) bool {
	if batch.isReleased {
		return false
	}
	batch.isReleased = true
	pool := batch.Worker.pool
	s.runningCount -= len(batch.Items)
	if batch.isIsolated {
		pool.isolation.runningBatches--
		pool.requestDispatch()
	}
	return true
}

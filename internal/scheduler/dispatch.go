package scheduler

import (
	"slices"
	"time"
)

// dispatchPool gives a batch to each ready worker of pool for which there is one.
func (s *Scheduler) dispatchPool(now time.Duration, pool *pool) {
	retryAt := Never
	for worker := pool.selectWorker(); worker != nil; worker = pool.selectWorker() {
		builder := &s.builder
		builder.begin(now, worker)
		hasSuspects := pool.suspects.fillBatch(builder)
		if !hasSuspects && pool.queue.length() > 0 {
			retryAt = pool.queue.fillBatch(now, builder)
		}
		if len(builder.requests) == 0 {
			break
		}
		retryAt = Never
		pool.stage.queuedCount -= len(builder.requests)
		pool.stage.queuedWork -= builder.itemSum
		s.sendBatch(now, builder).hasSuspects = hasSuspects
	}
	pool.wakeAt = retryAt
}

// selectWorker returns the worker that can start a batch soonest, or nil.
func (p *pool) selectWorker() *Worker {
	switch {
	case len(p.idle) > 0:
		return p.idle[0]
	case len(p.prefetchable) > 0:
		return p.prefetchable[0]
	default:
		return nil
	}
}

// sendBatch turns the content of builder into a decision.
func (s *Scheduler) sendBatch(now time.Duration, builder *batchBuilder) *Batch {
	worker := builder.worker
	prediction := worker.profile.PredictBatch(builder.documents, &worker.replica)
	s.lastBatchID++
	batch := &Batch{
		ID: s.lastBatchID, Stage: worker.Stage, Worker: worker, Predicted: prediction.Mean,
		Items:     slices.Grow(s.buffers.take(), len(builder.requests)),
		deviation: prediction.Deviation, sentAt: now, expectedAt: builder.resultBase + prediction.Mean,
	}
	for _, request := range builder.requests {
		request.attempts++
		request.liveAttempts++
		batch.Items = append(batch.Items, Item{
			Request: request, Attempt: int(request.attempts), visit: request.visit, document: request.document,
			Budget: request.stageDeadline - request.enqueuedAt, QueueTime: now - request.enqueuedAt,
		})
	}
	worker.pool.stage.runningCount += len(batch.Items)
	worker.batches = append(worker.batches, batch)
	s.updateWorker(now, worker)
	s.pending.Batches = append(s.pending.Batches, batch)
	return batch
}

// Complete reports the result of batch, also if it was hedged or given up.
// runTime is the time in the handler, and waitTime the time at the worker
// before that. For each item that is not Superseded, the caller then calls
// Enqueue, Finish or Retry.
func (s *Scheduler) Complete(now time.Duration, batch *Batch, runTime, waitTime time.Duration) {
	worker := batch.Worker
	isKnown := worker.detachBatch(batch)
	documents := s.builder.documents[:0]
	for i := range batch.Items {
		item := &batch.Items[i]
		documents = append(documents, item.document)
		if item.Superseded = !isKnown || batch.isAbandoned || !item.isCurrent(); !item.Superseded {
			item.Request.visit, item.Request.completedAt, item.Request.hasCompletedStage = 0, now, true
		}
	}
	s.builder.documents = documents
	if !isKnown {
		return
	}
	stage := worker.pool.stage
	s.releaseBatch(batch)
	worker.profile.Observe(documents, &worker.replica, runTime)
	stage.dispatchLatency.add(max(now-batch.sentAt-waitTime-runTime, 0))
	stage.counters.recordBatch(batch, runTime)
	if len(worker.batches) > 0 {
		next := worker.batches[0]
		next.expectedAt = max(now, next.sentAt+stage.dispatchLatency.value()) + next.Predicted
	}
	s.updateWorker(now, worker)
	s.buffers.completed = append(s.buffers.completed, batch)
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
	if batch.isAbandoned {
		return false
	}
	batch.isAbandoned = true
	pool := batch.Worker.pool
	pool.stage.runningCount -= len(batch.Items)
	if batch.hasSuspects {
		pool.suspects.runningBatches--
		pool.requestDispatch()
	}
	return true
}

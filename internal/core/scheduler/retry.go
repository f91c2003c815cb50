package scheduler

import (
	"time"

	pb "example.com/vireo/api/vireov1"
)

// Retry reports, after CompleteBatch, that the handler returned a retryable error
// for request.
func (s *Stage) Retry(now time.Duration, request *Request) {
	failures, isWorkerAtFault := s.resumeVisit(now, request)
	request.lostMachine = failures.batch.Worker.Machine
	// The other slots of a failing machine would otherwise use up its attempts.
	if failures.isWorkerInDoubt() || request.lostMachine.isShared() && failures.batch.hasOnlyErrors {
		request.LostAttempts++ // so that it next runs on a healthy worker
	}
	if !isWorkerAtFault {
		request.FailedAttempts++
	}
	s.retryOrFail(now, request)
}

// MarkInDoubt reports, after CompleteBatch, that the attempt of request is in doubt
// although its worker is still connected, as after a panic in the handler.
func (s *Stage) MarkInDoubt(now time.Duration, request *Request) {
	failures, isWorkerAtFault := s.resumeVisit(now, request)
	kind := failures.batch.kind
	if failures.isWorkerInDoubt() {
		kind = batchRegular // the failure says nothing about the stream
	} else if failures.unreportedItems == 0 {
		failures.batch.Worker.pool.attributeRecurrence(now, failures.batch)
	}
	request.recordLostMachine(failures.batch, failures.batch.mayHaveCrashedOtherSlots(request))
	s.loseAttempt(now, request, kind, failures.batch.isDoubtAttributable() && !isWorkerAtFault)
}

// resumeVisit reopens the visit of a request whose item has failed, and returns the
// record of its batch. Only a request's first failure can be put down to the worker,
// and only if a healthy worker can test that.
func (s *Stage) resumeVisit(now time.Duration, request *Request) (failures *workerFailures, isWorkerAtFault bool) {
	worker := request.lastWorker
	s.recordItemFailure(now, worker)
	if request.liveAttempts > 0 {
		request.visit.stage, request.lastWorker = s, nil // the items of its other batches are current again
	} else {
		s.beginVisit(request)
	}
	return &worker.failures, worker.failures.isWorkerInDoubt() && worker.pool.hasOtherHealthyWorker(worker) && request.LostAttempts+request.FailedAttempts == 0
}

// ConfirmRevocation reports that batch has not started and never will. A
// worker may return a batch without having been asked to.
func (s *Stage) ConfirmRevocation(now time.Duration, batch *Batch) {
	if !batch.Worker.detachBatch(batch) {
		return
	}
	s.withdrawAttempts(batch, func(request *Request) {
		request.attempts--
		s.requeueUnlessLive(now, request)
	})
	s.updateWorker(now, batch.Worker)
}

// ExtendTimeout reports that the handler of batch has returned, and that the worker is still storing its
// outputs. The batch is not abandoned within timeoutGrace of this call.
func (s *Stage) ExtendTimeout(now time.Duration, batch *Batch) {
	batch.timeout = max(batch.timeout, now-(batch.expectedAt-batch.Predicted))
	s.updateWorker(now, batch.Worker)
}

// ExcludeDownload reports that a member of batch has spent downloadTime before its handler began, which has its whole timeout.
func (s *Stage) ExcludeDownload(now time.Duration, batch *Batch, downloadTime time.Duration) {
	batch.timeout += min(max(downloadTime, 0), batch.timeout)
	s.updateWorker(now, batch.Worker)
}

// abandonBatches handles the batches of a worker that closed its connection or
// exceeded the batch timeout.
func (s *Stage) abandonBatches(now time.Duration, worker *Worker) {
	worker.pool.recordLoss(now, worker)
	if len(worker.batches) > 0 && !worker.batches[0].isReleased {
		worker.pool.attributeRecurrence(now, worker.batches[0])
		s.recordCanaryLoss(worker.batches[0])
	}
	isAtMostOnce, firstFailure := s.isAtMostOnce(), len(s.pending.Failures)
	for position, batch := range worker.batches {
		s.withdrawAttempts(batch, func(request *Request) {
			// A prefetched batch did not cause the loss, but it may have started.
			if !batch.isHeld && (position == 0 || isAtMostOnce) {
				request.recordLostMachine(batch, !batch.evidence.hasTimedOut)
				s.loseAttempt(now, request, batch.kind, batch.isLossAttributable())
			} else {
				s.requeueUnlessLive(now, request)
			}
		})
	}
	for index := firstFailure; index < len(s.pending.Failures); index++ {
		s.pending.Failures[index].LostVersion = worker.Version
	}
}

// withdrawAttempts ends the attempts in batch, and calls handle for each
// request whose visit has not ended.
func (s *Stage) withdrawAttempts(batch *Batch, handle func(*Request)) {
	if !s.releaseBatch(batch) {
		return
	}
	for i := range batch.Items {
		if item := &batch.Items[i]; item.isCurrent() {
			item.Request.liveAttempts--
			handle(item.Request)
		}
	}
}

// loseAttempt counts the loss against Stage.max_attempts only if nothing else explains
// it, so neither a poison document nor a broken worker uses up the attempts of others.
func (s *Stage) loseAttempt(now time.Duration, request *Request, kind batchKind, isOnlyCause bool) {
	request.LostAttempts++
	s.getStreamPool(request.Stream).finishedRetryCount = 0
	if isOnlyCause {
		request.FailedAttempts++
	}
	if kind == batchQuarantined || (isOnlyCause && kind == batchIsolated) {
		account := s.getStreamPool(request.Stream).getAccount(request.Stream)
		account.recordFailedBatch(now)
		if isLast := !s.canRetry(request); isLast || isOnlyCause {
			account.recordFailedAttempt(now, isLast)
		}
	}
	s.retryOrFail(now, request)
}

func (s *Stage) canRetry(request *Request) bool {
	return !s.isAtMostOnce() && request.FailedAttempts < s.maxAttempts
}

// retryOrFail fails no request that another live attempt may still finish.
func (s *Stage) retryOrFail(now time.Duration, request *Request) {
	if s.canRetry(request) || request.liveAttempts > 0 {
		s.pending.Retried = append(s.pending.Retried, request)
		s.requeueUnlessLive(now, request)
		return
	}
	s.failRequest(request)
}

func (s *Stage) failRequest(request *Request) {
	code := pb.CodeAttemptsExhausted
	if s.isAtMostOnce() || s.effect == pb.EffectMode_EFFECT_MODE_IDEMPOTENT {
		code = pb.CodeEffectUnknown
	}
	request.visit = visitID{}
	s.pending.Failures = append(s.pending.Failures, Failure{Request: request, Code: code})
}

func (s *Stage) requeueUnlessLive(now time.Duration, request *Request) {
	if request.liveAttempts == 0 {
		request.requeueCount++
		request.hasQueuedHedge = false
		s.pushRequest(now, request)
	}
}

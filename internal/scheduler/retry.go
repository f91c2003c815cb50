package scheduler

import (
	"time"

	pb "example.com/vireo/api/vireov1"
)

// Retry reports that the handler returned a retryable error for request.
func (s *Scheduler) Retry(now time.Duration, request *Request) {
	s.beginVisit(request)
	request.FailedAttempts++
	s.requeueOrFail(now, request)
}

// ConfirmRevocation reports that batch has not started and never will.
func (s *Scheduler) ConfirmRevocation(now time.Duration, batch *Batch) {
	if !batch.Worker.detachBatch(batch) {
		return
	}
	s.withdrawAttempts(batch, func(request *Request) {
		request.attempts--
		s.pushRequest(now, request)
	})
	s.updateWorker(now, batch.Worker)
}

// abandonBatch handles a batch whose fate will never be known. wasRunning is
// false for a prefetched batch, whose requests cannot have caused the loss.
func (s *Scheduler) abandonBatch(now time.Duration, batch *Batch, wasRunning bool) {
	s.withdrawAttempts(batch, func(request *Request) {
		if !wasRunning && !s.stages[batch.Stage].isAtMostOnce() {
			s.pushRequest(now, request)
			return
		}
		request.LostAttempts++
		// Only a request that ran alone is known to be the cause, so the
		// neighbours of a poison document use up no attempts.
		if len(batch.Items) == 1 {
			request.FailedAttempts++
		}
		s.requeueOrFail(now, request)
	})
}

// withdrawAttempts ends the attempts in batch, and calls handle for each
// request that has neither a result nor another live attempt.
func (s *Scheduler) withdrawAttempts(batch *Batch, handle func(*Request)) {
	if !s.releaseBatch(batch) {
		return
	}
	for i := range batch.Items {
		if item := &batch.Items[i]; item.isCurrent() {
			if item.Request.liveAttempts--; item.Request.liveAttempts == 0 {
				handle(item.Request)
			}
		}
	}
}

func (s *Scheduler) requeueOrFail(now time.Duration, request *Request) {
	stage := s.stages[request.stage]
	if !stage.isAtMostOnce() && request.FailedAttempts < stage.maxAttempts {
		s.pending.Retried = append(s.pending.Retried, request)
		s.pushRequest(now, request)
		return
	}
	code := pb.CodeAttemptsExhausted
	if stage.isAtMostOnce() || stage.effect == pb.EffectMode_EFFECT_MODE_IDEMPOTENT {
		code = pb.CodeEffectUnknown
	}
	request.visit = 0
	s.pending.Failures = append(s.pending.Failures, Failure{Request: request, Code: code})
}

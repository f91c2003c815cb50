package scheduler

import "time"

// maxDeclinedCount is the number of batches in which a handler may decline a request before the request leaves the stage.
const maxDeclinedCount = 3

// Requeue reports, after CompleteBatch, that the worker never started request. That
// uses no attempt, and is safe at an at_most_once stage too.
func (s *Stage) Requeue(now time.Duration, request *Request) {
	request.attempts--
	s.requeueWithoutFailure(now, request)
}

// Decline is Requeue for an item of a batch in which a ready handler started none. The worker or the request may be the
// cause, so the request is isolated. If that keeps recurring until it runs alone, Decline ends the visit and returns false.
func (s *Stage) Decline(now time.Duration, request *Request) (isRequeued bool) {
	request.declinedCount++
	if request.declinedCount < maxDeclinedCount || request.liveAttempts > 0 || len(request.lastWorker.failures.batch.Items) > 1 {
		s.Requeue(now, request)
		return true
	}
	request.lastWorker.failures.hasRequeuedItem = true
	s.recordItemFailure(now, request.lastWorker)
	return false
}

// Defer reports, after CompleteBatch, that the attempt of request failed because the
// handler's service takes no calls. It is Retry, except that attempts count toward
// Stage.max_attempts only after the request's deadline.
func (s *Stage) Defer(now time.Duration, request *Request) {
	if s.isAtMostOnce() || now >= request.Deadline {
		s.Retry(now, request)
		return
	}
	s.requeueWithoutFailure(now, request)
}

func (s *Stage) requeueWithoutFailure(now time.Duration, request *Request) {
	// An unfinished batch gives the predictor no sample, so the worker's next ones must be small enough to finish.
	request.lastWorker.health.rampStep, request.lastWorker.failures.hasRequeuedItem = 0, true
	s.resumeVisit(now, request)
	if request.hedgeCount > 1 {
		request.nextHedgeAt = now + hedgeRenewalInterval<<min(request.hedgeCount-1, maxHedgeBackoffShift)
	}
	s.requeueUnlessLive(now, request)
}

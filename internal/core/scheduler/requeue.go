package scheduler

import "time"

// A request that its handler defers or declines must not keep its place, or it would be the next batch of every worker. It is
// isolated, and then leaves the stage for its leader, which sends it again after a growing delay. Only its first deferral pauses a
// worker for other requests. A later one pauses it for the stream's deferred requests alone.

// maxDeclinedCount is the number of batches in which a handler may decline or defer a request before the request leaves the stage.
const maxDeclinedCount = 3

// minLeavingSlack is the time that a deferred request must have left to leave the stage. Its return takes at least half a second.
const minLeavingSlack = 2 * time.Second

// Requeue reports, after CompleteBatch, that the worker never started request. That
// uses no attempt, and is safe at an at_most_once stage too.
func (s *Stage) Requeue(now time.Duration, request *Request) {
	request.attempts--
	s.requeueWithoutFailure(now, request)
}

// Decline is Requeue for an item of a batch in which a ready handler started none. The worker or the request may be the
// cause, so the request is isolated. If that keeps recurring until it runs alone, Decline ends the visit and returns false.
func (s *Stage) Decline(now time.Duration, request *Request) (isRequeued bool) {
	if request.declinedCount == 0 {
		s.outage.add(now, request)
	}
	s.outage.recordDecline(now, request)
	request.declinedCount++
	return s.requeueOrLeave(now, request, request.declinedCount >= maxDeclinedCount && len(request.lastWorker.failures.batch.Items) == 1)
}

// Defer reports, after CompleteBatch, that the attempt of request failed because the handler's service has asked
// for a delay. It is Retry after the request's deadline. Before that it is Delay, except that the attempt is numbered.
func (s *Stage) Defer(now time.Duration, request *Request) (isRequeued bool) {
	if s.isAtMostOnce() || now >= request.Deadline {
		s.Retry(now, request)
		return true
	}
	request.attempts++
	return s.Delay(now, request)
}

// Delay is Decline for an item that was not started because its service has asked for a delay. A background
// request leaves the stage at once, so that another one of its backlog can start.
func (s *Stage) Delay(now time.Duration, request *Request) (isRequeued bool) {
	request.declinedCount++
	request.isDeferred = true
	hasSlack := request.Deadline-now >= minLeavingSlack
	return s.requeueOrLeave(now, request, request.IsBackground || request.declinedCount >= maxDeclinedCount && hasSlack)
}

func (s *Stage) requeueOrLeave(now time.Duration, request *Request, shouldLeave bool) (isRequeued bool) {
	request.lostMachine = request.lastWorker.Machine
	request.lastWorker.pool.cancelRelease(now, request.Stream)
	if !shouldLeave || request.liveAttempts > 0 {
		s.Requeue(now, request)
		return true
	}
	request.lastWorker.failures.hasRequeuedItem = true
	s.recordItemFailure(now, request.lastWorker)
	return false
}

func (s *Stage) requeueWithoutFailure(now time.Duration, request *Request) {
	// An unfinished batch gives the predictor no sample, so the worker's next ones must be small enough to finish.
	if worker := request.lastWorker; !worker.failures.batch.IsDeferredRetry {
		worker.health.rampStep = 0
	}
	request.lastWorker.failures.hasRequeuedItem = true
	s.resumeVisit(now, request)
	if request.hedgeCount > 1 {
		request.nextHedgeAt = now + hedgeRenewalInterval<<min(request.hedgeCount-1, maxHedgeBackoffShift)
	}
	s.requeueUnlessLive(now, request)
}

package scheduler

import "time"

// Requeue reports, after CompleteBatch, that the worker never started request. That
// uses no attempt, and is safe at an at_most_once stage too.
func (s *Stage) Requeue(now time.Duration, request *Request) {
	request.attempts--
	s.requeueWithoutFailure(now, request)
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
	request.lastWorker.health.rampStep = 0
	s.resumeVisit(now, request)
	s.requeueUnlessLive(now, request)
}

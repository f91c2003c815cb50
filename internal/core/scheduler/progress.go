package scheduler

import "time"

// This file answers questions about single requests. It changes nothing.

// CountAttempts returns how often the request has been put in a batch at its present stage.
func (r *Request) CountAttempts() int { return int(r.attempts) }

// EstimateStartTime returns the time at which the worker begins the batch.
func (b *Batch) EstimateStartTime() time.Duration { return b.expectedAt - b.Predicted }

// EstimateResultTime is false if the batch has no trusted prediction, or has exceeded it.
func (b *Batch) EstimateResultTime(now time.Duration) (resultAt time.Duration, isPredicted bool) {
	return b.expectedAt, b.isPredicted && b.expectedAt > now
}

// EstimateFreeTime returns the earliest time at which a worker can begin another batch. It is false if none is predicted to.
func (s *Stage) EstimateFreeTime(now time.Duration) (freeAt time.Duration, isPredicted bool) {
	freeAt = Never
	for _, pool := range s.pools {
		for _, worker := range pool.workers {
			endAt, isKnown := now, true
			for _, batch := range worker.batches {
				resultAt, isBatchPredicted := batch.EstimateResultTime(now)
				endAt, isKnown = resultAt, isKnown && isBatchPredicted
			}
			if isKnown {
				freeAt = min(freeAt, max(endAt, worker.pausedUntil))
			}
		}
	}
	return freeAt, freeAt != Never && s.usableWorkers > 0 && !s.isHeld && s.profile().IsWarm()
}

// AreWorkersPaused reports whether the stage has workers, and the service of each has asked for a delay of stream that lasts beyond now.
func (s *Stage) AreWorkersPaused(now time.Duration, stream int) (arePaused bool) {
	for _, pool := range s.pools {
		for _, worker := range pool.workers {
			if arePaused = now < worker.pausedUntil || worker.streamPauses.excludes(now, stream); !arePaused {
				return false
			}
		}
	}
	return arePaused
}

// EstimateServiceTime returns the time from EstimateFreeTime, which must be predicted, to the result of a request that is queued behind ahead.
func (s *Stage) EstimateServiceTime(request *Request, ahead TierLoad) time.Duration {
	return s.estimateWork(ahead)/time.Duration(s.usableWorkers) + s.plan.getSetup(request) + request.cost
}

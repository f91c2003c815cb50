package scheduler

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/quota"
)

// The cost of a new stream's documents is a guess, and a batch of them could hold a worker for many deadlines. So they
// are limited by count: each runs alone, on the workers that longQueue leaves it, until its stream's costs are measured.

const (
	// minMeasuredItems is the number of completed items from which the predicted cost of a stream's documents of one type is trusted.
	minMeasuredItems = 8
	// The setups that those take at all stages may use maxMeasuringShare of a request's time, or maxSurplusMeasuringShare of that of surplus.
	maxMeasuringShare, maxSurplusMeasuringShare = 0.05, 0.5
	// A queue starts to measure one stream per measuringInterval, and up to maxMeasuredStreams at once.
	measuringInterval, maxMeasuredStreams = 250 * time.Millisecond, 32
)

// isUnmeasured reports whether request must run alone because its cost is unknown. On a pool without an idle worker, a
// reserved request does so only behind one of its stream.
func (q *deadlineQueue) isUnmeasured(now time.Duration, request *Request) bool {
	stage := q.pool.stage
	profile := stage.profile()
	if profile.IsMeasured(request.document, minMeasuredItems) || !profile.IsWarm() {
		return false
	}
	if now-stage.firstSampledAt < establishedAge {
		return false // the model of its predecessor does not list the streams with typical costs
	}
	if stage.canary != nil && q.pool == stage.canary.pool {
		return false // a cold version measures no stream, and the selection bounds its requests
	}
	maxShare := maxMeasuringShare
	if request.Tier == quota.TierSurplus {
		maxShare = maxSurplusMeasuringShare
	}
	roundCount := 1 + minMeasuredItems/max(stage.usableWorkers, 1)
	if profile.SetupCost()*time.Duration(roundCount*stage.GetRoute(request.Stream).Len()) > scaleDuration(request.History.TotalTime, maxShare) {
		return false // admission has counted on full batches
	}
	if request.isUnmeasured || q.long.isRunning(request.Stream) {
		return true
	}
	return (request.Tier == quota.TierSurplus || len(q.pool.idle) > 0) && q.measuring.tryStart(now, request)
}

// measuringBudget bounds the streams whose requests run alone to be measured. Thousands of small streams would otherwise never share a batch.
type measuringBudget struct {
	// The budget is unused from emptyAt on. lastStream, plus 1, was the last to use it.
	emptyAt    time.Duration
	lastStream int
}

// tryStart keeps half of the budget for surplus.
func (b *measuringBudget) tryStart(now time.Duration, request *Request) bool {
	if b.lastStream == request.Stream+1 {
		return true
	}
	limit := now + maxMeasuredStreams*measuringInterval
	if request.Tier != quota.TierSurplus {
		limit -= maxMeasuredStreams / 2 * measuringInterval
	}
	if b.emptyAt >= limit {
		return false
	}
	b.emptyAt, b.lastStream = max(b.emptyAt, now)+measuringInterval, request.Stream+1
	return true
}

// predictQueuedAgain updates the costs of the queued requests of remeasuredStreams, or of all with hasStaleCosts, at most once per ExchangeInterval.
func (s *Stage) predictQueuedAgain(now time.Duration) {
	if len(s.remeasuredStreams) == 0 && !s.hasStaleCosts || now-s.predictedAgainAt < ExchangeInterval {
		return
	}
	var requests []*Request
	for _, pool := range s.pools {
		if s.hasStaleCosts {
			requests = append(requests, pool.queue.TakeAll()...)
		} else if queue, isDeadlineQueue := pool.queue.(*deadlineQueue); isDeadlineQueue {
			queue.long.requests.DeleteFunc(func(request *Request) bool {
				matches := request.isUnmeasured && slices.Contains(s.remeasuredStreams, request.Stream)
				if matches {
					requests = append(requests, request)
				}
				return matches
			})
		}
	}
	s.remeasuredStreams, s.hasStaleCosts, s.predictedAgainAt = nil, false, now
	for _, request := range requests {
		s.recordDequeue(request)
		s.predictCost(request)
		s.pushRequest(now, request)
	}
}

package scheduler

import (
	"slices"
	"time"
)

// minMeasuredItems is the number of completed items from which the predicted cost of a stream's documents of one type is trusted.
const minMeasuredItems = 16

// One worker needs limitedBatchCount batches for those. Their setups at all stages may take maxLimitedSetupShare of a request's time.
const limitedBatchCount, maxLimitedSetupShare = 6, 0.5

// computeUnmeasuredLimit returns the most requests of a batch with request, or 0 for no limit. The cost of a new stream's documents is a
// guess, and full batches of them could hold every worker for many deadlines. So beside reserved traffic, their batches grow with the evidence.
func (s *Stage) computeUnmeasuredLimit(request *Request) int32 {
	if request.Tier != TierSurplus || !s.profile().IsWarm() {
		return 0
	}
	if s.profile().SetupCost()*time.Duration(limitedBatchCount*len(s.chain.GetStages())) > scaleDuration(request.History.TotalTime, maxLimitedSetupShare) {
		return 0 // admission has counted on full batches
	}
	measuredCount := s.profile().CountObservedItems(request.document)
	hasReservedWork := func(class classActivity) bool { return class.reservedWork > float64(request.cost) }
	if measuredCount >= minMeasuredItems || s.surplus.getStream(request.Stream)[TierSurplus].Count <= int64(measuredCount) ||
		!slices.ContainsFunc(s.classes[:], hasReservedWork) {
		return 0
	}
	return int32(1 + measuredCount/2)
}

// predictQueuedAgain updates the costs of the queued requests of remeasuredStreams, at most once per ExchangeInterval.
func (s *Stage) predictQueuedAgain(now time.Duration) {
	if len(s.remeasuredStreams) == 0 || now-s.predictedAgainAt < ExchangeInterval {
		return
	}
	var requests []*Request
	for _, pool := range s.pools {
		pool.queue.DeleteFunc(func(request *Request) bool {
			matches := request.unmeasuredLimit > 0 && slices.Contains(s.remeasuredStreams, request.Stream)
			if matches {
				requests = append(requests, request)
			}
			return matches
		})
	}
	s.remeasuredStreams, s.predictedAgainAt = nil, now
	for _, request := range requests {
		s.recordDequeue(request)
		s.predictCost(request)
		s.pushRequest(now, request)
	}
}

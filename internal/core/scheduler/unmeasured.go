package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// minMeasuredItems is the number of completed items from which the predicted cost of a stream's documents of one type is trusted.
const minMeasuredItems = 16

// One worker needs limitedBatchCount batches for those. Their setups at all stages may take maxLimitedSetupShare of a request's time.
const limitedBatchCount, maxLimitedSetupShare = 6, 0.5

// A safe batch takes at most safeTimeoutShare of the timeout. One within loneRunTimeTolerance times a lone item's run time is mostly setup.
const safeTimeoutShare, loneRunTimeTolerance = 0.75, 1.25

// computeUnmeasuredLimit returns the most requests of a batch with request, or 0 for no limit. The cost of a new stream's documents is a
// guess, and full batches of them could hold every worker for many deadlines. So beside reserved traffic, their batches grow with the evidence.
func (s *Stage) computeUnmeasuredLimit(request *Request) int32 {
	if request.Tier != TierSurplus || !s.profile().IsWarm() {
		return 0
	}
	if !s.canAffordLimitedBatches(request) {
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

func (s *Stage) canAffordLimitedBatches(request *Request) bool {
	return s.profile().SetupCost()*time.Duration(limitedBatchCount*len(s.chain.GetStages())) <= scaleDuration(request.History.TotalTime, maxLimitedSetupShare)
}

// computeStreamLimit returns the most items of the stream of request in an at_most_once batch, whose requests all fail if it times out.
// It does not use the predicted item cost, which lone requests do not tell from the setup, and which follows the documents of other streams.
func (s *Stage) computeStreamLimit(request *Request) int {
	if !s.canAffordLimitedBatches(request) {
		return s.maxBatch // admission has counted on full batches
	}
	// Each unmeasured document is assumed to take its request's whole time.
	return cmp.Or(s.safeItemCounts[request.Stream], int(safeTimeoutShare*float64(s.timeout)/float64(request.History.TotalTime)), 1)
}

// updateSafeBatchSize allows what fits the timeout at the time per item of a batch, or twice its items if it took about as long as a lone one.
func (s *Stage) updateSafeBatchSize(items []Item, runTime time.Duration) {
	if !s.isAtMostOnce() {
		return
	}
	factor := safeTimeoutShare * float64(s.timeout) / float64(runTime)
	if len(items) == 1 {
		s.loneRunTime = runTime
	}
	if runTime <= scaleDuration(s.loneRunTime, loneRunTimeTolerance) {
		factor = max(factor, 2)
	}
	scaleCount := func(itemCount int) int { return int(min(factor*float64(itemCount), float64(s.maxBatch))) }
	// Any one stream may have caused the whole run time.
	itemCounts := map[int]int{}
	for index := range items {
		if item := &items[index]; !item.isOmitted && s.safeItemCounts[item.stream] < s.maxBatch {
			itemCounts[item.stream]++
			s.safeItemCounts[item.stream] = max(s.safeItemCounts[item.stream], scaleCount(itemCounts[item.stream]), 1)
		}
	}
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

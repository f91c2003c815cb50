package scheduler

import (
	"cmp"
	"time"

	"example.com/vireo/internal/core/quota"
)

// This file describes a stage's reserved traffic, and its long batches, to the stages that share its slots.

// After reservationIdleTime without a reserved request, their recent rate counts as exactly 0.
const reservationIdleTime = 3 * trafficTimeConstant

// EstimateReservedNeed returns the slots that the requests within reservations need: their recent rate, and their queue by its deadlines.
func (s *Stage) EstimateReservedNeed() float64 {
	if s.isHeld {
		return 0
	}
	var needed float64
	if s.sampledAt < s.reservationIdleAt {
		needed = s.reservedWork / float64(trafficTimeConstant)
	}
	for _, class := range s.queuedClasses {
		for _, load := range class.Tiers[:quota.TierSurplus] {
			needed += float64(load.Work) / float64(max(class.MaxDeadline/fullLoadItemTimeDivisor, sharedNeedHorizon))
		}
	}
	return needed
}

// GetReservedDeadline returns the tightest deadline of the reserved streams that can reach the stage, or 0.
func (s *Stage) GetReservedDeadline() time.Duration { return s.reservedDeadline }

func (s *Stage) updateReservedDeadline() {
	s.reservedDeadline = 0
	for index, stream := range s.chain.GetStreams() {
		deadline := time.Duration(stream.DeadlineUs) * time.Microsecond
		isReserved := stream.ReservedRate > 0 && !stream.IsBackground() && !stream.IsPaused() && !s.isHeld && s.IsUsedBy(index)
		if isReserved && (s.reservedDeadline == 0 || deadline < s.reservedDeadline) {
			s.reservedDeadline = deadline
		}
	}
}

// EstimateBlockedDeadline returns the deadline below which a request cannot wait for a running or queued batch. It is at most that batch's deadline,
// since a stream needs no protection from itself, and the stage's own reservedDeadline, for which its queue keeps workers on short batches.
func (s *Stage) EstimateBlockedDeadline(now time.Duration) (deadline time.Duration) {
	for _, pool := range s.pools {
		for _, worker := range pool.workers {
			if len(worker.batches) == 0 || len(worker.batches[0].Items) == 0 {
				continue
			}
			batch := worker.batches[0]
			request, runTime := batch.Items[0].Request, batch.Predicted+max(now-batch.expectedAt, 0)
			if request.isUnmeasured || !batch.isPredicted {
				runTime = s.timeout
			}
			deadline = max(deadline, min(blockingDivisor*runTime, request.History.TotalTime))
		}
	}
	// A burst gets its slots before any of its batches runs.
	addQueued := func(load TierLoad, minDeadline time.Duration) {
		if load.Count > 0 {
			deadline = max(deadline, min(blockingDivisor*(s.plan.setup+load.Work/time.Duration(load.Count)), minDeadline))
		}
	}
	addQueued(TierLoad{int64(s.background.queuedCount), s.background.queuedWork}, Never)
	for _, class := range s.queuedClasses {
		for _, load := range class.Tiers {
			addQueued(load, class.MaxDeadline-class.MaxDeadline>>loadClassBits)
		}
	}
	return min(deadline, cmp.Or(s.reservedDeadline, Never))
}

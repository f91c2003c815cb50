package scheduler

import "time"

const (
	// An idle reservation replaces the tightest class in use if that has over idleDeadlineRatio times its deadline.
	// The batches of a closer class are short already, and it would lose its measured delays.
	idleDeadlineRatio = 4
	// Its short batches may cost negligibleLossShare of the stage's capacity. They may cost more only
	// while the queues of all stages take under 1/idleBacklogDivisor of the tightest deadline in use.
	negligibleLossShare = 0.1
	idleBacklogDivisor  = 2
)

// protectIdleReservation makes the deadline of an idle reserved stream the urgent class of measured, if full
// batches would make its next request late. Batches are not preempted, so that cannot wait for the request.
func (s *Stage) protectIdleReservation(measured *Measurements) {
	if measured.UrgentClass == noClass {
		return
	}
	fullBatchTime := s.plan.setup + time.Duration(s.maxBatch)*s.sumMeanItemCosts()
	limit := min(measured.UrgentDeadline/idleDeadlineRatio, 2*fullBatchTime)
	tightest := limit
	for index, stream := range s.chain.GetStreams() {
		deadline := time.Duration(stream.DeadlineUs) * time.Microsecond
		if deadline < tightest && deadline > s.plan.FixedTime && stream.ReservedRate > 0 && s.IsUsedBy(index) && s.canAffordShortBatches(deadline, measured) {
			tightest = deadline
		}
	}
	if tightest < limit {
		measured.UrgentClass, measured.UrgentDeadline = computeClassIndex(tightest), tightest
		s.classes[measured.UrgentClass].deadline = newMovingAverage(s.sampledAt, tightest, 0)
	}
}

// canAffordShortBatches reports whether the traffic in use can do without the capacity that one worker loses in batches that fit deadline.
func (s *Stage) canAffordShortBatches(deadline time.Duration, measured *Measurements) bool {
	computeEfficiency := func(itemTime time.Duration) float64 {
		return float64(itemTime) / float64(max(itemTime+s.plan.setup, 1))
	}
	fullItemTime := time.Duration(s.maxBatch) * s.sumMeanItemCosts()
	shortItemTime := min(max((deadline-s.plan.FixedTime)/2, s.sumMeanItemCosts()), fullItemTime)
	// Both rates are in item time per unit of time.
	fullRate := float64(s.usableWorkers) * computeEfficiency(fullItemTime)
	lostRate := computeEfficiency(fullItemTime) - computeEfficiency(shortItemTime)
	maxQueueTime := measured.UrgentDeadline / time.Duration(idleBacklogDivisor*len(s.chain.GetStages()))
	return lostRate <= negligibleLossShare*fullRate || s.queuedWork <= scaleDuration(maxQueueTime, fullRate-lostRate)
}

package scheduler

import "time"

// An idle reservation replaces the tightest class in use if that has over idleDeadlineRatio times its deadline.
// The batches of a closer class are short already, and it would lose its measured delays.
const idleDeadlineRatio = 4

// protectIdleReservation makes the deadline of an idle reserved stream the urgent class of measured, if full
// batches would make its next request late. Batches are not preempted, so that cannot wait for the request.
func (s *Stage) protectIdleReservation(measured *Measurements) {
	if measured.UrgentClass == noClass {
		return
	}
	fullBatchTime := s.plan.setup + time.Duration(s.maxBatch)*measured.MeanItemCost
	limit := min(measured.UrgentDeadline/idleDeadlineRatio, 2*fullBatchTime)
	tightest := limit
	for index, stream := range s.chain.GetStreams() {
		deadline := time.Duration(stream.DeadlineUs) * time.Microsecond
		if deadline < tightest && deadline > s.plan.FixedTime && stream.ReservedRate > 0 && s.IsUsedBy(index) {
			tightest = deadline
		}
	}
	if tightest < limit {
		measured.UrgentClass, measured.UrgentDeadline = computeClassIndex(tightest), tightest
		s.classes[measured.UrgentClass].deadline = newMovingAverage(s.sampledAt, tightest, 0)
	}
}

package vireov1

import "time"

// ComputeTimeLeft returns how long after the read of page began the deadline of record, one of its outcomes, is proven
// not to pass. The read began no later than the page's clock, so the time is never overstated.
func (page *ReadFeedResponse) ComputeTimeLeft(record *Effect) (timeLeft time.Duration, isProven bool) {
	completion := record.GetCompletion()
	// The log clock may have fallen behind since an earlier term.
	if completion.GetOutcome().GetCompletedLate() || record.RequestId.GetTerm() != page.Term || completion.GetMinDueClockUs() == 0 {
		return 0, false
	}
	// The bound has passed from the client's clock to the log clock, and from that to the reader's.
	driftUS := int64(2 * MaxClockDrift * float64(completion.DeadlineUs))
	return time.Duration(completion.MinDueClockUs-page.ClockUs-driftUS) * time.Microsecond, true
}

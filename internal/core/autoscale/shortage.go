package autoscale

import "time"

const (
	// At twice shortageMissRate, a shortage grows from 0 to 1 in shortageRiseTime.
	// Without misses it ends in the same time.
	shortageMissRate = 0.004
	shortageRiseTime = 30 * time.Second
	// Waits below 1/negligibleWaitDivisor of the slack explain misses only in part.
	negligibleWaitDivisor = 4
)

// ObserveOutcomes takes the outcomes of the tightest class in the last elapsed
// time. Where batches are long, such a request can miss its deadline just by
// waiting for one to end, although the work fits on average.
func (e *Estimator) ObserveOutcomes(elapsed time.Duration, outcomeCount, missCount int) {
	allowedMisses := float64(outcomeCount) * shortageMissRate
	// With little traffic one allowed miss weighs as much as a second, and a pause never weighs more.
	excessSeconds := min(min(elapsed.Seconds(), allowedMisses)*(float64(missCount)/allowedMisses-1), 1)
	e.shortage = min(max(e.shortage+excessSeconds/shortageRiseTime.Seconds(), 0), 1)
}

// divideShortage gives each stage the part of the shortage that is its part of the tightest class's wait.
func (e *Estimator) divideShortage(samples []Sample, urgentSlack time.Duration) {
	var totalWait time.Duration
	for _, sample := range samples {
		totalWait += sample.UrgentWait
	}
	totalWait = max(totalWait, urgentSlack/negligibleWaitDivisor, 1)
	for index, sample := range samples {
		e.meters[index].shortage = e.shortage * float64(sample.UrgentWait) / float64(totalWait)
	}
}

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

// saturation remembers a fleet that has proved too small, whatever the predicted work says:
// its late work alone would have kept every worker busy for a demandInterval, throughout maxBufferTime.
type saturation struct {
	// workerCount is 0 unless that was last seen within the history of a demandMeter, age ago.
	workerCount   int
	duration, age time.Duration
}

func (s *saturation) observe(elapsed time.Duration, sample Sample) {
	s.duration += elapsed
	s.age += elapsed
	if sample.LateWork <= time.Duration(sample.WorkerCount)*demandInterval {
		s.duration = 0
	}
	if s.duration >= maxBufferTime {
		*s = saturation{workerCount: sample.WorkerCount}
	} else if s.age > demandIntervals*demandInterval {
		s.workerCount = 0
	}
}

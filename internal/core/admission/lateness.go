package admission

import "time"

const (
	// A restraint of 0 trusts the plan. Below it the plan is taken to be
	// pessimistic, and above it optimistic.
	minRestraint, maxRestraint = -1.0, 1.0

	// lateShareTarget is the share of accepted requests that may be late while
	// others are refused. Misses concentrate in the tightest streams, so it is
	// well below the 1% that each stream is allowed.
	lateShareTarget = 0.0015
	// restraintGain is the change of restraint per second at twice the target.
	restraintGain = 0.25
	// maxLateExcess bounds the late share that counts, in multiples of the
	// target, so that one stall does not shut out traffic.
	maxLateExcess = 12.0
	// restraintRelease is the decrease per second while nothing is refused.
	restraintRelease = 1.0
	// floodStartRestraint applies when a flood first exceeds the plan. Lateness
	// shows only a deadline later, so the limit is approached from below.
	floodStartRestraint = 0.5
	// staleLateness excludes requests that missed their deadline long ago, and so say nothing about the present.
	staleLateness = 250 * time.Millisecond
)

// latenessFeedback corrects the plan for what its fluid model lacks: near full
// utilization, requests are late although the work fits on average.
//
// It acts on a tier only while that tier is already being refused. Otherwise a refusal
// would merely replace a small chance of a miss by a certain one.
type latenessFeedback struct {
	// restraints run from minRestraint to maxRestraint, by tier.
	restraints               [tierCount]float64
	finishedCount, lateCount float64
	wasFloodLimited          bool
}

func newLatenessFeedback() latenessFeedback {
	return latenessFeedback{restraints: [tierCount]float64{minRestraint, minRestraint, minRestraint}}
}

func (f *latenessFeedback) observeOutcome(lateness time.Duration) {
	if lateness < staleLateness {
		f.finishedCount++
		if lateness > 0 {
			f.lateCount++
		}
	}
}

// update folds in the outcomes of the last elapsed seconds.
func (f *latenessFeedback) update(elapsed float64, isLimited [tierCount]bool) {
	excess := f.lateCount/max(f.finishedCount, 1)/lateShareTarget - 1
	if isLimited[tierFlood] && !f.wasFloodLimited && f.restraints[tierFlood] >= 0 {
		f.restraints[tierFlood] = max(f.restraints[tierFlood], floodStartRestraint)
	}
	f.wasFloodLimited = isLimited[tierFlood] && f.restraints[tierFlood] >= 0
	for index := range f.restraints {
		change := -restraintRelease
		if isLimited[index] {
			change = restraintGain * min(excess, maxLateExcess)
		}
		f.restraints[index] = min(max(f.restraints[index]+change*elapsed, minRestraint), maxRestraint)
	}
	kept := 1 - getSmoothingWeight(elapsed, rateMemory)
	f.finishedCount, f.lateCount = kept*f.finishedCount, kept*f.lateCount
}

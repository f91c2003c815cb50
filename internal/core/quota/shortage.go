package quota

import (
	"math"
	"time"
)

// The unit of time is that of feedbackDeadlines. journal/quotas.md has the effect of each value.
const (
	// Per unit, a shortage's level rises by missGain times the miss share above its target, and by at most maxRise.
	missGain, maxRise = 4.0, 0.5
	// A level up to missBudget limits nothing, so a pause or a peak that barely fits causes no refusal.
	missBudget = 0.6
	// Of a rise, lastingShare remains. The rest only drains the backlog, and decays within drainUnits.
	lastingShare, drainUnits = 0.25, 2.0
	// MinUsableShare is the lowest share of a Limit.
	MinUsableShare = 0.2
	// The level falls ever faster once quietMisses were expected and fewer came, which is taken to need from drainUnits to maxQuietUnits.
	quietMisses, maxQuietUnits = 3.0, 10.0
	// priorRequests keeps a few misses from moving the level far.
	priorRequests = 50.0
)

// shortage is a proportional and integral controller of the miss share of one class and tier.
type shortage struct {
	// outcomes covers the time since the last update.
	outcomes Outcomes
	// level is the integral term, and drain the proportional one. pendingRise is what maxRise has postponed.
	level, drain, pendingRise float64
	// recentRequests decays within one unit.
	recentRequests float64
	unitsSinceMiss float64
}

func (s *shortage) update(elapsed, unit time.Duration, targetMissShare float64) {
	elapsedUnits := float64(elapsed) / float64(unit)
	s.recentRequests = s.recentRequests/(1+elapsedUnits) + s.outcomes.Requests
	// Once a deadline has passed without misses, a long deadline no longer delays the evidence.
	releaseUnits := elapsedUnits
	if s.unitsSinceMiss*feedbackDeadlines > 1 {
		releaseUnits = float64(elapsed) / float64(minFeedbackTime)
	}
	s.unitsSinceMiss += releaseUnits
	if s.outcomes.Misses > targetMissShare*s.outcomes.Requests { // a large stream always has some
		s.unitsSinceMiss = 0
	}
	s.pendingRise += missGain * s.outcomes.Misses / (s.recentRequests + priorRequests)
	rise := min(s.pendingRise, maxRise*elapsedUnits)
	s.pendingRise = min(s.pendingRise-rise, lastingShare*maxRise)
	s.outcomes = Outcomes{}

	s.drain /= 1 + releaseUnits/drainUnits
	if s.level > missBudget {
		s.drain += (1 - lastingShare) * rise
	}
	quietUnits := min(max(quietMisses/targetMissShare/(s.recentRequests+1), drainUnits), maxQuietUnits)
	quietRatio := s.unitsSinceMiss / quietUnits
	fall := missGain * targetMissShare * releaseUnits * (1 + quietRatio*quietRatio)
	s.level = min(max(s.level+rise-fall, 0), missBudget-math.Log(MinUsableShare)/lastingShare)
}

func (s *shortage) getUsableShare() float64 {
	if s.level <= missBudget {
		return 1
	}
	return max(math.Exp(-lastingShare*(s.level-missBudget)-s.drain), MinUsableShare)
}

// canRise reports whether the misses continue, and the share has yet to reach its minimum.
func (s *shortage) canRise() bool {
	return s.unitsSinceMiss < 1 && s.level > missBudget/2 && s.getUsableShare() > MinUsableShare
}

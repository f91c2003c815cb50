package admission

import "math"

// overloadLevel follows the work that one backlog causes to be refused. Its levels are in [0, 1].
type overloadLevel struct {
	// overload sets the margin on the backlog. currentOverload has a short memory, and sets the order of the queues.
	overload, currentOverload float64
	// overloadedSlacks is the time for which currentOverload has exceeded overloadThreshold.
	overloadedSlacks float64
}

// update takes the rise by the refusals of the last elapsedSlacks. The margin causes refusals itself, so after the start of an
// overload they sustain it only while hasSlowOutcomes shows that it is needed. idleShare is that of the stage's workers.
func (l *overloadLevel) update(elapsedSlacks, rise, idleShare float64, hasSlowOutcomes bool) {
	l.currentOverload = min(l.currentOverload*computeDecay(elapsedSlacks, currentOverloadSlacks)+rise, 1)
	if l.overloadedSlacks += elapsedSlacks; l.currentOverload <= overloadThreshold {
		l.overloadedSlacks = 0
	}
	decayRate := 1/overloadSlacks + math.Pow(idleShare, idleDecayExponent)/idleOverloadSlacks
	var floor float64
	switch {
	case l.overloadedSlacks <= overloadStartSlacks:
	case hasSlowOutcomes: // a short stall does not restore the whole margin
		rise = min(rise, elapsedSlacks/neededOverloadSlacks)
	default:
		decayRate, rise = decayRate+1/unneededOverloadSlacks, 0
		floor = min(l.overload, overloadThreshold) // no margin, but floods are still refused by rank
	}
	l.overload = min(max(l.overload*math.Exp(-elapsedSlacks*decayRate)+rise, floor), 1)
}

package admission

// overloadLevel follows the work that one backlog causes to be refused. Its levels are in [0, 1].
type overloadLevel struct {
	// currentOverload sets the order of the queues. overload is at most that, and sets the margin on the backlog.
	currentOverload, overload float64
	// relief is what overload stays below 1.
	relief float64
}

// update takes the rise by the refusals of the last elapsedSlacks. The margin causes refusals
// itself, so it is withdrawn during an overload unless hasSlowOutcomes shows that it is needed.
func (l *overloadLevel) update(elapsedSlacks, rise float64, hasSlowOutcomes bool) {
	l.currentOverload = min(l.currentOverload*computeDecay(elapsedSlacks, overloadSlacks)+rise, 1)
	switch {
	case l.currentOverload <= overloadThreshold:
		l.relief = 0
	case hasSlowOutcomes:
		l.relief = max(l.relief-elapsedSlacks/reliefSlacks, 0)
	default: // at overloadThreshold there is no margin, but floods are still refused by rank
		l.relief = min(l.relief+elapsedSlacks/reliefSlacks, 1-overloadThreshold)
	}
	l.overload = min(l.currentOverload, max(1-l.relief, overloadThreshold))
}

package admission

const (
	// An overload is complete once the refused work reaches overloadShare of what the workers serve in a class's slack.
	overloadShare = 0.15
	// Up to overloadThreshold, an overload has no margin and changes no order. A peak that nearly fits stays below it.
	overloadThreshold = 0.3
	// Refusals are forgotten within currentSlacks, and those that set the margin within marginSlacks.
	currentSlacks, marginSlacks = 2.0, 20.0
	// A backlog is full from fullShare of its limit. It is idle below idleShare of that and of the workers.
	fullShare, idleShare = 0.7, 0.1
	// In a complete overload, the backlog counts 1 + overloadMargin * exposure times.
	overloadMargin, maxExposure = 2.0, 2.0
	// It counts minBacklogFactor times without exposure, so that the stream which has filled it is refused first.
	minBacklogFactor = 0.75
	// rankOffset gives streams with ranks near 0 the same exposure.
	rankOffset = 0.1
)

// overloadLevel follows the work that one backlog causes to be refused. Once requests are refused anyway,
// a short queue serves as many as a long one, and leaves time for the errors of the model. Its levels are in [0, 1].
type overloadLevel struct {
	// current sets the order of the queues, and remembered the margin.
	current, remembered float64
}

// update takes the rise by the refusals of the last elapsedSlacks. The margin causes refusals itself, so they sustain it only if isNeeded.
func (l *overloadLevel) update(elapsedSlacks, rise float64, isNeeded, isIdle bool) {
	l.current = min(l.current*computeDecay(elapsedSlacks, currentSlacks)+rise, 1)
	if isIdle {
		elapsedSlacks *= marginSlacks
	}
	l.remembered *= computeDecay(elapsedSlacks, marginSlacks)
	if isNeeded {
		l.remembered = min(l.remembered+rise, 1)
	}
}

// getMarginLevel returns at least overloadThreshold while requests are refused, at which floods are refused by rank without a margin.
func (l *overloadLevel) getMarginLevel() float64 {
	return max(l.remembered, min(l.current, overloadThreshold))
}

// computeBacklogFactor returns how many times a backlog with level counts for a request with exposure.
func computeBacklogFactor(level, exposure float64) float64 {
	factor := min(minBacklogFactor+(1-minBacklogFactor)*exposure, 1)
	if level < overloadThreshold {
		return factor
	}
	return max(factor+overloadMargin*exposure*(level-overloadThreshold)/(1-overloadThreshold), compareExposure(exposure))
}

// compareExposure returns the factor on the waits of a request with exposure, relative to a mean request.
func compareExposure(exposure float64) float64 {
	return (1 + overloadMargin*exposure) / (1 + overloadMargin)
}

package scheduler

import (
	"math/bits"
	"time"
)

const (
	// Each doubling of the deadline is divided into 2^classBits classes.
	classBits  = 1
	classCount = 64 << classBits
	// classIdleTimeout is how long after its last request a class counts as active.
	classIdleTimeout = 10 * time.Second

	// targetMissRate leaves room below the promised 1% for the sampling error
	// of small streams, and for the misses that the limits below leave uncorrected.
	targetMissRate = 0.004
	// Margins are shares of slack.
	initialMargin, minMargin, maxMargin = 0.08, 0.02, 0.4
	maxReserveShare                     = 0.6

	feedbackInterval = 100 * time.Millisecond
	// maxExcessSeconds limits the effect of one pause to the misses allowed in that time.
	maxExcessSeconds = 4
	// overloadExcess is the negative excess that unwinds a margin under overload.
	overloadExcess = -4
	// spareDecay slows the fall of a margin while the spare margin hides its misses.
	spareDecay = 0.25
	// The gain starts at 1 + settlingSeconds/2 times its final value.
	settlingSeconds = 8
)

// deadlineClass holds the margin of the requests with similar deadlines.
//
// Errors correlate across stages and include delays that no stage sees, so the
// margin is not derived from the predictor. It is the integral of the class's
// end-to-end miss rate above the target.
type deadlineClass struct {
	margin float64
	// deadline is the mean time from Add to the deadline, last sampled at activeAt.
	deadline movingAverage
	activeAt time.Duration

	// outcomes and misses are counted since adjustedAt.
	outcomes, misses int
	adjustedAt       time.Duration
	// observedSeconds is the sum of the weights of all adjustments.
	observedSeconds float64
}

// getNominalDeadline returns the deadline that request was submitted with, as far
// as it is known. One that was delayed before Add has less time than its stream allows.
func (p *deadlinePolicy) getNominalDeadline(request *Request) time.Duration {
	tightest := time.Duration(p.scheduler.chain.Streams[request.Stream].GetMinDeadlineUs()) * time.Microsecond
	return max(request.totalTime(), tightest, time.Millisecond)
}

func computeClassIndex(deadline time.Duration) uint8 {
	exponent := bits.Len64(uint64(deadline)) - 1
	return uint8(exponent<<classBits | int(deadline>>(exponent-classBits))&(1<<classBits-1))
}

// computeReserve returns the slack that a request of class leaves unspent, given
// the wait that is expected. Each millisecond of it makes batches smaller, which
// lengthens the waits, so the total is limited, and more so under overload.
func (p *deadlinePolicy) computeReserve(class *deadlineClass, deadline, wait time.Duration) time.Duration {
	slack := max(deadline-p.plan.fixedTime, 0)
	limit := scaleDuration(slack, maxReserveShare*(1-p.load.pressure/2))
	return min(wait+scaleDuration(slack, class.margin+p.load.spareMargin), limit)
}

// findTightestClass returns the active class with the shortest deadline above
// minDeadline, or -1.
func (p *deadlinePolicy) findTightestClass(now, minDeadline time.Duration) int {
	for i := range p.classes {
		if class := &p.classes[i]; class.deadline.value() > minDeadline && now-class.activeAt < classIdleTimeout {
			return i
		}
	}
	return -1
}

// countOutcome reports whether an adjustment is due.
func (c *deadlineClass) countOutcome(now time.Duration, isMiss bool) bool {
	c.outcomes++
	if isMiss {
		c.misses++
	}
	return now-c.adjustedAt >= feedbackInterval
}

// adjustMargin integrates the misses above the target. headroom, in [0, 1],
// scales increases: a larger margin means smaller batches, which a fleet without
// room for them would turn into a backlog and far more misses.
func (c *deadlineClass) adjustMargin(now time.Duration, gain, headroom float64, level loadLevel) {
	expectedMisses := float64(c.outcomes) * targetMissRate
	// In a class with little traffic, one expected miss weighs as much as a second.
	weight := min((now - c.adjustedAt).Seconds(), expectedMisses)
	excess := weight * (float64(c.misses)/expectedMisses - 1)
	switch isRaised := c.margin > initialMargin; {
	case level == loadOverloaded && isRaised:
		excess = weight * overloadExcess
	case level == loadOverloaded, level == loadSpare && excess < 0 && !isRaised:
		excess = 0 // these outcomes do not show which margin a busy fleet needs
	case level == loadSpare && excess < 0:
		excess *= spareDecay
	case excess > 0:
		excess = headroom * min(excess, maxExcessSeconds)
	}
	c.observedSeconds += weight
	c.margin = clamp(c.margin+gain*(1+settlingSeconds/(2+c.observedSeconds))*excess, minMargin, maxMargin)
	c.outcomes, c.misses, c.adjustedAt = 0, 0, now
}

func clamp(value, lower, upper float64) float64 { return min(max(value, lower), upper) }

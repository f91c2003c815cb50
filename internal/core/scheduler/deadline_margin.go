package scheduler

import (
	"math"
	"math/bits"
	"time"

	pb "example.com/vireo/api/vireov1"
)

const (
	// Each doubling of the deadline is divided into 2^classBits classes.
	classBits  = 1
	classCount = 64 << classBits
	// classIdleTimeout is how long after its last request a class counts as active.
	classIdleTimeout = 10 * time.Second

	// targetMissRate leaves room below the promised 1% for the sampling error
	// of small streams.
	targetMissRate = 0.006
	// maxMargin is a share of slack.
	maxMargin = 0.15

	feedbackInterval = 100 * time.Millisecond
	// maxExcessSeconds limits the effect of one pause to the misses allowed in that time.
	maxExcessSeconds = 1
	// overloadExcess is the negative excess that unwinds a margin under overload.
	overloadExcess = -4
)

// deadlineClass holds the margin of the requests with similar deadlines.
//
// Budgets minimize the misses of all requests together, from the delays of the
// tightest class. The margin protects a class that this serves badly. It is the
// integral of the class's miss rate above the target, and usually 0.
type deadlineClass struct {
	margin float64
	// outcomes and misses are counted since adjustedAt.
	outcomes, misses int
	adjustedAt       time.Duration
}

// getNominalDeadline returns the deadline that request was submitted with, as far
// as it is known. One that was delayed on its way to the leader has less time than its stream allows.
func getNominalDeadline(chain *pb.Chain, stream int, totalTime time.Duration) time.Duration {
	var tightest time.Duration
	if stream < len(chain.GetStreams()) { // a stage may learn of a new stream after its first request
		tightest = time.Duration(chain.Streams[stream].GetMinDeadlineUs()) * time.Microsecond
	}
	return max(totalTime, tightest, time.Millisecond)
}

func computeClassIndex(deadline time.Duration) uint8 {
	exponent := bits.Len64(uint64(deadline)) - 1
	return uint8(exponent<<classBits | int(deadline>>(exponent-classBits))&(1<<classBits-1))
}

// computeMargin returns the slack that a request of class keeps out of its budgets.
func (c *chainBudget) computeMargin(class uint8, deadline time.Duration) time.Duration {
	return scaleDuration(max(deadline-c.FixedTime, 0), float64(c.Margins[class])*(maxMargin/math.MaxUint8))
}

// countOutcome reports whether an adjustment is due.
func (c *deadlineClass) countOutcome(now time.Duration, isMiss bool) bool {
	c.outcomes++
	if isMiss {
		c.misses++
	}
	return now-c.adjustedAt >= feedbackInterval
}

// adjustMargin integrates the misses above the target. headroom, in [-1, 1],
// scales increases: a larger margin means smaller batches, which a fleet without
// room for them would turn into a backlog and far more misses.
func (c *deadlineClass) adjustMargin(now time.Duration, gain, headroom float64, isOverloaded bool) {
	excess, weight := computeExcessMisses(now-c.adjustedAt, c.outcomes, c.misses, targetMissRate)
	if isOverloaded {
		excess = weight * overloadExcess
	} else if excess > 0 {
		excess = headroom * min(excess, maxExcessSeconds)
	}
	c.margin = clamp(c.margin+gain*excess, 0, maxMargin)
	c.outcomes, c.misses, c.adjustedAt = 0, 0, now
}

// computeExcessMisses returns the misses above missRate, in seconds of the misses
// that it allows, and the seconds that the sample counts for.
func computeExcessMisses(elapsed time.Duration, outcomes, misses int, missRate float64) (excess, weight float64) {
	expectedMisses := float64(outcomes) * missRate
	// In a class with little traffic, one expected miss weighs as much as a second.
	weight = min(elapsed.Seconds(), expectedMisses)
	return weight * (float64(misses)/expectedMisses - 1), weight
}

func clamp(value, lower, upper float64) float64 { return min(max(value, lower), upper) }

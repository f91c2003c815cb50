package scheduler

import (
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

	// feedbackInterval is the shortest time over which outcomes are counted.
	feedbackInterval = 100 * time.Millisecond
)

// outcomeCounter holds the outcomes of the tightest class since startedAt.
type outcomeCounter struct {
	outcomes, misses int
	startedAt        time.Duration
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

// computeExcessMisses returns the misses above missRate, in seconds of the misses
// that it allows, and the seconds that the sample counts for.
func computeExcessMisses(elapsed time.Duration, outcomes, misses int, missRate float64) (excess, weight float64) {
	expectedMisses := float64(outcomes) * missRate
	// In a class with little traffic, one expected miss weighs as much as a second.
	weight = min(elapsed.Seconds(), expectedMisses)
	return weight * (float64(misses)/expectedMisses - 1), weight
}

func clamp(value, lower, upper float64) float64 { return min(max(value, lower), upper) }

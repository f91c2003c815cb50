package scheduler

import (
	"math"
	"time"
)

const (
	// A surge is an offered rate above surgeFactor times the sum of the reserved rates.
	surgeFactor = 1.25
	// toleratedMissRate is the share of the tightest class that a price may make late.
	toleratedMissRate = 0.01
	// At twice that rate, the limit falls from maxPrice to minPrice in limitFallTime.
	// Without misses it recovers in the same time.
	limitFallTime = 2 * time.Second
	// backlogRelease is the share of priceLimit.strength that one delayed urgent batch removes.
	backlogRelease = 0.1
)

// priceLimit bounds the prices while a surge makes the tightest class miss too often.
//
// A high price makes that class give up its reserve, so that the backlog of a
// burst drains. That suits a burst which the fleet can absorb. Under a larger
// one it would serve one stream's surplus with the deadlines of the others,
// whereas with the limit the backlog grows until admission refuses that surplus.
// Without a surge there is no surplus to refuse, and so no limit.
type priceLimit struct {
	// strength, in [0, 1], is the integral of the miss rate above toleratedMissRate.
	strength float64
	// offeredRate is per second. offerCount is the number of offered requests since it was updated.
	offeredRate float64
	offerCount  int
	isSurging   bool
}

func (l *priceLimit) measureSurge(elapsed time.Duration, reservedRate float64) {
	l.offeredRate, l.offerCount = smooth(l.offeredRate, float64(l.offerCount)/elapsed.Seconds(), elapsed, demandTimeConstant), 0
	l.isSurging = reservedRate > 0 && l.offeredRate > surgeFactor*reservedRate
}

// observeOutcomes takes the outcomes of the tightest class in the last elapsed time.
func (l *priceLimit) observeOutcomes(elapsed time.Duration, outcomes, misses int, gain float64) {
	if !l.isSurging {
		misses = 0
	}
	excess, _ := computeExcessMisses(elapsed, outcomes, misses, toleratedMissRate)
	l.strength = clamp(l.strength+gain*excess/limitFallTime.Seconds(), 0, 1)
}

// release reports that urgent requests are queued behind each other. Their
// misses then come from that backlog, which only larger batches clear.
func (l *priceLimit) release(batchCount uint64) {
	l.strength *= math.Pow(1-backlogRelease, float64(batchCount))
}

// computeLogPrice returns the limit, relative to saturatedPrice.
func (l *priceLimit) computeLogPrice() float64 {
	return math.Log(maxPrice/saturatedPrice) + l.strength*math.Log(minPrice/maxPrice)
}

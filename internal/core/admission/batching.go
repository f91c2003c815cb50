package admission

import "example.com/vireo/internal/core/scheduler"

const (
	// batchingMemory is the time constant of a batchShare, in seconds.
	batchingMemory = 0.2
	// From maxShedTime seconds of shed work on, no correction raises the capacity.
	maxShedTime = 0.1
)

// batchShare is the recent mean share of a batch that one request takes.
type batchShare struct {
	// batches and requests decay with batchingMemory.
	batches, requests float64
}

func (s *batchShare) decay(elapsed float64) {
	if s.requests >= minCostSamples {
		kept := 1 - getSmoothingWeight(elapsed, batchingMemory)
		s.batches, s.requests = kept*s.batches, kept*s.requests
	}
}

// batchingCorrection compares the batches that the scheduler plans with those
// that streamTraffic assumes. The latter are of one size at every stage, whereas the
// scheduler gives a bottleneck the slack that the other stages can spare.
type batchingCorrection struct {
	// assumed covers the accepted requests, and planned those that reached each stage.
	assumed batchShare
	planned []batchShare
	// sampled holds the scheduler's counters at the last update.
	sampled []scheduler.StageLoad
	// shedTime is the seconds that the shed work of each stage would take its workers, summed.
	shedTime float64
}

func newBatchingCorrection(stageCount int) batchingCorrection {
	return batchingCorrection{planned: make([]batchShare, stageCount), sampled: make([]scheduler.StageLoad, stageCount)}
}

func (c *batchingCorrection) addRequest(assumedBatchSize float64) {
	c.assumed.batches += 1 / max(assumedBatchSize, 1)
	c.assumed.requests++
}

func (c *batchingCorrection) update(elapsed float64, loads []scheduler.StageLoad) {
	c.assumed.decay(elapsed)
	c.shedTime = 0
	for stage, load := range loads {
		planned := &c.planned[stage]
		planned.batches += load.PlannedBatches - c.sampled[stage].PlannedBatches
		planned.requests += load.Requests - c.sampled[stage].Requests
		planned.decay(elapsed)
		c.shedTime += load.ShedWork.Seconds() / float64(max(load.Workers, 1))
	}
	c.sampled = loads
}

// getFactor returns the planned batches of stage per assumed one. The scheduler
// also plans small batches to use idle workers, so the factor exceeds 1 only while
// it keeps them small under a backlog. Shed work shows that the larger batches do not
// suffice, and brings a lower factor back to 1.
func (c *batchingCorrection) getFactor(stage int) float64 {
	planned := c.planned[stage]
	if planned.requests == 0 || c.assumed.batches == 0 {
		return 1
	}
	factor := planned.batches / planned.requests * c.assumed.requests / c.assumed.batches
	return min(max(factor, min(c.shedTime/maxShedTime, 1)), 1+c.sampled[stage].SurgeProtection)
}

package scheduler

import "time"

// Workers differ in their speed and in their links, and the tightest class needs only some of them. So an
// urgent batch takes the fastest ready worker, and one with time to spare the slowest, which keeps that
// one away from urgent work for as long as it runs. journal/worker-choice.md has the measurements.

const (
	// Worker.excessLatency is a mean over latencySampleCount batches. One counts as at most maxLatencyRatio medians.
	latencySampleCount, maxLatencyRatio = 12, 6
	// A worker overtakes one that is slower by some time, unless that has been ready for
	// overtakeFactor times as long. Every worker of an idle pool thus keeps being measured.
	overtakeFactor = 32
	// A worker in another zone counts as slower by crossZoneCost, since those bytes have a price.
	crossZoneCost = 2 * time.Millisecond
)

// recordLatency takes the time that one batch and its result spent in transit.
func (w *Worker) recordLatency(latency time.Duration) {
	median := w.pool.stage.medianLatency.value()
	w.excessLatency += (min(latency, maxLatencyRatio*median) - median - w.excessLatency) / latencySampleCount
}

// estimateExcessTime returns how much later than a typical worker w would answer a batch of the least item time.
func (w *Worker) estimateExcessTime() time.Duration {
	plan := &w.pool.stage.plan
	return scaleDuration(plan.setup+plan.MinItemTime, w.slowdown()-1) + w.excessLatency
}

// findSlowestWorker returns the slowest worker that is ready for a full batch, or selected if none is slower.
func (p *Pool) findSlowestWorker(now time.Duration, selected *Worker, maxStartDeviation time.Duration) *Worker {
	for _, set := range [...]workerSet{p.idle, p.prefetchable} {
		for _, worker := range set {
			// Its batch may have stalled. At an at_most_once stage, its loss would put the next one in doubt too.
			isRisky := len(worker.batches) > 0 && (worker.freeAt <= now || p.stage.isAtMostOnce())
			leavesZone := worker.Machine.isInOtherZone() && !selected.Machine.isInOtherZone()
			if worker.excessTime > selected.excessTime && !leavesZone && !isRisky && worker.takesFullBatches() && worker.startDeviation() <= maxStartDeviation {
				selected = worker
			}
		}
	}
	return selected
}

package admission

import (
	"math"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/scheduler"
)

const (
	// A class's efficiency is a mean over at least efficiencySeconds with a queue, efficiencyRounds batches of each worker, and
	// efficiencyBatches in all. It also covers efficiencySlackShare of the class's slack, to which a shorter dip does not matter.
	efficiencySeconds, efficiencyRounds, efficiencyBatches = 0.3, 2, 8
	efficiencySlackShare                                   = 0.25
	// Time without a queue counts as predicted, with unqueuedWeight. So the next burst starts from what the last one has shown.
	unqueuedWeight = 0.2
	// minEfficiency bounds the effect of a pause.
	minEfficiency = 1.0 / 3
)

// efficiencyMeter compares the predicted work that leaves a stage's queue with the time of its workers, while none of them
// lacks work. It covers whatever the cost model omits: stalls, hedges, batches smaller than planned, and slow dispatching.
type efficiencyMeter struct {
	// load was first seen elapsed seconds ago.
	load    scheduler.StageLoad
	elapsed float64
	// runningWork is the predicted work that has left the queue, and that the workers cannot have run yet.
	runningWork float64
}

// efficiencySample is the share of the predicted throughput that a stage has lost, which may be negative, and its weight in seconds.
type efficiencySample struct{ lostShare, weight float64 }

// takeSample takes the load of the whole pool, the setupWork of a mean request, and the minWork that a running one is sure to take.
// The weight is 0 until a queue has changed.
func (m *efficiencyMeter) takeSample(elapsed float64, load scheduler.StageLoad, maxBatch int, setupWork, minWork float64) efficiencySample {
	previous := m.load
	m.elapsed += elapsed
	if m.elapsed == 0 || load.Queued > 0 && load.Queued == previous.Queued && load.Requests == previous.Requests && load.Workers == previous.Workers {
		return efficiencySample{}
	}
	elapsed, m.elapsed, m.load = m.elapsed, 0, load
	hasQueue := func(load scheduler.StageLoad) bool {
		return load.Workers > 0 && float64(load.Queued) >= max(float64(maxBatch), load.Workers) && float64(load.Running) >= load.Workers
	}
	servedCount := int(load.Requests-previous.Requests) + previous.Queued - load.Queued
	servedWork := (load.ItemWork - previous.ItemWork + previous.QueuedWork - load.QueuedWork).Seconds() + float64(servedCount)*setupWork
	// Work is credited while it runs. Workers that start their batches together would otherwise show a loss until the next round.
	startedWork, workerTime := m.runningWork+max(servedWork, 0), previous.Workers*elapsed
	m.runningWork = min(max(startedWork-workerTime, 0), float64(load.Running)*minWork)
	if !hasQueue(previous) {
		return efficiencySample{weight: unqueuedWeight * elapsed}
	}
	lostShare := 1 - (startedWork-m.runningWork)/workerTime
	if !hasQueue(load) { // the workers may have run out of work
		lostShare = min(lostShare, 0)
	}
	return efficiencySample{lostShare, elapsed}
}

// updateEfficiency follows observeLoad.
func (q *stageQueue) updateEfficiency(elapsed float64, costs *stageCosts) {
	setupWork := q.setupWork.getValue(costs.setupWork[0])
	minWork := (costs.meanItemWork + setupWork) * max(1-errorDeviations*math.Sqrt(costs.itemVariance+costs.batchVariance), 0)
	sample := q.efficiency.takeSample(elapsed, q.load, int(costs.maxBatch), setupWork, minWork)
	rounds := max(efficiencyRounds, efficiencyBatches/max(q.load.Workers, 1))
	minSeconds := max(efficiencySeconds, rounds*costs.runTimes[q.findLoosestClass(quota.TierSurplus)])
	for class, slack := range costs.slacks {
		gain := 1 - computeDecay(sample.weight, max(minSeconds, efficiencySlackShare*slack))
		// The bound keeps a queue that was cancelled or moved from hiding later losses.
		q.lostShares[class] = max(q.lostShares[class]+gain*(sample.lostShare-q.lostShares[class]), 0)
	}
}

// getEffectiveWorkers returns the predicted work that the stage serves per second, for a request of tier and class with slack.
// Missing workers are expected to stay so for maxOutage, which matters little to a long slack.
func (q *stageQueue) getEffectiveWorkers(tier quota.Tier, class int, slack float64) float64 {
	workers := q.workers - q.missingWorkers*min(maxOutage.Seconds()/slack, 1)
	if tier == quota.TierReserved { // lostShares depends on the surplus of other streams, which must not shrink a reservation
		return workers
	}
	return workers * min(max(1-q.lostShares[class], minEfficiency), 1)
}

package admission

import "example.com/vireo/internal/core/scheduler"

const (
	// The efficiency is a mean over efficiencySeconds with a queue, efficiencyRounds batches of each worker, and efficiencyBatches in all.
	efficiencySeconds, efficiencyRounds, efficiencyBatches = 0.3, 2, 8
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
	// These sums are in worker seconds, and decay alike.
	servedWork, workerTime float64
}

// observeLoad takes the load of the whole pool, the setupWork of a mean request, and the runTime of a batch.
func (m *efficiencyMeter) observeLoad(elapsed float64, load scheduler.StageLoad, maxBatch int, setupWork, runTime float64) {
	previous := m.load
	if m.elapsed += elapsed; load.Requests == previous.Requests && load.Queued == previous.Queued && load.Workers == previous.Workers && load.Queued > 0 {
		return
	}
	elapsed, m.elapsed, m.load = m.elapsed, 0, load
	if previous.Workers == 0 {
		return
	}
	workers := float64(previous.Workers)
	hasQueue := func(load scheduler.StageLoad) bool {
		return load.Queued >= max(maxBatch, load.Workers) && load.Running >= load.Workers
	}
	servedCount := int(load.Requests-previous.Requests) + previous.Queued - load.Queued
	servedWork := (load.ItemWork - previous.ItemWork + previous.QueuedWork - load.QueuedWork).Seconds() + float64(servedCount)*setupWork
	switch {
	case !hasQueue(previous):
		elapsed *= unqueuedWeight
		servedWork = workers * elapsed
	case !hasQueue(load): // the workers may have run out of work
		servedWork = max(servedWork, workers*elapsed)
	}
	kept := computeDecay(elapsed, max(efficiencySeconds, runTime*max(efficiencyRounds, efficiencyBatches/workers)))
	m.servedWork, m.workerTime = kept*m.servedWork+max(servedWork, 0), kept*m.workerTime+workers*elapsed
}

// getValue returns the share of the predicted throughput that the workers reach.
func (m *efficiencyMeter) getValue() float64 {
	if m.workerTime == 0 {
		return 1
	}
	return min(max(m.servedWork/m.workerTime, minEfficiency), 1)
}

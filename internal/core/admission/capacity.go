package admission

import (
	"fmt"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
)

// workerCount is the peak of a stage's usable workers over about grantLifetime.
// After a stall all of them look overdue for a moment, and a real loss shows in the backlog.
type workerCount struct {
	count  float64
	seenAt time.Duration
}

func (w *workerCount) observe(now time.Duration, count float64) {
	if count >= w.count || now-w.seenAt > grantLifetime {
		w.count, w.seenAt = count, now
	}
}

// isWarm reports whether the costs of some route are known.
func (c *Controller) isWarm() bool { return slices.ContainsFunc(c.routes, c.model.IsWarmOn) }

func (c *Controller) listUnavailableStages() (stages route.Set) {
	for stage, workers := range c.workers {
		if workers.count == 0 {
			stages |= 1 << stage
		}
	}
	return stages
}

// updateCosts derives each stream's cost per request, and the capacity: the
// whole-chain work per second at which the first stage is saturated.
func (c *Controller) updateCosts(elapsed float64) {
	meanItemWork := getMeanItemWork(c.streams)
	setupTime, maxBatch := c.getBatching()
	var itemWorkRate, batchRate float64
	var stageBatchRates [pb.MaxStageCount]float64
	for index := range c.streams {
		stream := &c.streams[index]
		stream.updateCost(meanItemWork, setupTime, maxBatch)
		itemWorkRate += stream.rate * stream.itemWork
		batchRate += stream.rate / stream.batchSize
		for stage := range c.routes[index].All() {
			stageBatchRates[stage] += stream.rate / stream.batchSize
		}
	}
	offeredWork := floats.Sum(c.stageWork)
	if !c.isWarm() || offeredWork < minimumWork || itemWorkRate < minimumWork {
		return // an idle cell keeps its last capacity
	}
	var utilization float64
	clear(c.stageShares[:])
	for stage, work := range c.stageWork {
		if stageBatchRates[stage] == 0 || c.workers[stage].count == 0 {
			continue // no admitted request passes it
		}
		c.stageShares[stage] = stageBatchRates[stage] / batchRate
		stageRate := itemWorkRate*work/offeredWork + c.batching.getFactor(stage)*stageBatchRates[stage]*c.model.SetupCost(stage).Seconds()
		c.setupFactors[stage] = stageRate / max(itemWorkRate*work/offeredWork, minimumWork)
		utilization = max(utilization, stageRate/max(c.workers[stage].count, minimumWork))
	}
	if utilization == 0 {
		return
	}
	c.capacity = (itemWorkRate + batchRate*setupTime) / utilization
	for index := range c.streams {
		c.streams[index].updateProtectedRate(elapsed, meanItemWork)
	}
}

// sumQueuedWork returns the whole-chain work that would take as long to serve
// as the queues of all stages, one after the other. Shed work runs in full
// batches and delays no other, so it is counted apart and without setup.
func (c *Controller) sumQueuedWork(loads []scheduler.StageLoad) (queuedWork, shedWork float64) {
	for stage, load := range loads {
		scale := c.stageShares[stage] * c.capacity / max(c.workers[stage].count, minimumWork)
		queuedWork += (load.QueuedWork - load.ShedWork).Seconds() * c.setupFactors[stage] * scale
		shedWork += load.ShedWork.Seconds() * scale
	}
	return queuedWork, shedWork
}

// getBatching returns the longest route's setup time in seconds, and the batch size at
// which that setup costs as much per request as it does with full batches.
func (c *Controller) getBatching() (setupTime, maxBatch float64) {
	if !c.isWarm() {
		return 0, 1
	}
	var setupPerItem float64
	for index := range slices.MaxFunc(c.routes, func(a, b route.Set) int { return a.Len() - b.Len() }).All() {
		stage := c.chain.Stages[index]
		setup := max(c.model.SetupCost(index).Seconds(), minimumWork)
		setupTime += setup
		setupPerItem += setup / float64(stage.MaxBatch)
	}
	return setupTime, setupTime / setupPerItem
}

// CheckReservations returns an error if next raises the reserved work above
// what the present fleet can serve. It accepts any chain while the model is cold.
func (c *Controller) CheckReservations(next *pb.Chain) error {
	if c.capacity == 0 {
		return nil
	}
	meanItemWork := getMeanItemWork(c.streams)
	setupTime, maxBatch := c.getBatching()
	var currentWork, nextWork float64
	for index, stream := range next.Streams {
		var traffic streamTraffic
		if index < len(c.streams) {
			traffic = c.streams[index]
			currentWork += traffic.reservedRate * traffic.work
		}
		traffic.configure(stream, c.cellCount)
		traffic.updateCost(meanItemWork, setupTime, maxBatch)
		nextWork += traffic.reservedRate * traffic.work
	}
	if nextWork > c.capacity && nextWork > currentWork*(1+1e-9) {
		return fmt.Errorf("the reserved rates need %.0f%% of the fleet's capacity; add workers or lower reserved_rate",
			math.Ceil(100*nextWork/c.capacity))
	}
	return nil
}

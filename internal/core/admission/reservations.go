package admission

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// streamLoad is the traffic that one stream offers to a cell, in multiples of its usual request.
type streamLoad struct {
	// offeredRate is per second. offeredCount is the traffic since its last update.
	offeredRate, offeredCount float64
	// usualWork is that of a usual request, by stage.
	usualWork [pb.MaxStageIDCount]movingMean
	// shortfall is the share of the reserved rate that the fleet cannot serve.
	shortfall float64
}

func (l *streamLoad) recordOffer(offer *wire.StreamDemand) {
	l.offeredCount += float64(offer.UsualRequests)
	for stage := range min(len(offer.StageWork), len(l.usualWork)) {
		l.usualWork[stage].add(float64(offer.StageWork[stage]), float64(offer.UsualRequests))
	}
}

func (l *streamLoad) update(elapsed, timeConstant float64) {
	l.offeredRate, l.offeredCount = (l.offeredRate*timeConstant+l.offeredCount)/(timeConstant+elapsed), 0
}

// reservationUse holds the workers that a stream has reserved at one stage, and the share of them that it uses.
type reservationUse struct{ workers, usedShare float64 }

// updateShortfalls shrinks the reservations at each stage by one factor, until the parts in use fit its workers.
func (c *Controller) updateShortfalls() {
	var uses []reservationUse
	for stage := range c.queues {
		queue := &c.queues[stage]
		longestDeadline := convertToSeconds(c.capacity.deadlinesUs[queue.findLoosestClass(scheduler.TierSurplus)])
		if queue.measuredWork <= shortfallDeadlineShare*longestDeadline*queue.workers && !queue.isSaturated() {
			queue.shortfall = 0 // short queues overrule the model
			continue
		}
		uses = uses[:0]
		for index, settings := range c.chain.Streams {
			stream, rate := &c.streams[index], settings.ReservedRate/float64(c.cellCount)
			if rate > 0 && stream.route.Contains(stage) {
				uses = append(uses, reservationUse{rate * stream.load.usualWork[stage].getValue(0), min(stream.load.offeredRate/rate, 1)})
			}
		}
		queue.shortfall = 1 - findReservationFactor(uses, queue.workers)
	}
	for index := range c.chain.Streams {
		load := &c.streams[index].load
		load.shortfall = 0
		for stage := range c.streams[index].route.All() {
			if load.usualWork[stage].getValue(0) > 0 {
				load.shortfall = max(load.shortfall, c.queues[stage].shortfall)
			}
		}
	}
}

// findReservationFactor returns the largest factor up to 1 for which the sum of
// workers * min(usedShare, factor) is at most capacity. It reorders uses.
func findReservationFactor(uses []reservationUse, capacity float64) float64 {
	var reserved, used float64
	for _, use := range uses {
		reserved, used = reserved+use.workers, used+use.workers*use.usedShare
	}
	if used <= capacity {
		return 1
	}
	slices.SortFunc(uses, func(a, b reservationUse) int { return cmp.Compare(a.usedShare, b.usedShare) })
	for _, use := range uses {
		if use.usedShare*reserved > capacity {
			return capacity / reserved
		}
		reserved, capacity = reserved-use.workers, capacity-use.workers*use.usedShare
	}
	return 1
}

// GetReservationShortfall returns the share by which the reservations at stage have shrunk for lack of workers.
func (c *Controller) GetReservationShortfall(stage int) float64 { return c.queues[stage].shortfall }

// CheckReservations returns an error if next raises the reserved work above
// what the present fleet can serve. It accepts any chain while the model is cold.
func (c *Controller) CheckReservations(next *pb.Chain) error {
	if !slices.ContainsFunc(route.ListStreamRoutes(c.chain), c.model.IsWarmOn) || len(next.Stages) != len(c.queues) {
		return nil
	}
	if needed := c.computeReservedShare(next); needed > 1 && needed > c.computeReservedShare(c.chain)*(1+1e-9) {
		return fmt.Errorf("the reserved rates need %.0f%% of the fleet's capacity; add workers or lower reserved_rate", math.Ceil(100*needed))
	}
	return nil
}

// computeReservedShare returns the utilization that the reservations of chain cause at the busiest
// stage. A stream that has sent nothing on its route is assumed to send mean documents.
func (c *Controller) computeReservedShare(chain *pb.Chain) (share float64) {
	capacity := newCapacityModel(chain, nil)
	capacity.update(c.model, c.fixedTime, c.queues)
	var stageWork [pb.MaxStageIDCount]float64
	for index, stages := range route.ListStreamRoutes(chain) {
		stream := chain.Streams[index]
		for stage := range stages.All() {
			costs := capacity.stages[stage]
			class := findClass(capacity.deadlinesUs, stream.DeadlineUs)
			work := costs.itemWork[class] + costs.setupWork[class]
			if index < len(c.streams) && c.streams[index].route == stages {
				work = c.streams[index].load.usualWork[stage].getValue(work)
			}
			stageWork[stage] += stream.ReservedRate * work
		}
	}
	for stage := range c.queues {
		if workers := c.queues[stage].workers; workers > 0 {
			share = max(share, stageWork[stage]/float64(c.cellCount)/workers)
		}
	}
	return share
}

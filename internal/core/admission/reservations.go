package admission

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// streamLoad is the traffic that one stream offers to a partition, in multiples of its usual request.
type streamLoad struct {
	// offeredRate is per second. offeredCount is the traffic since its last update.
	offeredRate, offeredCount float64
	// usualWork is that of a usual request, by stage, and recentWork that of a recent one.
	usualWork, recentWork [pb.MaxStageIDCount]movingMean
	// requestBytes is what a request costs the platform.
	requestBytes movingMean
	// shortfall is the share of the reserved rate that the fleet cannot serve.
	shortfall float64
}

func (l *streamLoad) recordOffer(offer *wire.StreamDemand) {
	l.offeredCount += float64(offer.UsualRequests)
	if len(offer.StageWork) == 0 { // only some offers have it, but recentWork ages with all
		kept := computeKeptShare(float64(offer.Requests))
		for stage, mean := range l.recentWork {
			l.recentWork[stage] = movingMean{kept * mean.sum, kept * mean.count}
		}
	}
	for stage := range min(len(offer.StageWork), len(l.usualWork)) {
		l.usualWork[stage].add(float64(offer.StageWork[stage]), float64(offer.UsualRequests))
		l.recentWork[stage].add(float64(offer.StageWork[stage]), float64(offer.Requests))
	}
}

func (l *streamLoad) update(elapsed, timeConstant float64) {
	l.offeredRate, l.offeredCount = (l.offeredRate*timeConstant+l.offeredCount)/(timeConstant+elapsed), 0
}

// updateShortfalls shrinks the reservations of each resource by one factor, until the parts in use fit its quota.
func (c *Controller) updateShortfalls() {
	for stage := range c.queues {
		queue := &c.queues[stage]
		longestDeadline := convertToSeconds(c.capacity.deadlinesUs[queue.findLoosestClass(quota.TierSurplus)])
		share := queue.limit.Shares[quota.TierReserved]
		queue.shortfall = 0 // short queues overrule the model
		if share < 1 || queue.accounts[quota.TierSurplus].sumMeasured() > shortfallDeadlineShare*longestDeadline*queue.workers || queue.isSaturated() {
			queue.shortfall = c.computeShortfall(share*queue.workers, func(stream *streamState) float64 { return stream.getUsualWork(stage) })
		}
	}
	var platformShortfall float64
	if rate := c.listPlatformRates()[quota.TierReserved]; rate > 0 {
		platformShortfall = c.computeShortfall(rate*float64(c.poolCellCount), func(stream *streamState) float64 { return stream.load.requestBytes.getValue(requestOverheadBytes) })
	}
	for index := range c.chain.Streams {
		stream := &c.streams[index]
		stream.load.shortfall = platformShortfall
		for stage := range stream.route.All() {
			if stream.getUsualWork(stage) > 0 {
				stream.load.shortfall = max(stream.load.shortfall, c.queues[stage].shortfall)
			}
		}
	}
}

func (s *streamState) getUsualWork(stage int) float64 {
	if !s.route.Contains(stage) {
		return 0
	}
	return s.load.usualWork[stage].getValue(0)
}

// computeShortfall takes the capacity of a resource per second, and the amount of it that a stream's usual request takes.
func (c *Controller) computeShortfall(capacity float64, getAmount func(*streamState) float64) float64 {
	var reservations []quota.Reservation
	for index, settings := range c.chain.Streams {
		if stream, rate := &c.streams[index], settings.ReservedRate*c.getKeyShare(); rate > 0 {
			reservations = append(reservations, quota.Reservation{Amount: rate * getAmount(stream), UsedShare: min(stream.load.offeredRate/rate, 1)})
		}
	}
	return 1 - quota.FindReservationFactor(reservations, capacity)
}

// GetReservationShortfall returns the share by which the reservations at stage have shrunk for lack of workers.
func (c *Controller) GetReservationShortfall(stage int) float64 { return c.queues[stage].shortfall }

// CheckReservations returns an error if next raises the reserved work above
// what the present fleet can serve. It accepts any chain while the model is cold.
// divideSlots returns the workers that each stage would have with the given work, since slots move between the stages of a machine.
func (c *Controller) CheckReservations(next *pb.Chain, divideSlots func(stageWork []float64) []float64) error {
	if !slices.ContainsFunc(route.ListStreamRoutes(c.chain), c.model.IsWarmOn) || len(next.Stages) != len(c.queues) {
		return nil
	}
	if needed := c.computeReservedShare(next, divideSlots); needed > 1 && needed > c.computeReservedShare(c.chain, divideSlots)*(1+1e-9) {
		return fmt.Errorf("the reserved rates need %.0f%% of the fleet's capacity; add workers or lower reserved_rate", math.Ceil(100*needed))
	}
	return nil
}

// computeReservedShare returns the utilization that the reservations of chain cause at the busiest
// stage. A stream that has sent nothing on its route is assumed to send mean documents.
func (c *Controller) computeReservedShare(chain *pb.Chain, divideSlots func(stageWork []float64) []float64) (share float64) {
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
				// The usual work follows a fall of the costs only within usualWorkSeconds.
				load := &c.streams[index].load
				work = min(load.usualWork[stage].getValue(work), load.recentWork[stage].getValue(work))
			}
			stageWork[stage] += stream.ReservedRate * work
		}
	}
	for stage, workers := range divideSlots(stageWork[:len(c.queues)]) {
		if workers = cmp.Or(workers, c.queues[stage].workers); workers > 0 {
			share = max(share, stageWork[stage]*c.getKeyShare()/workers)
		}
	}
	return share
}

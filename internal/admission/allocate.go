package admission

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

const (
	// planPeriod is how many seconds the allocated rates are assumed to last.
	// After it, only protected traffic is assumed to arrive.
	planPeriod = 0.1

	// horizonRatio is the spacing of the horizons at which feasibility is tested.
	horizonRatio = 1.25

	// yieldSetups gives plan.yieldTime as a multiple of the chain's setup time,
	// which is the scale of a batch's length.
	yieldSetups = 6.0

	bisectionSteps = 24
)

// A tier is a class of traffic. Each is served only after the ones before it.
type tier struct {
	// bufferShare is the part of each horizon's buffer that the tier may fill.
	// A flood gains nothing from a long queue, so it leaves room for others' bursts.
	bufferShare float64
	getRate     func(*streamTraffic) float64
}

const (
	tierProtected = iota
	tierBurst
	tierFlood
	tierCount
)

const (
	burstBufferShare = 0.8
	floodBufferShare = 0.05
)

func getTiers() [tierCount]tier {
	return [tierCount]tier{
		tierProtected: {bufferShare: 1, getRate: func(s *streamTraffic) float64 { return min(s.rate, s.protectedRate) }},
		tierBurst: {bufferShare: burstBufferShare, getRate: func(s *streamTraffic) float64 {
			if s.hasBurstAllowance() {
				return s.rate
			}
			return 0
		}},
		tierFlood: {bufferShare: floodBufferShare, getRate: func(s *streamTraffic) float64 { return s.rate }},
	}
}

// plan is the input of one allocation.
type plan struct {
	streams []streamTraffic
	// capacity is the work that the fleet completes per second.
	capacity float64
	// byteCapacity is the request bytes that the platform carries per second.
	byteCapacity float64
	// yieldTime is how many seconds half of the less urgent work takes to make way.
	yieldTime float64
	// restraints are those of latenessFeedback.
	restraints [tierCount]float64
	horizons   []float64 // seconds, ascending
	backlog    []float64 // waiting work that must start within each horizon
}

// allocation is what one stream may send.
type allocation struct {
	rate    float64 // requests per second
	limited bool    // rate is below the offered rate
	// room is the further work with the stream's deadline that fits at once.
	room float64
}

// listHorizons spans the streams' slack, each extended by planPeriod.
func listHorizons(streams []streamTraffic) []float64 {
	shortest, longest := math.Inf(1), 0.0
	for index := range streams {
		shortest, longest = min(shortest, streams[index].slack), max(longest, streams[index].slack)
	}
	var horizons []float64
	for horizon := shortest + planPeriod; horizon < longest+planPeriod; horizon *= horizonRatio {
		horizons = append(horizons, horizon)
	}
	return append(horizons, longest+planPeriod)
}

// allocate gives each stream the highest rate for which least-slack-first service
// stays feasible: within every horizon, the backlog and the arrivals that must
// start have to fit the capacity. It also reports the tiers that did not fit.
func (p *plan) allocate() (allocations []allocation, isLimited [tierCount]bool) {
	rates := make([]float64, len(p.streams))
	buffers := p.computeBuffers()
	costs := make([]float64, len(p.streams))
	var ratesBeforeFloods []float64
	for tierIndex, tier := range getTiers() {
		if tierIndex == tierFlood {
			ratesBeforeFloods = slices.Clone(rates)
		}
		increases := make([]float64, len(rates))
		for index := range p.streams {
			stream := &p.streams[index]
			increases[index] = max(min(tier.getRate(stream), stream.maxRate)-rates[index], 0)
		}
		granted := slices.Clone(increases)
		for index, horizon := range p.horizons {
			p.fillWorkCosts(costs, horizon)
			p.shareRoom(p.computeLimit(tierIndex, buffers[index], horizon)-p.backlog[index]-floats.Dot(rates, costs), costs, increases, granted)
		}
		isLimited[tierIndex] = floats.Sum(granted) < 0.99*floats.Sum(increases)
		for index := range p.streams {
			costs[index] = p.streams[index].bytes
		}
		p.shareRoom(p.byteCapacity-floats.Dot(rates, costs), costs, increases, granted)
		for index := range rates {
			rates[index] += granted[index]
		}
	}
	return p.buildAllocations(rates, ratesBeforeFloods, buffers), isLimited
}

// computeLimit returns the most work, waiting or arriving within planPeriod,
// that a tier accepts for a horizon with the given buffer.
func (p *plan) computeLimit(tierIndex int, buffer, horizon float64) float64 {
	restraint := p.restraints[tierIndex]
	limit := (1-maxRateCut*restraint)*p.capacity*planPeriod + (1-restraint)*getTiers()[tierIndex].bufferShare*buffer
	if tierIndex != tierProtected {
		limit -= p.sumBlockingWork(horizon)
	}
	return limit
}

// sumBlockingWork returns the protected work of planPeriod that is not due within
// horizon but still takes capacity: batches are not preempted, so less urgent
// work makes way only gradually.
func (p *plan) sumBlockingWork(horizon float64) float64 {
	var work float64
	for index := range p.streams {
		stream := &p.streams[index]
		work += min(stream.rate, stream.protectedRate) * stream.work * min(max(stream.slack+planPeriod-horizon, 0), planPeriod)
	}
	return work * p.yieldTime / max(p.yieldTime+horizon-planPeriod, minimumWork)
}

// computeBuffers returns, for each horizon, the work that may be waiting at the
// end of planPeriod: the capacity from then on, less the protected arrivals.
func (p *plan) computeBuffers() []float64 {
	var protectedWork float64
	for index := range p.streams {
		stream := &p.streams[index]
		protectedWork += min(stream.rate, stream.protectedRate) * stream.work
	}
	// Reservations beyond the fleet's capacity will be refused, not run.
	scale := min(1, p.capacity/max(protectedWork, minimumWork))
	buffers := make([]float64, len(p.horizons))
	for index, horizon := range p.horizons {
		buffers[index] = p.capacity * (horizon - planPeriod)
	}
	for index := range p.streams {
		stream := &p.streams[index]
		workRate := scale * min(stream.rate, stream.protectedRate) * stream.work
		for horizonIndex, horizon := range p.horizons {
			buffers[horizonIndex] -= workRate * max(horizon-stream.slack-planPeriod, 0)
		}
	}
	return buffers
}

// fillWorkCosts sets costs to the work that one request per second, kept up for
// planPeriod, makes due within horizon.
func (p *plan) fillWorkCosts(costs []float64, horizon float64) {
	for index := range p.streams {
		stream := &p.streams[index]
		costs[index] = stream.work * min(max(horizon-stream.slack, 0), planPeriod)
	}
}

// shareRoom lowers granted so that its cost fits room. It divides room among
// the increases by max-min fairness, weighted by reserved rate.
func (p *plan) shareRoom(room float64, costs, increases, granted []float64) {
	if floats.Dot(increases, costs) <= room {
		return
	}
	getShare := func(index int, level float64) float64 {
		// An unreserved stream counts as one with a reservation of 1 per second.
		return min(increases[index], level*max(p.streams[index].protectedRate, 1))
	}
	low, high := 0.0, 0.0
	for index, increase := range increases {
		high = max(high, increase/max(p.streams[index].protectedRate, 1))
	}
	for step := 0; step < bisectionSteps && room > 0; step++ {
		level, used := (low+high)/2, 0.0
		for index, cost := range costs {
			used += cost * getShare(index, level)
		}
		if used <= room {
			low = level
		} else {
			high = level
		}
	}
	for index, cost := range costs {
		if cost > 0 {
			granted[index] = min(granted[index], getShare(index, low))
		}
	}
}

// buildAllocations lets a burst borrow what floods were given, which the next plan takes from them.
func (p *plan) buildAllocations(rates, ratesBeforeFloods, buffers []float64) []allocation {
	allocations := make([]allocation, len(rates))
	for index, rate := range rates {
		allocations[index] = allocation{rate: rate, limited: rate < 0.99*p.streams[index].rate, room: math.Inf(1)}
	}
	costs := make([]float64, len(rates))
	for horizonIndex, horizon := range p.horizons {
		p.fillWorkCosts(costs, horizon)
		used := p.backlog[horizonIndex] + floats.Dot(ratesBeforeFloods, costs)
		burstRoom := p.computeLimit(tierBurst, buffers[horizonIndex], horizon) - used
		floodRoom := p.computeLimit(tierFlood, buffers[horizonIndex], horizon) - p.backlog[horizonIndex] - floats.Dot(rates, costs)
		for index, cost := range costs {
			room := floodRoom
			if p.streams[index].hasBurstAllowance() {
				room = burstRoom
			}
			if cost > 0 {
				allocations[index].room = min(allocations[index].room, max(room, 0))
			}
		}
	}
	return allocations
}

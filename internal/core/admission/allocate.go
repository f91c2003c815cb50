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

	// clearExcess is the share of the capacity from which an excess ends all optimism.
	clearExcess = 0.1

	bisectionSteps = 24
)

// A tier is a class of traffic. Each is served only after the ones before it.
type tier int

const (
	// tierProtected is the traffic inside the reserved rates.
	tierProtected tier = iota
	// tierBurst is the surplus of the streams that have a burst allowance left.
	tierBurst
	// tierFlood is all other surplus.
	tierFlood
	tierCount
)

// plan is the input of one allocation.
type plan struct {
	streams []streamTraffic
	// capacity is the work that the fleet completes per second.
	capacity float64
	// byteCapacity is the request bytes that the platform carries per second.
	byteCapacity float64
	// yieldTime is how many seconds half of the less urgent work takes to make way.
	yieldTime float64
	// restraints start as those of latenessFeedback. allocate raises the ones of tiers that do not fit.
	restraints [tierCount]float64
	horizons   []float64 // seconds, ascending
	backlog    []float64 // waiting work that must start within each horizon
	// shedWork waits behind all work that can still be on time.
	shedWork float64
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
	limits, byteCosts := p.listWorkLimits(), p.listCosts(func(stream *streamTraffic) float64 { return stream.bytes })
	for current := range tierCount {
		increases := make([]float64, len(rates))
		for index := range p.streams {
			increases[index] = max(min(p.streams[index].getRate(current), p.streams[index].maxRate)-rates[index], 0)
		}
		constraints := p.listConstraints(current, limits, rates)
		p.restraints[current] = max(p.restraints[current], p.deriveRestraint(constraints, increases))
		granted := slices.Clone(increases)
		for _, bound := range constraints {
			p.shareRoom(bound.getRoom(p.restraints[current]), bound.costs, increases, granted)
		}
		isLimited[current] = floats.Sum(granted) < 0.99*floats.Sum(increases)
		p.shareRoom(p.byteCapacity-floats.Dot(rates, byteCosts), byteCosts, increases, granted)
		floats.Add(rates, granted)
	}
	return p.buildAllocations(rates, limits), isLimited
}

// deriveRestraint returns minRestraint if increases fit the optimistic room, and
// 0 if they clearly do not. Requests are then refused in any case, so it is
// better to refuse a few more than to wait for late outcomes.
func (p *plan) deriveRestraint(constraints []constraint, increases []float64) float64 {
	var excess float64
	for _, bound := range constraints {
		excess = max(excess, floats.Dot(increases, bound.costs)-max(bound.optimisticRoom, 0))
	}
	return minRestraint * max(1-excess/(clearExcess*p.capacity*planPeriod), 0)
}

func (p *plan) listCosts(getCost func(*streamTraffic) float64) []float64 {
	costs := make([]float64, len(p.streams))
	for index := range p.streams {
		costs[index] = getCost(&p.streams[index])
	}
	return costs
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

// buildAllocations adds the room that a stream without a burst allowance may borrow.
func (p *plan) buildAllocations(rates []float64, limits []workLimit) []allocation {
	allocations := make([]allocation, len(rates))
	for index, rate := range rates {
		allocations[index] = allocation{rate: rate, limited: rate < 0.99*p.streams[index].rate, room: math.Inf(1)}
	}
	for _, limit := range limits {
		room := max(p.buildConstraint(tierFlood, limit, rates).plannedRoom, 0)
		for index, cost := range limit.costs {
			if cost > 0 {
				allocations[index].room = min(allocations[index].room, room)
			}
		}
	}
	return allocations
}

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

	bisectionSteps = 24
)

// A tier is a class of traffic. Each is served only after the ones before it,
// and only while the work due within any horizon fits into loadLimit of that
// horizon. The lower limit for floods keeps a buffer free for others' bursts.
type tier struct {
	loadLimit float64
	getRate   func(*streamTraffic) float64
}

func getTiers() []tier {
	return []tier{
		{loadLimit: 0.92, getRate: func(s *streamTraffic) float64 { return min(s.rate, s.protectedRate) }},
		{loadLimit: 0.88, getRate: func(s *streamTraffic) float64 {
			if s.hasBurstAllowance() {
				return s.rate
			}
			return 0
		}},
		{loadLimit: floodLoadLimit, getRate: func(s *streamTraffic) float64 { return s.rate }},
	}
}

const floodLoadLimit = 0.7

// plan is the input of one allocation.
type plan struct {
	streams []streamTraffic
	// capacity is the work that the fleet completes per second.
	capacity float64
	// byteCapacity is the request bytes that the platform carries per second.
	byteCapacity float64
	horizons     []float64 // seconds, ascending
	backlog      []float64 // unfinished work due within each horizon
}

// allocation is what one stream may send.
type allocation struct {
	rate    float64 // requests per second
	limited bool    // rate is below the offered rate
	// room is the further work with the stream's deadline that fits at once.
	room float64
}

// listHorizons spans the streams' deadlines, each extended by planPeriod.
func listHorizons(streams []streamTraffic) []float64 {
	shortest, longest := math.Inf(1), 0.0
	for index := range streams {
		shortest, longest = min(shortest, streams[index].deadline), max(longest, streams[index].deadline)
	}
	var horizons []float64
	for horizon := shortest + planPeriod; horizon < longest+planPeriod; horizon *= horizonRatio {
		horizons = append(horizons, horizon)
	}
	return append(horizons, longest+planPeriod)
}

// allocate gives each stream the highest rate for which earliest-deadline-first
// service of the whole chain stays feasible: within every horizon, the backlog
// and the arrivals that fall due must fit the capacity.
func (p *plan) allocate() []allocation {
	rates := make([]float64, len(p.streams))
	committed := p.sumCommittedWork()
	costs := make([]float64, len(p.streams))
	for _, tier := range getTiers() {
		increases := make([]float64, len(rates))
		for index := range p.streams {
			stream := &p.streams[index]
			increases[index] = max(min(tier.getRate(stream), stream.maxRate)-rates[index], 0)
		}
		granted := slices.Clone(increases)
		for index, horizon := range p.horizons {
			p.fillWorkCosts(costs, horizon)
			p.shareRoom(tier.loadLimit*p.capacity*horizon-committed[index]-floats.Dot(rates, costs), costs, increases, granted)
		}
		for index := range p.streams {
			costs[index] = p.streams[index].bytes
		}
		p.shareRoom(p.byteCapacity-floats.Dot(rates, costs), costs, increases, granted)
		for index := range rates {
			rates[index] += granted[index]
		}
	}
	return p.buildAllocations(rates, committed)
}

// sumCommittedWork returns, for each horizon, the backlog plus the protected
// arrivals after planPeriod that fall due within it.
func (p *plan) sumCommittedWork() []float64 {
	var protectedWork float64
	for index := range p.streams {
		stream := &p.streams[index]
		protectedWork += min(stream.rate, stream.protectedRate) * stream.work
	}
	// Reservations beyond the fleet's capacity will be refused, not run.
	scale := min(1, p.capacity/max(protectedWork, minimumWork))
	committed := slices.Clone(p.backlog)
	for index := range p.streams {
		stream := &p.streams[index]
		workRate := scale * min(stream.rate, stream.protectedRate) * stream.work
		for horizonIndex, horizon := range p.horizons {
			committed[horizonIndex] += workRate * max(horizon-stream.deadline-planPeriod, 0)
		}
	}
	return committed
}

// fillWorkCosts sets costs to the work that one request per second, kept up for
// planPeriod, makes due within horizon.
func (p *plan) fillWorkCosts(costs []float64, horizon float64) {
	for index := range p.streams {
		stream := &p.streams[index]
		costs[index] = stream.work * min(max(horizon-stream.deadline, 0), planPeriod)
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

func (p *plan) buildAllocations(rates, committed []float64) []allocation {
	allocations := make([]allocation, len(rates))
	for index, rate := range rates {
		allocations[index] = allocation{rate: rate, limited: rate < 0.99*p.streams[index].rate, room: math.Inf(1)}
	}
	costs := make([]float64, len(rates))
	for horizonIndex, horizon := range p.horizons {
		p.fillWorkCosts(costs, horizon)
		room := max(floodLoadLimit*p.capacity*horizon-committed[horizonIndex]-floats.Dot(rates, costs), 0)
		for index, cost := range costs {
			if cost > 0 {
				allocations[index].room = min(allocations[index].room, room)
			}
		}
	}
	return allocations
}

package admission

import (
	"math"

	"gonum.org/v1/gonum/floats"
)

const (
	// The shares of a horizon's buffer that a tier may fill. Each leaves room for the tiers before it.
	burstBufferShare = 0.8
	floodBufferShare = 0.5

	// optimisticWaitShare of a deadline is the further wait that a tier may cause
	// before its first refusal. The plan assumes batches of a fixed size, whereas
	// the scheduler trades their size against waiting.
	optimisticWaitShare = 0.3

	// yieldSetups gives plan.yieldTime as a multiple of the chain's setup time,
	// which is the scale of a batch's length.
	yieldSetups = 6.0

	// shedDrainTime is the seconds in which shed work should drain. Only floods make way for it sooner.
	shedDrainTime = 10.0

	// maxRateCut is the share of the capacity that full restraint leaves unused.
	maxRateCut = 0.4

	// Floods leave floodMargin times the work of the other tiers unused, but are
	// not refused until the whole load exceeds the capacity by floodTolerance.
	floodMargin    = 0.15
	floodTolerance = 0.1
	// minFloodShare of the spare capacity goes to floods under full restraint.
	// Lateness that a flood does not cause would otherwise leave the fleet idle.
	minFloodShare = 0.25
)

// constraint bounds the dot product of costs and a tier's request rates. The
// three rooms apply at minRestraint, at 0 and at maxRestraint.
type constraint struct {
	costs                                       []float64
	optimisticRoom, plannedRoom, restrainedRoom float64
}

func (c constraint) getRoom(restraint float64) float64 {
	if restraint < 0 {
		return c.plannedRoom + (c.optimisticRoom-c.plannedRoom)*restraint/minRestraint
	}
	return c.plannedRoom + (c.restrainedRoom-c.plannedRoom)*restraint/maxRestraint
}

// workLimit describes one horizon, in work.
type workLimit struct {
	horizon, backlog float64
	// costs is the work that one request per second, kept up for planPeriod, makes due within horizon.
	costs []float64
	// buffer may be waiting at the end of planPeriod: the capacity from then on, less the protected arrivals.
	buffer float64
	// blockingWork is not due within horizon but still takes capacity: batches are
	// not preempted, so less urgent work makes way only gradually.
	blockingWork float64
	// optimism is what a tier without restraint may add.
	optimism float64
}

func (p *plan) listWorkLimits() []workLimit {
	protectedWork, shortestDeadline := 0.0, math.Inf(1)
	for index := range p.streams {
		stream := &p.streams[index]
		protectedWork += stream.getRate(tierProtected) * stream.work
		shortestDeadline = min(shortestDeadline, stream.deadline)
	}
	// Reservations beyond the fleet's capacity will be refused, not run.
	protectedShare := min(1, p.capacity/max(protectedWork, minimumWork))
	limits := make([]workLimit, len(p.horizons))
	for index, horizon := range p.horizons {
		limit := workLimit{
			horizon: horizon, backlog: p.backlog[index], buffer: p.capacity * (horizon - planPeriod),
			optimism: optimisticWaitShare * p.capacity * max(shortestDeadline, horizon-planPeriod),
			costs: p.listCosts(func(stream *streamTraffic) float64 {
				return stream.work * min(max(horizon-stream.slack, 0), planPeriod)
			}),
		}
		for streamIndex := range p.streams {
			stream := &p.streams[streamIndex]
			limit.buffer -= protectedShare * stream.getRate(tierProtected) * stream.work * max(horizon-stream.slack-planPeriod, 0)
			limit.blockingWork += stream.getRate(tierBurst) * (stream.work*planPeriod - limit.costs[streamIndex])
		}
		limit.blockingWork = min(limit.blockingWork, p.capacity*planPeriod) * p.yieldTime / max(p.yieldTime+horizon-planPeriod, minimumWork)
		limits[index] = limit
	}
	return limits
}

// listConstraints returns the bounds on a tier, given the rates of the tiers before it.
func (p *plan) listConstraints(current tier, limits []workLimit, rates []float64) []constraint {
	constraints := make([]constraint, 0, len(limits)+1)
	for _, limit := range limits {
		constraints = append(constraints, p.buildConstraint(current, limit, rates))
	}
	if current != tierFlood {
		return constraints
	}
	// A flood outlasts any buffer, so it also has to fit the spare capacity.
	costs := p.listCosts(func(stream *streamTraffic) float64 { return stream.work * planPeriod })
	capacity, used := p.capacity*planPeriod, floats.Dot(rates, costs)
	spare := capacity - (1+floodMargin)*used
	return append(constraints, constraint{
		costs: costs, optimisticRoom: (1+floodTolerance)*capacity - used, plannedRoom: spare, restrainedRoom: minFloodShare * spare,
	})
}

func (p *plan) buildConstraint(current tier, limit workLimit, rates []float64) constraint {
	capacity := p.capacity * planPeriod
	room := capacity - limit.backlog - floats.Dot(rates, limit.costs)
	buffer, drainTime := limit.buffer, shedDrainTime
	switch current {
	case tierBurst:
		room, buffer = room-limit.blockingWork, burstBufferShare*buffer
	case tierFlood:
		room, buffer = room-limit.blockingWork, floodBufferShare*buffer
		drainTime = min(drainTime, p.horizons[len(p.horizons)-1])
	default:
	}
	room += buffer - p.shedWork*min(limit.horizon/drainTime, 1)
	bound := constraint{costs: limit.costs, optimisticRoom: room + limit.optimism, plannedRoom: room, restrainedRoom: room}
	if current != tierFlood { // listConstraints restrains floods
		bound.restrainedRoom -= buffer + maxRateCut*capacity
	}
	return bound
}

package dispatch

import (
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// This file divides a background stream's max_rate between the cells. Each has an equal share in any case. A backlog
// stays in the cells that accepted it, so those also divide what the others leave. The gateways relay the usage of each cell.

const (
	// startRateTimeConstant smooths a cell's rate of starts. A rate below minStartShare of max_rate is not reported.
	startRateTimeConstant, minStartShare = time.Second, 1e-3
	// borrowedRateLifetime covers several exchanges with a gateway.
	borrowedRateLifetime = 300 * time.Millisecond
)

// startShare is a cell's part in the max_rate of one stream. Its rates are per second.
type startShare struct {
	startRate float64
	startedAt time.Duration
	// The cell may start borrowedShare of max_rate until borrowedUntil, if that is more than an equal share.
	borrowedShare float64
	borrowedUntil time.Duration
}

func (s *startShare) getStartRate(now time.Duration) float64 {
	return s.startRate * computeDecay(now-s.startedAt, startRateTimeConstant)
}

func (s *startShare) recordStart(now time.Duration) {
	s.startRate, s.startedAt = s.getStartRate(now)+1/startRateTimeConstant.Seconds(), now
}

// computeStartInterval returns the time between this cell's starts at the max_rate of stream, or 0.
func (l *Leader) computeStartInterval(now time.Duration, stream int) time.Duration {
	interval := l.computeEqualStartInterval(stream)
	if b := l.backlogs.getStream(stream); now < b.borrowedUntil {
		return time.Duration(float64(interval) / max(b.borrowedShare*float64(l.countClusterCells()), 1))
	}
	return interval
}

// computeEqualStartInterval is computeStartInterval for an equal share.
func (l *Leader) computeEqualStartInterval(stream int) time.Duration {
	rate := l.table.Chain.Streams[stream].MaxRate
	if rate == 0 {
		return 0
	}
	return time.Duration(float64(l.countClusterCells()) / rate * float64(time.Second))
}

// exchangeStartUsages takes the other cells' usages from a Demand, and returns this cell's for the Grant.
// It ignores usages that omit a cell, since that cell may borrow the same rate through another gateway.
func (l *Leader) exchangeStartUsages(now time.Duration, others []*wire.StartUsage) (usages []*wire.StartUsage) {
	streams := l.table.Chain.Streams
	for _, other := range others {
		if int(other.Stream) < len(streams) && streams[other.Stream].MaxRate > 0 && int(other.CellCount) >= l.countClusterCells()-1 {
			remainingShare := 1 - float64(other.Rate)/streams[other.Stream].MaxRate
			b := l.backlogs.getStream(int(other.Stream))
			b.borrowedShare, b.borrowedUntil = remainingShare/(1+float64(other.BacklogCount)), now+borrowedRateLifetime
		}
	}
	for stream, b := range l.backlogs.streams {
		if b == nil || streams[stream].MaxRate == 0 {
			continue
		}
		if b.waitingCount > 0 {
			usages = append(usages, &wire.StartUsage{Stream: uint32(stream), CellCount: 1, BacklogCount: 1})
		} else if rate := b.getStartRate(now); rate > minStartShare*streams[stream].MaxRate {
			usages = append(usages, &wire.StartUsage{Stream: uint32(stream), CellCount: 1, Rate: float32(rate)})
		}
	}
	return usages
}

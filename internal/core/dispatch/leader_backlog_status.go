package dispatch

import (
	"math"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// DescribeBacklog returns nil for an interactive stream without background requests.
func (l *Leader) DescribeBacklog(now time.Duration, stream int) *pb.Backlog {
	b := &backlog{}
	if stream < len(l.backlogs.streams) && l.backlogs.streams[stream] != nil {
		b = l.backlogs.streams[stream]
	}
	described := &pb.Backlog{Count: uint64(b.waitingCount) + uint64(b.startedCount), WaitingCount: uint64(b.waitingCount), WaitingBytes: uint64(b.waitingBytes)}
	if described.Count == 0 && !l.table.Chain.Streams[stream].IsBackground() {
		return nil
	}
	settings := l.table.Chain.Streams[stream]
	isHeld := func(stage int) bool { return l.table.Chain.Stages[stage].Held }
	isStopped := settings.IsPaused() || slices.ContainsFunc(route.ListRouteStages(l.table.Chain, settings.Route), isHeld)
	// A rate whose last outcome is three of its time constants old says nothing of the present.
	maxAge := 3 * max(rateTimeConstant, b.timeConstant)
	if isStopped {
		maxAge = b.timeConstant // only the requests that were past the pause or the hold still end
	}
	if sinceOutcome := now - b.finishedAt; b.outcomeCount > 0 && sinceOutcome < maxAge {
		coveredSeconds := rateTimeConstant.Seconds() * (1 - computeDecay(max(now-b.busyAt, refillTime), rateTimeConstant))
		described.Rate = b.outcomeCount * computeDecay(sinceOutcome, rateTimeConstant) / coveredSeconds
	}
	if described.Rate > 0 && !isStopped {
		described.EstimatedRemainingUs = int64(math.Ceil(min(float64(described.Count)/described.Rate*1e6, 1<<53)))
	}
	described.LateCount = l.countLateRequests(now, b, described.Rate)
	return described
}

// countLateRequests takes the outcomes per second, or 0 if they are unknown.
func (l *Leader) countLateRequests(now time.Duration, b *backlog, rate float64) uint64 {
	var lateCount int64
	aheadCount := int64(b.startedCount - b.excludedCount)
	for _, group := range b.groups {
		aheadCount += group.Count
		timeLeft := wire.FromMicroseconds(group.DueClockUs+group.DeadlineUs>>wire.DueStepBits) - l.config.ClockOffset - now
		if timeLeft < 0 {
			lateCount += group.Count
		} else if rate > 0 {
			lateCount += int64(min(max(float64(aheadCount)-rate*timeLeft.Seconds(), 0), float64(group.Count)))
		}
	}
	return uint64(min(lateCount, b.waitingCount))
}

// GetTimeLeftAtStart returns the part of its deadline that r had left when this term started or recovered it.
func (r *Request) GetTimeLeftAtStart() time.Duration { return r.totalTime }

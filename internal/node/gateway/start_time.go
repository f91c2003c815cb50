package gateway

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A deadline may count from too late a start by the larger of minStartTolerance and the deadline over startToleranceDivisor.
const (
	minStartTolerance     = 100 * time.Millisecond
	startToleranceDivisor = 100
)

// checkStartTime returns nil, or the reply that declines an HTTP submission whose start is too uncertain for fail_late or completed_late.
func (c *call) checkStartTime(connection *clientConn, requestArrival arrival, now time.Duration) *pb.Reply {
	if !c.isSubmission {
		return nil
	}
	tolerance := max(minStartTolerance, c.deadline/startToleranceDivisor)
	isDatedByClose := requestArrival.latest-requestArrival.earliest > tolerance && connection.hasClientClosed()
	switch {
	case isDatedByClose && !c.isResend && now >= c.startedAt-c.maxStartError+c.deadline:
		return c.route.declineUpload(c, pb.CodeDeadlineInfeasible, "the client has closed the connection, and the deadline may have passed")
	case isDatedByClose:
		return c.route.declineUpload(c, pb.CodeUnavailable, "the client has closed the connection, so the start of the deadline is not known")
	}
	return nil
}

// applyArrival sets both bounds of the start of an HTTP call, which was created at requestArrival.latest. arrived also counts the
// connection's TLS handshake. That may have been another call's, so it shortens the time for the stages, but not that until fail_late.
func (c *call) applyArrival(arrived, requestArrival arrival) {
	c.maxStartError, c.sentAt = requestArrival.latest-arrived.earliest, arrived.earliest
	c.transit += requestArrival.latest - arrived.latest
}

// applySendTime counts the time that a gRPC call waited before its read. A socket's timestamp cannot
// measure that, because calls also wait in the client, for flow control. sentAt is the client's and may be nil.
//
// startedAt stays an upper bound, so that fail_late ends no request early.
func (c *call) applySendTime(sentAt *pb.ClockInterval) {
	receivedUs := c.receivedAt.Microseconds()
	latestUs := min(sentAt.GetLatestUs(), receivedUs)
	if sentAt.GetEarliestUs() <= 0 || sentAt.EarliestUs > latestUs {
		c.isStartUnbounded = true
		return
	}
	delay := wire.FromMicroseconds(receivedUs - latestUs)
	c.startedAt -= delay
	c.maxStartError = wire.FromMicroseconds(latestUs - sentAt.EarliestUs)
	c.sentAt, c.hasSendTime = wire.FromMicroseconds(sentAt.EarliestUs), true
	// transit is a round trip, whose first half includes the usual delay.
	c.transit -= min(delay, c.transit/2)
}

// getMinDueTime returns the time until which a delivery of the outcome in reply is provably on time, or 0.
func (c *call) getMinDueTime(reply *pb.Reply) time.Duration {
	isTimed := c.isTimed || c.isSubmission && !reply.Duplicate
	if !isTimed || c.isStartUnbounded || c.isStartUnknown || reply.Overdue || reply.Outcome.GetCompletedLate() {
		return 0
	}
	return c.startedAt - c.maxStartError + wire.FromMicroseconds(reply.DeadlineUs) - c.extraMargin
}

// getMinDueClock returns the value of wire.Submission.MinDueClockUs, from which a webhook proves that it is on time.
func (c *call) getMinDueClock(leader *leaderSession) time.Duration {
	if !c.stream.OutcomeFeed || c.isStartUnbounded {
		return 0
	}
	return leader.getMinLogClock(c.startedAt - c.maxStartError + c.deadline)
}

// getMinLogClock returns a lower bound of the log clock at gatewayTime, or 0 before the first grant.
func (s *leaderSession) getMinLogClock(gatewayTime time.Duration) time.Duration {
	if s.lastGrantAt == 0 {
		return 0
	}
	return gatewayTime + s.minClockOffset
}

type sentDemand struct {
	sequence uint64
	sentAt   time.Duration
}

// updateClockOffset takes logClock from the grant for the demand with sequence, before lastGrantAt is set to now.
// A delayed grant gives a bound that is too low by its delay. The previous bound then stays, less the
// drift, unless the grant contradicts it, as it does after the leader's clock has stopped.
func (s *leaderSession) updateClockOffset(sequence uint64, logClock, now time.Duration) {
	previous := s.minClockOffset - time.Duration(2*pb.MaxClockDrift*float64(now-s.lastGrantAt))
	s.minClockOffset = logClock - now
	for ; len(s.openDemands) > 0 && s.openDemands[0].sequence <= sequence; s.openDemands = s.openDemands[1:] {
		demand := s.openDemands[0]
		isDelayed := demand.sequence == sequence && now-demand.sentAt > livenessTimeout
		if isDelayed && s.lastGrantAt != 0 && previous <= logClock-demand.sentAt {
			s.minClockOffset = max(s.minClockOffset, previous)
		}
	}
}

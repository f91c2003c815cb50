package gateway

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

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
	c.sentAt = wire.FromMicroseconds(sentAt.EarliestUs)
	// transit is a round trip, whose first half includes the usual delay.
	c.transit -= min(delay, c.transit/2)
}

// getMinDueTime returns the time until which a delivery of the outcome in reply is provably on time, or 0.
func (c *call) getMinDueTime(reply *pb.Reply) time.Duration {
	isTimed := c.isTimed || c.isSubmission && !reply.Duplicate
	if !isTimed || c.isStartUnbounded || c.isStartUnknown || reply.Overdue || reply.Outcome.GetCompletedLate() {
		return 0
	}
	return c.startedAt - c.maxStartError + wire.FromMicroseconds(reply.DeadlineUs)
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

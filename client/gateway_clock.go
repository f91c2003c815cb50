package client

import (
	"time"

	pb "example.com/vireo/api/vireov1"
)

// gatewayClock bounds the offset from a session's clock to the clock of the gateway that serves one stream.
// The gateway read its clock after a ping was sent and before the pong was received, so the bounds hold under any delay.
type gatewayClock struct {
	id uint64
	// observedAt is 0 before the first pong.
	observedAt           time.Duration
	minOffset, maxOffset time.Duration
}

// observePong intersects the bounds of one round trip with the earlier ones.
func (c *gatewayClock) observePong(sentAt, gatewayTime, now time.Duration) {
	next := gatewayClock{observedAt: now, minOffset: gatewayTime - now, maxOffset: gatewayTime - sentAt}
	minOffset, maxOffset := c.getOffsets(now)
	// Disjoint bounds mean that one clock has stopped, as it does in a suspended machine.
	if c.observedAt != 0 && minOffset <= next.maxOffset && next.minOffset <= maxOffset {
		next.minOffset = max(next.minOffset, minOffset)
		next.maxOffset = min(next.maxOffset, maxOffset)
	}
	*c = next
}

func (c *gatewayClock) getOffsets(now time.Duration) (minOffset, maxOffset time.Duration) {
	drift := time.Duration(float64((now - c.observedAt).Abs()) * pb.MaxClockDrift)
	return c.minOffset - drift, c.maxOffset + drift
}

// convertTime returns the bounds of the gateway's clock at now, or nil before the first pong.
func (c *gatewayClock) convertTime(now time.Duration) *pb.ClockInterval {
	if c.observedAt == 0 {
		return nil
	}
	minOffset, maxOffset := c.getOffsets(now)
	return &pb.ClockInterval{EarliestUs: (now + minOffset).Microseconds(), LatestUs: (now + maxOffset).Microseconds() + 1, ClockId: c.id}
}

package gateway

import (
	"cmp"
	"time"

	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/sys/rawio"
)

// responseEnd describes the last write of a final response. Its offset is 0 if there was none.
type responseEnd struct {
	writtenAt time.Duration
	offset    int64
}

// updateIdleTime advances idleSince and minSendTime for a call with key, whose header has just been read.
// A response counts only once it is acknowledged, because a pipelined request can be as old as those before it.
func (c *clientConn) updateIdleTime(arrived arrival, key string) {
	state, isKnown := rawio.ReadTCPState(c.socket.Conn)
	// After a partition, the response's own acknowledgement can release the next segments of a pipeline.
	releaseDelay := 2*state.RoundTrip + usualAckDelay
	if key == c.lastKey { // a client repeats a key because of the response
		releaseDelay = 0
	}
	for _, response := range []responseEnd{c.uncountedResponse, c.lastResponse} {
		if response.offset == 0 || isKnown && state.AckedBytes < response.offset {
			continue
		}
		c.idleSince = max(c.idleSince, response.writtenAt)
		if response.writtenAt+releaseDelay <= arrived.earliest {
			c.minSendTime = max(c.minSendTime, response.writtenAt)
		}
	}
	if c.uncountedResponse.offset == 0 || c.uncountedResponse.writtenAt <= c.minSendTime {
		c.uncountedResponse = c.lastResponse
	}
	c.lastKey = key
}

func (c *call) setNetworkDelay(minSendTime time.Duration) {
	c.networkDelay = max(c.receivedAt-minSendTime-c.stream.getMaxUncountedDelay(minSendTime), 0)
}

// getMaxUncountedDelay returns the time in the network that the margin of mayHaveExpired covers, for an attempt from after minSendTime.
func (s *streamEntry) getMaxUncountedDelay(minSendTime time.Duration) time.Duration {
	retention := ledger.GetRetention(s.Stream)
	if s.previousRetention > 0 && minSendTime <= s.retentionIncreasedAt+s.previousRetention {
		retention = min(retention, s.previousRetention)
	}
	return retention / 4
}

// recordRetentionIncrease continues the record of previous, the stream's entry until now.
func (s *streamEntry) recordRetentionIncrease(previous *streamEntry, now time.Duration) {
	s.previousRetention, s.retentionIncreasedAt = previous.previousRetention, previous.retentionIncreasedAt
	if retention := ledger.GetRetention(previous.Stream); retention < ledger.GetRetention(s.Stream) {
		s.previousRetention, s.retentionIncreasedAt = min(retention, cmp.Or(s.previousRetention, retention)), now
	}
}

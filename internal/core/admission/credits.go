package admission

import (
	"math"

	"example.com/vireo/internal/protocol/wire"
)

const (
	// A stream without a burst allowance whose demand fits gets headroom times its offered
	// rate, so that a small rise is not refused before the next Demand reports it. A larger one borrows.
	headroom = 1.3

	// Bucket depths, in seconds of the granted rate.
	openDepth    = 0.04
	limitedDepth = 0.02
	// minimumDepthRequests absorbs the randomness of a slow stream.
	minimumDepthRequests = 4
)

// buildCredits converts the cell's allocations into one gateway's share.
func (c *Controller) buildCredits(gateway *gatewayTraffic) []*wire.StreamCredit {
	storage := make([]wire.StreamCredit, len(c.streams))
	credits := make([]*wire.StreamCredit, len(c.streams))
	for index := range c.streams {
		stream, allocated, credit := &c.streams[index], c.allocations[index], &storage[index]
		credits[index] = credit
		share := c.getGatewayShare(gateway, index)
		rate, depth := allocated.rate, allocated.rate*limitedDepth
		borrowLimit := float32(allocated.room * stream.itemWork / stream.work / float64(len(c.gateways)))
		switch {
		case allocated.limited:
		case !math.IsInf(stream.maxRate, 1): // a capped stream cannot borrow, so its bucket enforces the cap
			rate, depth = stream.maxRate, stream.maxRate*openDepth
		case stream.hasBurstAllowance():
			rate, depth = maxBurstFactor*stream.protectedRate, peakDepth*max(rate, stream.protectedRate)+randomSurplus/2
			share = max(share, 1/float64(len(c.gateways))) // clients move to a new gateway before its Demands show it
			if c.capacity == 0 {                           // the cost of the stream's requests is not known yet
				credit.BorrowLimit = borrowLimit
			}
		default:
			rate = max(headroom*rate, stream.protectedRate)
			depth = rate * openDepth
			credit.BorrowLimit = borrowLimit
		}
		credit.Rate = float32(rate * share * stream.itemWork)
		credit.Depth = float32((depth*share + minimumDepthRequests) * stream.itemWork)
		credit.Capped = rate >= 0.99*stream.maxRate
	}
	return credits
}

// getGatewayShare returns the gateway's part of a stream's recent requests. One
// request is added to each gateway's count, so that none is left with nothing.
func (c *Controller) getGatewayShare(gateway *gatewayTraffic, stream int) float64 {
	total := float64(len(c.gateways))
	for _, other := range c.gateways {
		if stream < len(other.requests) {
			total += other.requests[stream]
		}
	}
	return (gateway.requests[stream] + 1) / total
}

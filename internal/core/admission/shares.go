package admission

import (
	"math"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// gatewayTraffic is one gateway's part of the recent offered requests.
type gatewayTraffic struct {
	id     int
	seenAt time.Duration
	sent   sentState
	// requests is the total at index 0, and then by stream. All gateways' counts decay together.
	requests []float64
}

// findGateway also forgets the gateways whose grants have expired.
func (c *Controller) findGateway(now time.Duration, id int) *gatewayTraffic {
	c.gateways = slices.DeleteFunc(c.gateways, func(gateway *gatewayTraffic) bool {
		return gateway.id != id && now-gateway.seenAt > grantLifetime
	})
	index := slices.IndexFunc(c.gateways, func(gateway *gatewayTraffic) bool { return gateway.id == id })
	if index < 0 {
		index = len(c.gateways)
		c.gateways = append(c.gateways, &gatewayTraffic{id: id, requests: make([]float64, 1+len(c.streams))})
	}
	c.gateways[index].seenAt = now
	return c.gateways[index]
}

// updateShare counts requests at index of gateway.requests, and returns the gateway's share of those.
// Each gateway is credited with one more request, so that none is left with nothing.
func (c *Controller) updateShare(gateway *gatewayTraffic, index int, requests uint32) float64 {
	kept, total := computeKeptShare(float64(requests)), float64(requests)
	for _, other := range c.gateways {
		other.requests[index] *= kept
		total += other.requests[index] + 1
	}
	gateway.requests[index] += float64(requests)
	return (gateway.requests[index] + 1) / total
}

// sharedAccount sums the charges of all gateways for one stream.
type sharedAccount struct {
	accountLevels
	drainedAt time.Duration
}

// updateAccounts prepares the streams' accounts for the reservations of next.
func (c *Controller) updateAccounts(next *pb.Chain) {
	for index := range min(len(c.chain.GetStreams()), len(next.Streams)) {
		stream := &c.streams[index]
		getTerms := func(chain *pb.Chain) streamTerms {
			return computeTerms(chain.Streams[index], c.getKeyShare(), stream.load.shortfall, len(c.gateways))
		}
		if account := &stream.account; account.drainedAt < c.updatedAt {
			account.drain((c.updatedAt - account.drainedAt).Seconds(), getTerms(c.chain))
			account.drainedAt = c.updatedAt
		}
		stream.account.FollowTerms(getTerms(c.chain).Terms, getTerms(next).Terms)
	}
}

// settleAccounts adds the charges of demand to the streams' accounts, and returns those.
func (c *Controller) settleAccounts(now time.Duration, gateway *gatewayTraffic, demand *wire.Demand) []*wire.StreamAccount {
	entries, settled := make([]wire.StreamAccount, len(demand.Streams)), make([]*wire.StreamAccount, 0, len(demand.Streams))
	for index, offer := range demand.Streams {
		if int(offer.Stream) >= len(c.chain.Streams) {
			continue
		}
		stream, entry := &c.streams[offer.Stream], &entries[index]
		stream.load.recordOffer(offer)
		terms := computeTerms(c.chain.Streams[offer.Stream], c.getKeyShare(), stream.load.shortfall, len(c.gateways))
		// The debt of a gateway's requests grows with their size.
		terms.MaxDebt *= max(float64(offer.UsualRequests)/float64(max(offer.Requests, 1)), 1)
		account := &stream.account
		account.drain((now - account.drainedAt).Seconds(), terms)
		account.drainedAt = now
		if offer.Previous != nil {
			account.raiseTo(decodeLevels(offer.Previous))
		}
		account.add(terms, decodeCharges(offer), 1, 1)
		share := c.updateShare(gateway, 1+int(offer.Stream), offer.Requests)
		entry.Stream, entry.Share = offer.Stream, float32(share)
		entry.Reserved, entry.Burst = float32(account.Reserved), float32(account.Burst)
		entry.Admitted, entry.Surplus, entry.Limit = float32(account.Admitted), float32(account.Surplus), float32(account.limit)
		if offer.IsRateLimited {
			// All gateways that wait for room in the bucket would take it at once, unless each waits for another level.
			_, fraction := math.Modf(float64(demand.Sequence)*math.Phi + float64(gateway.id)*math.Sqrt2)
			entry.Limit += float32(fraction * (min(1/share, terms.getLimitBucketSize()) - 1))
		}
		settled = append(settled, entry)
	}
	return settled
}

package admission

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

// gatewayTraffic is one gateway's part of the recent offered requests.
type gatewayTraffic struct {
	id                  int
	seenAt, modelSentAt time.Duration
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
		c.gateways = append(c.gateways, &gatewayTraffic{id: id, modelSentAt: now - modelInterval, requests: make([]float64, 1+len(c.streams))})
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

// recordOffers sets grant.Streams, and returns the gateway's share of the cell's capacity.
// That is at least an even one, because clients move to a gateway before its Demands show it.
func (c *Controller) recordOffers(now time.Duration, gateway *gatewayTraffic, demand *wire.Demand, grant *wire.Grant) float64 {
	var requests uint32
	listed := make([]wire.StreamGrant, len(demand.Streams))
	corrections := make([]float32, quota.TierCount*len(listed))
	grant.Streams = make([]*wire.StreamGrant, 0, len(listed))
	for index, offered := range demand.Streams {
		if int(offered.Stream) >= len(c.streams) {
			continue
		}
		requests += offered.Requests
		stream, entry := &c.streams[offered.Stream], &listed[index]
		stream.load.recordOffer(offered)
		stream.lateness.restoreRate(now, float64(offered.LatenessRate)/float64(c.cellCount))
		entry.Stream, entry.Share = offered.Stream, float32(c.updateShare(gateway, 1+int(offered.Stream), offered.Requests)/float64(c.cellCount))
		entry.ReservationShortfall, entry.IsModelPessimistic = float32(stream.load.shortfall), stream.isModelPessimistic
		entry.LatenessRate = float32(stream.lateness.rate * float64(c.cellCount))
		entry.TransitTime = float32(stream.transit.getValue(now).Seconds())
		entry.Corrections = corrections[index*quota.TierCount:][:quota.TierCount]
		for tier := range stream.corrections {
			entry.Corrections[tier] = float32(stream.corrections[tier].level)
		}
		grant.Streams = append(grant.Streams, entry)
	}
	evenShare := 1 / float64(len(c.gateways))
	grant.DefaultShare = float32(evenShare / float64(c.cellCount))
	return max(c.updateShare(gateway, 0, requests), evenShare)
}

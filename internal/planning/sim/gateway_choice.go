package sim

import (
	"time"

	"example.com/vireo/internal/core/impairment"
)

// gatewayChoice is the clients' view of the gateways. As the Go SDK does, they avoid those that are impaired.
type gatewayChoice struct {
	group  impairment.Group
	meters []*impairment.Meter
}

func (c *cluster) startGatewayChoice() {
	choice := &c.gatewayChoice
	for range c.gatewayMachines {
		choice.meters = append(choice.meters, &impairment.Meter{})
	}
	servedAt := make([]time.Duration, len(choice.meters))
	c.repeat(impairment.ReviewInterval, func() {
		for id, meter := range choice.meters {
			if c.gatewaysDownUntil[id] <= max(c.now, 0) {
				servedAt[id] = c.now
			}
			var sum time.Duration
			for _, cell := range c.cells {
				sum += cell.gateways[id].gate.RoundTrip()
			}
			meter.Record(c.now - servedAt[id] + c.config.Platform.RoundTrip + sum/time.Duration(len(c.cells)))
		}
		choice.group.Review(c.getNodeTime(), choice.meters)
	})
}

// selectGateway spreads requests over the gateways that are up and not impaired, or else over those that are up, if any is.
func (c *cluster) selectGateway(documentID uint64) *gateway {
	var storage [8]*gateway
	// A key's cell has nothing to do with the order of arrivals.
	gateways, usable := c.cells[documentID*goldenRatio>>32%uint64(len(c.cells))].gateways, storage[:0]
	for _, acceptsImpaired := range [...]bool{false, true} {
		for id, g := range gateways {
			if c.gatewaysDownUntil[id] <= c.now && (acceptsImpaired || !c.gatewayChoice.meters[id].IsImpaired()) {
				usable = append(usable, g)
			}
		}
		if len(usable) > 0 {
			return usable[documentID%uint64(len(usable))]
		}
	}
	return gateways[documentID%uint64(len(gateways))]
}

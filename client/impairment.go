package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/core/impairment"
)

// A gateway that is slow or flapping, toward this client or toward the leaders, gets no new calls while another one serves.

// gatewayHealth outlasts the sessions of one address.
type gatewayHealth struct {
	isImpaired atomic.Bool
	// failedAt is 0, or the time since which the gateway has been silent or without a leader. Only the review uses it.
	failedAt time.Duration

	mutex sync.Mutex
	meter impairment.Meter
}

// recordRoundTrip takes the sum of the client's round trip to the gateway and the gateway's to the leaders.
func (h *gatewayHealth) recordRoundTrip(roundTrip time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.meter.Record(roundTrip)
}

// monitorGateways reviews them until ctx ends.
func (c *Client) monitorGateways(ctx context.Context) {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	var group impairment.Group
	for startedAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			c.reviewGateways(time.Since(startedAt), &group)
		}
	}
}

// reviewGateways does not count a restart as a failure, or a rolling one would leave few gateways in use.
func (c *Client) reviewGateways(now time.Duration, group *impairment.Group) {
	meters := make([]*impairment.Meter, len(c.gateways))
	for index, gateway := range c.gateways {
		health := &gateway.health
		health.mutex.Lock()
		defer health.mutex.Unlock()
		switch session := gateway.session.Load(); {
		case session == nil:
		case session.isServing() || session.isDraining():
			health.failedAt = 0
		case health.failedAt == 0:
			health.failedAt = now - pingInterval
		}
		if health.failedAt != 0 {
			health.meter.RecordSilence(now - health.failedAt)
		}
		meters[index] = &health.meter
	}
	group.Review(now, meters)
	for index, gateway := range c.gateways {
		gateway.health.isImpaired.Store(meters[index].IsImpaired())
	}
}

func (s *session) isImpaired() bool { return s.gateway.health.isImpaired.Load() }

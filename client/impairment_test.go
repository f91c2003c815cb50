package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/impairment"
)

func TestImpairedGatewayGetsNoCallsWhileAnotherServes(t *testing.T) {
	setState := func(g *gateway, state pb.GatewayState) { g.session.Load().state.Store(int32(state)) }
	for name, test := range map[string]struct {
		disturb    func(*gateway)
		isImpaired bool
	}{
		"slow toward the leaders": {func(g *gateway) { g.health.recordRoundTrip(50 * time.Millisecond) }, true},
		"cut off from them":       {func(g *gateway) { setState(g, pb.GatewayState_GATEWAY_STATE_NO_LEADER) }, true},
		"restarted":               {func(g *gateway) { g.session.Store(nil) }, false},
	} {
		c, now, group := &Client{gateways: []*gateway{{}, {}}}, time.Duration(0), &impairment.Group{}
		first, second := c.gateways[0], c.gateways[1]
		runSecond := func(disturb func(*gateway)) {
			for range time.Second / pingInterval {
				for _, g := range c.gateways {
					g.session.Store(newSession(c, g, nil))
					setState(g, pb.GatewayState_GATEWAY_STATE_SERVING)
					g.health.recordRoundTrip(time.Millisecond)
				}
				disturb(first)
				now += pingInterval
				c.reviewGateways(now, group)
			}
		}
		runSecond(func(*gateway) {})
		runSecond(test.disturb)
		runSecond(func(*gateway) {})
		picked := map[*gateway]bool{c.pickSession().gateway: true, c.pickSession().gateway: true}
		require.Equal(t, !test.isImpaired, picked[first], name)
		require.True(t, picked[second], name)
		second.session.Store(nil)
		require.Same(t, first, c.pickSession().gateway, name)
	}
}

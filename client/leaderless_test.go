package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testwait"
)

func startLeaderlessGateway(t *testing.T, options ...grpc.ServerOption) *scriptedGateway {
	g := startGateway(t, func(*pb.Call) *pb.Reply { return newErrorReply(pb.Status_STATUS_REFUSED, pb.CodeUnavailable) }, options...)
	g.state.Store(int32(pb.GatewayState_GATEWAY_STATE_NO_LEADER))
	return g
}

func TestClientLeavesALeaderlessGatewayBehindALoadBalancer(t *testing.T) {
	serving := startGateway(t, newOutcomeReply)
	var streamCount atomic.Int64
	c := dialGateways(t, 0, startLeaderlessGateway(t, grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if streamCount.Add(1) > 2 {
			server = serving
		}
		return handler(server, stream)
	})))
	first := c.pickSession()
	_, err := c.Get(newTimeoutContext(t), Request{Stream: "s", Key: "k"})
	require.NoError(t, err)
	testwait.Until(t, "no replaced session is open", func() bool { return first.ctx.Err() != nil || first == c.pickSession() })
}

func TestDialWaitsBrieflyForAGatewayThatMayBeServing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaderless := &session{}
		leaderless.state.Store(int32(pb.GatewayState_GATEWAY_STATE_NO_LEADER))
		measureWait := func(updateOther func(*gateway)) float64 {
			c, startedAt := &Client{gateways: []*gateway{{}, {}}}, time.Now()
			c.gateways[0].session.Store(leaderless)
			time.AfterFunc(100*time.Millisecond, func() { updateOther(c.gateways[1]) })
			require.NoError(t, c.waitForGateway(t.Context()))
			return time.Since(startedAt).Seconds()
		}
		require.InDelta(t, 0.1, measureWait(func(g *gateway) { g.session.Store(&session{}) }), 0.01)
		require.InDelta(t, 0.1, measureWait(func(g *gateway) { g.lastFailure.Store(&Error{}) }), 0.01)
		require.InDelta(t, 1, measureWait(func(*gateway) {}), 0.01)
	})
}

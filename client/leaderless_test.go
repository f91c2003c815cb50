package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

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

func TestSuccessorReplacesOnlyASessionThatStaysLeaderless(t *testing.T) {
	sendPong := func(s *session, state pb.GatewayState) {
		time.Sleep(time.Millisecond)
		s.observeBatch(&pb.ReplyBatch{Pong: s.createPing(), State: state})
	}
	const serving, noLeader = pb.GatewayState_GATEWAY_STATE_SERVING, pb.GatewayState_GATEWAY_STATE_NO_LEADER
	for name, test := range map[string]struct {
		updateCurrent func(*session)
		isReplaced    bool
	}{
		"serving":         {func(s *session) { sendPong(s, serving) }, false},
		"an earlier pong": {func(s *session) { s.observeBatch(&pb.ReplyBatch{Pong: 1, State: noLeader}) }, false},
		"leaderless":      {func(s *session) { sendPong(s, noLeader) }, true},
		"silent":          {func(s *session) { s.silentTicks.Store(maxFailoverTicks + 1) }, true},
	} {
		g := &gateway{}
		current, successor := newSession(&Client{}, g, nil), newSession(&Client{}, g, nil)
		for _, s := range []*session{current, successor} {
			s.ctx, s.cancel = context.WithCancelCause(t.Context())
			s.cancelTransfers, s.requestSuccessor = func() {}, func() {}
		}
		sendPong(current, noLeader)
		sendPong(successor, serving)
		test.updateCurrent(current)
		sendPong(successor, serving)
		require.Equal(t, test.isReplaced, g.session.Load() == successor, name)
		require.Equal(t, test.isReplaced, current.ctx.Err() != nil, name)
	}
}

func TestTransferLeavesAnUnavailableGatewayBehindALoadBalancer(t *testing.T) {
	for name, request := range map[string]Request{"upload": newUploadRequest(), "download": {Stream: "s"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var firstAddress atomic.Value
			isUnavailable := func(ctx context.Context) bool {
				source, _ := peer.FromContext(ctx)
				return !firstAddress.CompareAndSwap(nil, source.Addr.String()) && firstAddress.Load() == source.Addr.String()
			}
			g := startGateway(t, newObjectReply)
			g.upload = func(stream pb.Objects_UploadServer) error {
				if isUnavailable(stream.Context()) {
					return stream.SendAndClose(newErrorReply(pb.Status_STATUS_REFUSED, pb.CodeUnavailable))
				}
				return stream.SendAndClose(newOutcomeReply(nil))
			}
			g.download = func(stream pb.Objects_DownloadServer) error {
				if isUnavailable(stream.Context()) {
					return status.Error(codes.Unavailable, "")
				}
				return stream.Send(&pb.DownloadPart{Data: []byte("x")})
			}
			c := dialGateways(t, 0, g)
			_, err := c.Submit(newTimeoutContext(t), request)
			require.NoError(t, err)
			time.Sleep(leaderlessDelay)
			_, err = c.Submit(newTimeoutContext(t), request)
			require.NoError(t, err)
		})
	}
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

func TestReleaseIsNotRepeatedAfterAConflict(t *testing.T) {
	var readCount atomic.Uint64
	serveHolds := func(_ any, stream grpc.ServerStream) error {
		var request pb.SetStageHoldRequest
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		if method, _ := grpc.MethodFromServerStream(stream); method == pb.Recovery_GetStageHold_FullMethodName {
			return stream.SendMsg(&pb.GetStageHoldResponse{HoldVersion: readCount.Add(1)})
		}
		if request.GetHoldVersion() == 1 {
			return status.Error(codes.Aborted, "conflict")
		}
		return stream.SendMsg(&pb.SetStageHoldResponse{})
	}
	c := dialGateways(t, time.Minute, startGateway(t, newOutcomeReply, grpc.UnknownServiceHandler(serveHolds)))
	require.Equal(t, codes.Aborted, status.Code(c.ReleaseStage(t.Context(), "scan")))
}

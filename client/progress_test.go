package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
)

func newTimeoutContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func TestCancelIsSentOnlyWithTheIDThatAReadHasReturned(t *testing.T) {
	id := &pb.RequestID{Term: 1}
	c := dialGateways(t, 0, startGateway(t, func(call *pb.Call) *pb.Reply {
		if !call.Cancel {
			return &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: id}
		}
		assert.True(t, id.IsSame(call.RequestId))
		return newOutcomeReply(call)
	}))
	_, err := c.Cancel(newTimeoutContext(t), Request{Stream: "s", Key: "k"})
	require.NoError(t, err)
}

func TestCallThatSilencesEveryGatewayGetsMoreTime(t *testing.T) {
	respond := func(call *pb.Call) *pb.Reply {
		time.Sleep(500 * time.Millisecond)
		return newOutcomeReply(call)
	}
	_, err := dialGateways(t, 0, startGateway(t, respond), startGateway(t, respond)).Submit(newTimeoutContext(t), Request{Stream: "s"})
	require.NoError(t, err)
}

// stalledGateway accepts each call, and has no leader afterwards.
type stalledGateway struct {
	pb.UnimplementedRequestsServer
}

func (*stalledGateway) Exchange(stream pb.Requests_ExchangeServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		replies := &pb.ReplyBatch{Pong: batch.Ping, LeaderlessCells: []uint32{0}}
		for _, call := range batch.Calls {
			replies.Replies = append(replies.Replies, &pb.Reply{Tag: call.Tag, Status: pb.Status_STATUS_ACCEPTED, RequestId: &pb.RequestID{Term: 1}})
		}
		_ = stream.Send(replies)
	}
}

func dialStalledGateway(t *testing.T, resendTimeout time.Duration) *Client {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, g := grpc.NewServer(), &stalledGateway{}
	pb.RegisterRequestsServer(server, g)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return dialGateways(t, resendTimeout, &scriptedGateway{address: listener.Addr().String()})
}

func TestAcceptedCallEndsAfterResendTimeoutWithoutALeader(t *testing.T) {
	answer, err := dialStalledGateway(t, 100*time.Millisecond).Submit(newTimeoutContext(t), Request{Stream: "s"})
	require.Equal(t, StatusAccepted, answer.Status)
	require.ErrorContains(t, err, "no leader")
}

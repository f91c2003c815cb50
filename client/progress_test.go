package client

import (
	"context"
	"net"
	"sync/atomic"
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

func dialRequestsServer(t *testing.T, resendTimeout time.Duration, g pb.RequestsServer) *Client {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterRequestsServer(server, g)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return dialGateways(t, resendTimeout, &scriptedGateway{address: listener.Addr().String()})
}

func TestAcceptedCallEndsAfterResendTimeoutWithoutALeader(t *testing.T) {
	answer, err := dialRequestsServer(t, 100*time.Millisecond, &stalledGateway{}).Submit(newTimeoutContext(t), Request{Stream: "s"})
	require.Equal(t, StatusAccepted, answer.Status)
	require.ErrorContains(t, err, "no leader")
}

func TestDuplicateOfAnotherCallHasNoStartTime(t *testing.T) {
	c := dialGateways(t, 0, startGateway(t, func(call *pb.Call) *pb.Reply {
		return &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: &pb.RequestID{Term: 1}, Duplicate: call.Request.Key == "duplicate"}
	}))
	for _, key := range []string{"new", "duplicate"} {
		answer, err := c.Submit(t.Context(), Request{Stream: "s", Key: key, NoWait: true})
		require.NoError(t, err)
		require.Equal(t, key == "duplicate", answer.StartedAt.IsZero())
	}
}

func TestOverdueOutcomeIsLateWhateverTheStartTime(t *testing.T) {
	c := dialGateways(t, 0, startGateway(t, func(call *pb.Call) *pb.Reply {
		reply := newOutcomeReply(call)
		reply.Overdue = true
		return reply
	}))
	answer, err := c.Get(t.Context(), Request{Stream: "s", Key: "k", StartedAt: time.Now()})
	require.NoError(t, err)
	require.True(t, answer.Late)
}

func TestReplyForAReusedKeyReleasesItsCall(t *testing.T) {
	open := newCall(Request{Stream: "s", Key: "k"}, true, nil)
	open.acceptedID.Store(&pb.RequestID{Term: 1})
	e := &exchange{}
	e.sent.add(1, open)
	laterID := &pb.RequestID{Term: 2}
	calls, err := e.matchReplies([]*pb.Reply{
		{Tag: 1, Status: pb.Status_STATUS_ACCEPTED, RequestId: laterID}, {Tag: 1, Status: pb.Status_STATUS_FINISHED, RequestId: laterID},
	}, nil)
	require.NoError(t, err)
	require.Equal(t, []*call{open, nil}, calls)
}

// rotatingGateway ends each stream at its first call, and sends its clock with each pong.
type rotatingGateway struct {
	pb.UnimplementedRequestsServer
	sendTimes chan *pb.ClockInterval
}

func (g *rotatingGateway) Exchange(stream pb.Requests_ExchangeServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(batch.Calls) > 0 {
			select {
			case g.sendTimes <- batch.SentAt:
			case <-stream.Context().Done():
			}
			return nil
		}
		_ = stream.Send(&pb.ReplyBatch{Pong: batch.Ping, ClockUs: 1e9})
	}
}

func TestFirstCallOfANewStreamHasASendTime(t *testing.T) {
	g := &rotatingGateway{sendTimes: make(chan *pb.ClockInterval)}
	dialRequestsServer(t, 0, g).SubmitAsync(Request{Stream: "s"}, HandlerFunc(func(Answer) {}))
	for range 3 {
		require.NotNil(t, <-g.sendTimes)
	}
}

// stallingGateway falls silent on the stream that gets the first call with the key "slow". It finishes every other call.
type stallingGateway struct {
	pb.UnimplementedRequestsServer
	hasStalled atomic.Bool
}

func (g *stallingGateway) Exchange(stream pb.Requests_ExchangeServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return nil //nolint:nilerr // the client has closed the stream
		}
		replies := &pb.ReplyBatch{Pong: batch.Ping}
		for _, call := range batch.Calls {
			if call.Request.Key == "slow" && !g.hasStalled.Swap(true) {
				<-stream.Context().Done()
				return nil
			}
			reply := newOutcomeReply(call)
			reply.Tag = call.Tag
			replies.Replies = append(replies.Replies, reply)
		}
		_ = stream.Send(replies)
	}
}

func TestCallLeavesARetiredStreamWhoseGatewayIsSilent(t *testing.T) {
	g := &stallingGateway{}
	c := dialRequestsServer(t, 0, g)
	c.gateways[0].maxStreamBytes.Store(100 << 10)
	_, err := c.Submit(newTimeoutContext(t), Request{Stream: "s", Key: "slow", Payload: make([]byte, 101<<10)})
	require.NoError(t, err)
}

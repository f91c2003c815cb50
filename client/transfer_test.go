package client

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testwait"
)

func (g *scriptedGateway) Upload(stream pb.Objects_UploadServer) error {
	if g.upload == nil {
		return g.UnimplementedObjectsServer.Upload(stream)
	}
	return g.upload(stream)
}

func (g *scriptedGateway) Download(_ *pb.DownloadRequest, stream pb.Objects_DownloadServer) error {
	return g.download(stream)
}

func newUploadRequest() Request {
	return Request{Stream: "s", Payload: make([]byte, pb.MaxPayloadBytes+1)}
}

func newObjectReply(call *pb.Call) *pb.Reply {
	reply := newOutcomeReply(call)
	reply.Outcome.ResultObject = &pb.Object{SizeBytes: 1}
	return reply
}

func TestStalledTransferIsRepeatedOnANewConnection(t *testing.T) {
	for name, request := range map[string]Request{"upload": newUploadRequest(), "download": {Stream: "s"}} {
		t.Run(name, func(t *testing.T) {
			var silentAddress atomic.Value
			blockFirstConnection := func(ctx context.Context) {
				source, _ := peer.FromContext(ctx)
				if silentAddress.CompareAndSwap(nil, source.Addr.String()); silentAddress.Load() == source.Addr.String() {
					<-ctx.Done()
				}
			}
			g := startGateway(t, newObjectReply)
			g.upload = func(stream pb.Objects_UploadServer) error {
				blockFirstConnection(stream.Context())
				return stream.SendAndClose(newOutcomeReply(nil))
			}
			g.download = func(stream pb.Objects_DownloadServer) error {
				blockFirstConnection(stream.Context())
				return stream.Send(&pb.DownloadPart{Data: []byte("x")})
			}
			c := dialGateways(t, 0, g)
			c.transferTimeout = 200 * time.Millisecond
			_, err := c.Submit(newTimeoutContext(t), request)
			require.NoError(t, err)
		})
	}
}

func TestHeartbeatsKeepASlowUploadOpen(t *testing.T) {
	g := startGateway(t, newOutcomeReply)
	g.upload = func(stream pb.Objects_UploadServer) error {
		for range 60 {
			time.Sleep(50 * time.Millisecond)
			_ = stream.SendMsg(&pb.Reply{})
		}
		return stream.SendAndClose(newOutcomeReply(nil))
	}
	c := dialGateways(t, 0, g)
	c.transferTimeout = 2 * time.Second
	answer, err := c.Submit(newTimeoutContext(t), newUploadRequest())
	require.NoError(t, err)
	require.Equal(t, 1, answer.Attempts)
}

func TestProgressOfATransferDoesNotCountTowardTheResendTimeout(t *testing.T) {
	const resendTimeout = 2 * time.Second
	for name, request := range map[string]Request{"upload": newUploadRequest(), "download": {Stream: "s"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var attemptCount atomic.Int64
			serveAttempt := func(stream grpc.ServerStream, progress, last any) error {
				switch attemptCount.Add(1) {
				case 1:
				case 2:
					time.Sleep(resendTimeout)
					_ = stream.SendMsg(progress)
				default:
					return stream.SendMsg(last)
				}
				return status.Error(codes.Unavailable, "interrupted")
			}
			g := startGateway(t, newObjectReply)
			g.upload = func(stream pb.Objects_UploadServer) error {
				return serveAttempt(stream, &pb.Reply{}, newOutcomeReply(nil))
			}
			g.download = func(stream pb.Objects_DownloadServer) error {
				return serveAttempt(stream, &pb.DownloadPart{}, &pb.DownloadPart{Data: []byte("x")})
			}
			_, err := dialGateways(t, resendTimeout, g).Submit(newTimeoutContext(t), request)
			require.NoError(t, err)
		})
	}
}

// The gateway answers only whole batches, so on a slow uplink a large one looks like silence.
func TestBatchHoldsOneLargeCall(t *testing.T) {
	g := startGateway(t, newOutcomeReply)
	c := dialGateways(t, 0, g)
	var calls sync.WaitGroup
	payload := make([]byte, 200<<10)
	for range 12 {
		calls.Add(1)
		c.SubmitAsync(Request{Stream: "s", Payload: payload}, HandlerFunc(func(Answer) { calls.Done() }))
	}
	calls.Wait()
	require.EqualValues(t, 1, g.maxBatchLength.Load())
}

func TestUploadOutlastsTheSessionOfADrainingGateway(t *testing.T) {
	g := startGateway(t, newOutcomeReply)
	c := dialGateways(t, 0, g)
	first := c.pickSession()
	g.upload = func(stream pb.Objects_UploadServer) error {
		if first.ctx.Err() == nil {
			g.state.Store(int32(pb.GatewayState_GATEWAY_STATE_DRAINING))
			testwait.Until(t, "the session knows of the drain", func() bool { return first.state.Load() == g.state.Load() })
			first.end(io.EOF)
			time.Sleep(100 * time.Millisecond)
		}
		return stream.SendAndClose(newOutcomeReply(nil))
	}
	answer, err := c.Submit(newTimeoutContext(t), newUploadRequest())
	require.NoError(t, err)
	require.Equal(t, 1, answer.Attempts)
}

func TestFeedRetriesAStreamThatAProxyHasReset(t *testing.T) {
	var callCount atomic.Int64
	failEveryOtherCall := func() error {
		if callCount.Add(1)%2 == 1 {
			return status.Error(codes.Internal, "stream terminated by RST_STREAM with error code: INTERNAL_ERROR")
		}
		return nil
	}
	g := startGateway(t, newOutcomeReply, grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if err := failEveryOtherCall(); err != nil {
			return err
		}
		return stream.SendMsg(&pb.ReadFeedResponse{Effects: []*pb.Effect{{Completion: &pb.Completion{Outcome: newObjectReply(nil).Outcome}}}})
	}))
	g.download = func(stream pb.Objects_DownloadServer) error {
		if err := failEveryOtherCall(); err != nil {
			return err
		}
		return stream.Send(&pb.DownloadPart{Data: []byte("x")})
	}
	page, err := dialGateways(t, 0, g).OutcomeFeed(0, "s").ReadPage(newTimeoutContext(t), 0, 0)
	require.NoError(t, err)
	require.Equal(t, "x", string(page.Effects[0].Completion.Outcome.Result))
}

func TestFeedAttemptTimeoutGrowsOnASlowLink(t *testing.T) {
	attemptCount := 0
	_, err := callLeader(t.Context(), Feed{}, 0, func(ctx context.Context, _ any, _ ...grpc.CallOption) (any, error) {
		deadline, _ := ctx.Deadline()
		if attemptCount++; time.Until(deadline) < 3*feedAttemptTimeout && attemptCount < 10 {
			return nil, status.Error(codes.DeadlineExceeded, "")
		}
		return nil, nil
	}, nil)
	require.NoError(t, err)
	require.Less(t, attemptCount, 10)
}

// startSlowProxy passes about bytesPerSecond from g to its clients.
func startSlowProxy(t *testing.T, g *scriptedGateway, bytesPerSecond int) *scriptedGateway {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := new(net.Dialer).DialContext(t.Context(), "tcp", g.address)
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
			go func() {
				defer near.Close()
				for buffer := make([]byte, bytesPerSecond/100); ; time.Sleep(10 * time.Millisecond) {
					count, err := far.Read(buffer)
					if _, _ = near.Write(buffer[:count]); err != nil {
						return
					}
				}
			}()
		}
	}()
	return &scriptedGateway{address: listener.Addr().String()}
}

func TestSlowDownloadOutlastsTheKeepaliveTimeoutOfItsGateway(t *testing.T) {
	t.Parallel()
	const partBytes, partCount = 16 << 10, 40
	g := startGateway(t, func(call *pb.Call) *pb.Reply {
		reply := newObjectReply(call)
		reply.Outcome.ResultObject.SizeBytes = partBytes * (partCount + 1)
		return reply
	}, grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Second, Timeout: 5 * time.Second}))
	g.download = func(stream pb.Objects_DownloadServer) error {
		part := &pb.DownloadPart{Data: make([]byte, partBytes)}
		for range partCount {
			_ = stream.Send(part)
		}
		time.Sleep(7 * time.Second)
		return stream.Send(part)
	}
	answer, err := dialGateways(t, 0, startSlowProxy(t, g, 80_000)).Submit(newTimeoutContext(t), Request{Stream: "s"})
	require.NoError(t, err)
	require.Equal(t, 1, answer.Attempts)
}

func TestLargePageDoesNotSilenceItsGateway(t *testing.T) {
	g := startGateway(t, newOutcomeReply, grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return stream.SendMsg(&pb.ReadFeedResponse{Effects: []*pb.Effect{{Data: make([]byte, 512<<10)}}})
	}))
	_, err := dialGateways(t, 0, startSlowProxy(t, g, 400<<10), startSlowProxy(t, g, 400<<10)).Feed(0).ReadPage(newTimeoutContext(t), 0, 0)
	require.NoError(t, err)
}

func TestStreamOfAnEndedSessionIsUnavailable(t *testing.T) {
	g := startGateway(t, newOutcomeReply)
	g.download = func(stream pb.Objects_DownloadServer) error { <-stream.Context().Done(); return nil }
	c := dialGateways(t, 0, g)
	parts, err := pb.NewObjectsClient(c.Conn()).Download(t.Context(), &pb.DownloadRequest{})
	require.NoError(t, err)
	c.pickSession().end(errSilent)
	_, err = parts.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestFirstAndLastPartOfAnUploadHaveASendTime(t *testing.T) {
	g := startGateway(t, newOutcomeReply)
	var sendTimeCount atomic.Int64
	g.upload = func(stream pb.Objects_UploadServer) error {
		for part, err := stream.Recv(); err == nil; part, err = stream.Recv() {
			if part.SentAt.GetClockId() == 1 {
				sendTimeCount.Add(1)
			}
		}
		return stream.SendAndClose(newOutcomeReply(nil))
	}
	c := dialGateways(t, 0, g)
	c.pickSession().gatewayClock.Store(&gatewayClock{id: 1, observedAt: 1})
	_, err := c.Submit(newTimeoutContext(t), newUploadRequest())
	require.NoError(t, err)
	require.EqualValues(t, 2, sendTimeCount.Load())
}

func TestServerErrorOfAProxyIsUnavailable(t *testing.T) {
	for message, expected := range map[string]codes.Code{
		"unexpected HTTP status code received from server: 500 (Internal Server Error)":    codes.Unavailable,
		"unexpected HTTP status code received from server: 413 (Request Entity Too Large)": codes.Unknown,
		"an error of the server": codes.Unknown,
	} {
		require.Equal(t, expected, status.Code(convertProxyError(status.Error(codes.Unknown, message))), message)
	}
}

func TestDownloadEndsAfterItsCallerHasReturned(t *testing.T) {
	ctx, cancel := context.WithCancel(newTimeoutContext(t))
	defer cancel()
	var hasEnded atomic.Bool
	g := startGateway(t, newObjectReply)
	g.download = func(stream pb.Objects_DownloadServer) error {
		cancel()
		for stream.Send(&pb.DownloadPart{Data: []byte("x")}) == nil {
			time.Sleep(time.Millisecond)
		}
		hasEnded.Store(true)
		return nil
	}
	_, err := dialGateways(t, 0, g).Submit(ctx, Request{Stream: "s"})
	require.ErrorIs(t, err, context.Canceled)
	require.Eventually(t, hasEnded.Load, 10*time.Second, time.Millisecond)
}

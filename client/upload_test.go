package client

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testwait"
)

// failingSocket blocks a write once isArmed is set, and fails it after released is closed.
type failingSocket struct {
	net.Conn
	isArmed           atomic.Bool
	blocked, released chan struct{}
}

func (s *failingSocket) Write(data []byte) (int, error) {
	if !s.isArmed.CompareAndSwap(true, false) {
		return s.Conn.Write(data)
	}
	close(s.blocked)
	<-s.released
	_ = s.Close()
	return 0, io.ErrClosedPipe
}

type readerAtFunc func(buffer []byte, offset int64) (int, error)

func (f readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) { return f(buffer, offset) }

// The connection fails while the stream's header is queued, so gRPC considers the stream unprocessed.
func TestUploadIsNotTruncatedByALostConnection(t *testing.T) {
	const sizeBytes = 20 * uploadPartBytes
	g := startGateway(t, newOutcomeReply)
	g.upload = func(stream pb.Objects_UploadServer) error {
		for receivedBytes := 0; receivedBytes < sizeBytes; {
			part, err := stream.Recv()
			if err != nil {
				return stream.SendAndClose(newErrorReply(pb.Status_STATUS_ERROR, pb.CodeInvalidRequest))
			}
			receivedBytes += len(part.Data)
		}
		return stream.SendAndClose(newOutcomeReply(nil))
	}
	s := dialGateways(t, 0, g).gateways[0].session.Load()
	for range 50 { // the sender must notice the failure before the receiver
		socket := &failingSocket{blocked: make(chan struct{}), released: make(chan struct{})}
		conn, err := grpc.NewClient("passthrough:///"+g.address, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				dialed, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				if err != nil || socket.Conn != nil {
					return dialed, err
				}
				socket.Conn = dialed
				return socket, nil
			}))
		require.NoError(t, err)
		exchange, err := pb.NewRequestsClient(conn).Exchange(t.Context())
		require.NoError(t, err)
		socket.isArmed.Store(true)
		require.NoError(t, exchange.Send(&pb.CallBatch{}))
		<-socket.blocked

		upload, release := newCall(Request{Stream: "s"}, false, nil), sync.OnceFunc(func() { close(socket.released) })
		upload.upload = &largePayload{sizeBytes: sizeBytes, source: readerAtFunc(func(buffer []byte, offset int64) (int, error) {
			if offset > 0 {
				release()
			}
			return len(buffer), nil
		})}
		reply, _ := s.exchangeParts(t.Context(), conn, upload, func() {})
		_ = conn.Close()
		require.NotEqual(t, pb.Status_STATUS_ERROR, reply.GetStatus())
	}
}

func TestBulkLimitsItsRepeatedUploads(t *testing.T) {
	const requestCount = 30
	var failureCount, openCount atomic.Int64
	released := make(chan struct{})
	g := startGateway(t, newOutcomeReply)
	g.upload = func(stream pb.Objects_UploadServer) error {
		if first, err := stream.Recv(); err != nil || !first.Call.Resend {
			failureCount.Add(1)
			return stream.SendAndClose(newErrorReply(pb.Status_STATUS_UNKNOWN, pb.CodeUnavailable))
		}
		openCount.Add(1)
		<-released
		return stream.SendAndClose(newAcceptedReply())
	}
	c, results := dialGateways(t, time.Hour, g), make(chan []Answer, 1)
	go func() {
		answers, _ := c.SubmitMany(t.Context(), slices.Repeat([]Request{{Stream: "s", Payload: make([]byte, maxSlowQueuedBytes)}}, requestCount))
		results <- answers
	}()
	testwait.Until(t, "every first attempt has failed", func() bool { return failureCount.Load() == requestCount && openCount.Load() >= 3 })
	time.Sleep(5 * minBackoff) // further uploads would start meanwhile
	uploadCount := openCount.Load()
	close(released)
	require.EqualValues(t, 3, uploadCount)
	require.False(t, slices.ContainsFunc(<-results, func(answer Answer) bool { return answer.Status != StatusAccepted }))
}

func TestRepeatedUploadsOfABulkShareOneResendTimeout(t *testing.T) {
	const resendTimeout, requestCount = 200 * time.Millisecond, 100
	var attemptCount atomic.Int64
	g := startGateway(t, newOutcomeReply)
	g.upload = func(stream pb.Objects_UploadServer) error {
		attemptCount.Add(1)
		time.Sleep(resendTimeout / 10)
		return stream.SendAndClose(newErrorReply(pb.Status_STATUS_UNKNOWN, pb.CodeUnavailable))
	}
	request := newUploadRequest()
	request.Resend = true
	answers, err := dialGateways(t, resendTimeout, g).SubmitMany(t.Context(), slices.Repeat([]Request{request}, requestCount))
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(answers, func(answer Answer) bool { return answer.Status != StatusUnknown }))
	require.Less(t, attemptCount.Load(), int64(2*requestCount))
}

func TestQueuedUploadsAreNotChargedForTheProgressOfOthers(t *testing.T) {
	const requestCount, resendTimeout = 4, 3 * time.Second
	var attemptCount atomic.Int64
	g := startGateway(t, newOutcomeReply)
	g.upload = func(stream pb.Objects_UploadServer) error {
		switch attempt := attemptCount.Add(1); {
		case attempt > 2*requestCount:
			return stream.SendAndClose(newAcceptedReply())
		case attempt > requestCount && attempt < 2*requestCount: // these fill the window, and the last call fails after its wait
			for end := time.Now().Add(resendTimeout + time.Second); time.Now().Before(end); time.Sleep(resendTimeout / 30) {
				_ = stream.SendMsg(&pb.Reply{})
			}
		}
		return io.ErrUnexpectedEOF
	}
	requests := slices.Repeat([]Request{{Stream: "s", Payload: make([]byte, maxSlowQueuedBytes)}}, requestCount)
	answers, err := dialGateways(t, resendTimeout, g).SubmitMany(t.Context(), requests)
	require.NoError(t, err)
	for _, answer := range answers {
		require.Equal(t, StatusAccepted, answer.Status)
	}
}

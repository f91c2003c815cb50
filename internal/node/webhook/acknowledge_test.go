package webhook

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/sys/testwait"
)

type messageStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

func copyMessages(destination, source messageStream) (err error) {
	for message := new(emptypb.Empty); err == nil; {
		if err = source.RecvMsg(message); err == nil {
			err = destination.SendMsg(message)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// connectThroughProxy connects s.admin through a proxy that calls intercept before it copies the remaining messages of a call.
func (s *system) connectThroughProxy(intercept func(method string, incoming, outgoing messageStream) error) {
	gateway, err := grpc.NewClient(strings.TrimPrefix(s.cluster.ListGatewayURLs()[0], "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(s.t, err)
	proxy := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, incoming grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(incoming)
		headers, _ := metadata.FromIncomingContext(incoming.Context())
		outgoing, err := gateway.NewStream(metadata.NewOutgoingContext(incoming.Context(), headers), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
		if err != nil {
			return err
		}
		if err := intercept(method, incoming, outgoing); err != nil {
			return err
		}
		go func() { _ = copyMessages(outgoing, incoming); _ = outgoing.CloseSend() }()
		return copyMessages(incoming, outgoing)
	}))
	listener, err := new(net.ListenConfig).Listen(s.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	go func() { _ = proxy.Serve(listener) }()
	s.t.Cleanup(func() { proxy.Stop(); _ = gateway.Close() })
	config := s.cluster.NewClientConfig(s.cluster.AdminToken)
	config.Addresses = []string{listener.Addr().String()}
	s.admin, err = client.Dial(s.t.Context(), config)
	require.NoError(s.t, err)
	s.t.Cleanup(s.admin.Close)
}

// limitParking refuses a call that parks, as a full cell does, unless hasRoom allows its count of rejections.
func (s *system) limitParking(hasRoom func(rejectionCount int) bool) {
	s.connectThroughProxy(func(method string, incoming, outgoing messageStream) error {
		if request := new(pb.AcknowledgeSinkRequest); method == pb.Feed_AcknowledgeSink_FullMethodName && incoming.RecvMsg(request) == nil {
			if count := len(request.Rejections); count > 0 && !hasRoom(count) {
				return status.Error(codes.Unavailable, "the disk has no room")
			}
			_ = outgoing.SendMsg(request) // RecvMsg reports a failure
		}
		return nil
	})
}

func TestOutcomesThatCannotBeParkedAreSentAgain(t *testing.T) {
	s := startSystem(t)
	s.finishRequests(40)
	var callCount atomic.Int64
	s.limitParking(func(int) bool { return callCount.Add(1) == 1 })
	deliveredKeys := map[string]bool{}
	server := startServer(t, func(attempts []attempt) int {
		if callCount.Load() < 2 {
			return http.StatusBadRequest
		}
		deliveredKeys[attempts[len(attempts)-1].message.Data.Key] = true
		return http.StatusOK
	})
	s.startSink(newOptions(server.url))
	s.waitForOffset(40)
	s.waitForParkedCount(0)
	server.mutex.Lock()
	defer server.mutex.Unlock()
	require.Len(t, deliveredKeys, 40)
}

func TestSinkWaitsAtARejectedOutcomeUntilThatOneFits(t *testing.T) {
	s := startSystem(t)
	s.finishRequests(8)
	var maxCount atomic.Int64
	s.limitParking(func(count int) bool { return int64(count) <= maxCount.Load() })
	server := startServer(t, func(attempts []attempt) int {
		if key := attempts[len(attempts)-1].message.Data.Key; key == "3" || key == "6" {
			return http.StatusBadRequest
		}
		return http.StatusOK
	})
	s.startSink(newOptions(server.url))
	s.waitForOffset(3)
	testwait.Until(t, "a rejected outcome is sent again", func() bool { return len(server.listAttempts()) > 8 })
	maxCount.Store(1)
	s.waitForOffset(8)
	s.waitForParkedCount(2)
}

func TestReplaySendsAgainWhatItCannotMove(t *testing.T) {
	s := startSystem(t)
	var divisor atomic.Int64
	divisor.Store(1)
	options := newOptions(startRejectingServer(t, &divisor).url)
	options.RetryTimeout = time.Nanosecond
	s.finishRequests(4)
	s.startSink(options)
	s.waitForParkedCount(4)

	divisor.Store(2)
	s.limitParking(func(int) bool { divisor.Store(0); return false })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	deliveredCount, parkedCount, err := Replay(ctx, s.admin, options)
	require.NoError(t, err)
	require.Equal(t, []uint64{4, 0}, []uint64{deliveredCount, parkedCount})
}

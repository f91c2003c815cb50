package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/grpccodec"
	"example.com/vireo/internal/protocol/pki"
)

// roundTrip sends a batch and waits for its echo.
type roundTrip func(*pb.CallBatch) error

// echoServer returns the function that opens one more connection to it.
type echoServer func(b *testing.B, listener net.Listener, server, client *tls.Config) func() roundTrip

func startLinkEcho(b *testing.B, listener net.Listener, server, client *tls.Config) func() roundTrip {
	return func() roundTrip {
		near, far := mustSucceed(net.Dial("tcp", listener.Addr().String())), mustSucceed(listener.Accept())
		if server != nil {
			near, far = tls.Client(near, client), tls.Server(far, server)
		}
		caller, echo := NewLink(near), NewLink(far)
		b.Cleanup(func() { _, _ = caller.Close(), echo.Close() })
		go func() {
			for batch := new(pb.CallBatch); echo.Receive(batch) == nil && echo.Write(batch) == nil; {
				batch = new(pb.CallBatch)
			}
		}()
		// As between a leader and a worker: Send one way, Write the other.
		return func(batch *pb.CallBatch) error {
			_ = caller.Send(batch) // Receive returns the same error
			return caller.Receive(new(pb.CallBatch))
		}
	}
}

func startGRPCEcho(b *testing.B, listener net.Listener, server, client *tls.Config) func() roundTrip {
	const windowBytes = 4 << 20 // a static window saves gRPC a ping per message
	serverCredentials, clientCredentials := insecure.NewCredentials(), insecure.NewCredentials()
	if server != nil {
		serverCredentials, clientCredentials = credentials.NewTLS(server), credentials.NewTLS(client)
	}
	echo := grpc.NewServer(grpc.Creds(serverCredentials), grpc.ForceServerCodecV2(grpccodec.Codec{}),
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			for batch := new(pb.CallBatch); stream.RecvMsg(batch) == nil && stream.SendMsg(batch) == nil; {
				batch = new(pb.CallBatch)
			}
			return nil
		}))
	go func() { _ = echo.Serve(listener) }()
	b.Cleanup(echo.Stop)
	return func() roundTrip {
		connection := mustSucceed(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(clientCredentials),
			grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes)))
		b.Cleanup(func() { _ = connection.Close() })
		description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
		stream := mustSucceed(connection.NewStream(b.Context(), description, "/echo/Echo", grpc.ForceCodecV2(grpccodec.Codec{})))
		return func(batch *pb.CallBatch) error {
			_ = stream.SendMsg(batch) // RecvMsg returns the same error
			return stream.RecvMsg(new(pb.CallBatch))
		}
	}
}

func measureCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail for RUSAGE_SELF
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkMessage reports the CPU time of one message at both ends together,
// over many connections that each have one message in flight.
func BenchmarkMessage(b *testing.B) {
	node := mustSucceed(mustSucceed(pki.NewAuthority()).Issue(pki.RoleLog))
	mutual := &tls.Config{
		Certificates: []tls.Certificate{node.Certificate}, RootCAs: node.Roots, ClientCAs: node.Roots, ServerName: pki.RoleLog.DNSName(),
		ClientAuth: tls.RequireAndVerifyClientCert, DynamicRecordSizingDisabled: true,
	}
	variants := []struct {
		name   string
		start  echoServer
		config *tls.Config
	}{{"link", startLinkEcho, nil}, {"link-tls", startLinkEcho, mutual}, {"grpc", startGRPCEcho, nil}, {"grpc-tls", startGRPCEcho, mutual}}
	for _, itemCount := range []int{1, 16, 256} {
		batch := new(pb.CallBatch)
		for range itemCount {
			batch.Calls = append(batch.Calls, &pb.Call{Tag: 1, Request: &pb.Request{Stream: "team-01", Key: "key-123456789", Payload: make([]byte, 256)}})
		}
		for _, variant := range variants {
			b.Run(fmt.Sprintf("items=%d/%s", itemCount, variant.name), func(b *testing.B) {
				listener := mustSucceed(net.Listen("tcp", "127.0.0.1:0"))
				defer listener.Close()
				runRoundTrips(b, variant.start(b, listener, variant.config, variant.config), batch)
			})
		}
	}
}

func runRoundTrips(b *testing.B, connect func() roundTrip, batch *pb.CallBatch) {
	const connectionCount = 256
	calls := make([]roundTrip, connectionCount)
	for index := range calls {
		calls[index] = connect()
		if err := calls[index](batch); err != nil { // completes the handshake
			b.Fatal(err)
		}
	}
	b.ResetTimer()
	startCPU := measureCPU()
	var callers sync.WaitGroup
	for index, call := range calls {
		callers.Go(func() {
			for count := index; count < b.N; count += connectionCount {
				if err := call(batch); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
	b.ReportMetric(float64((measureCPU()-startCPU).Microseconds())/float64(2*b.N), "cpu-µs/message")
}

// BenchmarkHandshake reports the CPU time of one connection at both ends together.
func BenchmarkHandshake(b *testing.B) {
	authority := mustSucceed(pki.NewAuthority())
	mux, dialer := startMux(b, authority, "127.0.0.1:0"), Dialer{Credentials: mustSucceed(authority.Issue(pki.RoleWorker))}
	startCPU := measureCPU()
	for b.Loop() {
		connection := mustSucceed(dialer.Dial(b.Context(), mux.Addr().String(), ChannelWorker))
		_, _ = mustSucceed(mux.Listener(ChannelWorker).Accept()).Close(), connection.Close()
	}
	b.ReportMetric(float64((measureCPU()-startCPU).Microseconds())/float64(b.N), "cpu-µs/handshake")
}

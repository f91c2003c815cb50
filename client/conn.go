package client

import (
	"context"
	"net"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

// minBulkBytes is below one full TCP segment, and above the control frames that a proxy sends by itself.
const minBulkBytes = 1 << 10

// countedConn is a connection to a gateway that counts the bytes it receives, also those of incomplete messages.
type countedConn struct {
	*grpc.ClientConn
	receivedBytes atomic.Int64
}

// newConn connects on first use.
func (g *gateway) newConn(streamWindowBytes int32) (*countedConn, error) {
	conn := &countedConn{}
	options := append([]grpc.DialOption{
		grpc.WithTransportCredentials(countingCredentials{g.credentials, &conn.receivedBytes}), grpc.WithStaticStreamWindowSize(streamWindowBytes),
	}, g.dialOptions...)
	var err error
	conn.ClientConn, err = grpc.NewClient("passthrough:///"+g.target, options...)
	return conn, err
}

// newBulkDataDetector returns a function that reports whether minBulkBytes have arrived since its previous call.
func (c *countedConn) newBulkDataDetector() func() bool {
	lastBytes := c.receivedBytes.Load()
	return func() bool {
		previousBytes := lastBytes
		lastBytes = c.receivedBytes.Load()
		return lastBytes-previousBytes >= minBulkBytes
	}
}

// countingCredentials wraps the socket in the handshake, since a custom dialer would turn off gRPC's support for HTTPS_PROXY.
type countingCredentials struct {
	credentials.TransportCredentials
	receivedBytes *atomic.Int64
}

func (c countingCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return c.TransportCredentials.ClientHandshake(ctx, authority, countingSocket{socket, c.receivedBytes})
}

func (c countingCredentials) Clone() credentials.TransportCredentials {
	return countingCredentials{c.TransportCredentials.Clone(), c.receivedBytes}
}

type countingSocket struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (s countingSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.receivedBytes.Add(int64(count))
	return count, err
}

// convertProxyError returns Unavailable, which callers retry, for a stream that a proxy has reset or answered by itself.
// gRPC gives those the codes of a server's final answer, and tells them apart only in the message.
func convertProxyError(err error) error {
	cause := status.Convert(err)
	isServerError := strings.Contains(cause.Message(), "unexpected HTTP status code received from server: 5")
	if cause.Code() == codes.Unknown && isServerError {
		return status.Error(codes.Unavailable, cause.Message())
	}
	if cause.Code() != codes.Internal && cause.Code() != codes.Unimplemented {
		return err
	}
	for _, text := range []string{"RST_STREAM", "without sending trailers", "unexpected EOF", "unexpected HTTP status code"} {
		if strings.Contains(cause.Message(), text) {
			return status.Error(codes.Unavailable, cause.Message())
		}
	}
	return err
}

package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/sys/rawio"
)

const (
	maxConnections   = 32 << 10
	acceptRetryDelay = 10 * time.Millisecond
	// http2Prefix starts the HTTP/2 connection preface, and no HTTP/1.1 request.
	http2Prefix = "PRI "
)

// splitter gives a listener's HTTP/2 connections to the gRPC server and the
// others to the HTTP server. gRPC's own HTTP/2 stack is several times cheaper
// than its net/http adapter.
type splitter struct {
	listener   net.Listener
	http, grpc *transport.QueueListener
}

func newSplitter(ctx context.Context, listener net.Listener, certificate *tls.Certificate) *splitter {
	listener = netutil.LimitListener(rawio.Listener{Listener: listener}, maxConnections)
	if certificate != nil {
		listener = tls.NewListener(listener, &tls.Config{
			MinVersion:   tls.VersionTLS12,
			Certificates: []tls.Certificate{*certificate},
			// The server's order decides: browsers and curl offer both protocols
			// and get HTTP/1.1, while gRPC clients offer only h2.
			NextProtos: []string{"http/1.1", "h2"},
		})
	}
	return &splitter{listener: listener, http: transport.NewQueueListener(ctx, listener.Addr()), grpc: transport.NewQueueListener(ctx, listener.Addr())}
}

// run returns once the listener is closed and ctx is cancelled.
func (s *splitter) run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for {
		connection, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptRetryDelay) // for example, out of file descriptors
		default:
			tasks.Go(func() { s.routeConnection(ctx, connection) })
		}
	}
}

func (s *splitter) routeConnection(ctx context.Context, connection net.Conn) {
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	prefix := make([]byte, len(http2Prefix))
	_ = connection.SetDeadline(time.Now().Add(clientTimeout))
	if _, err := io.ReadFull(connection, prefix); err != nil {
		rejectPlaintext(err)
		_ = connection.Close()
		return
	}
	_ = connection.SetDeadline(time.Time{})
	destination := s.http
	if string(prefix) == http2Prefix {
		destination = s.grpc
	}
	if !destination.Offer(ctx, &prefixedConn{Conn: connection, prefix: prefix}) {
		_ = connection.Close()
	}
}

// rejectPlaintext names the cause to a client that spoke plaintext to a TLS port.
func rejectPlaintext(handshakeError error) {
	if header, ok := errors.AsType[tls.RecordHeaderError](handshakeError); ok && header.Conn != nil {
		_, _ = io.WriteString(header.Conn, "HTTP/1.0 400 Bad Request\r\nContent-Type: application/json\r\n\r\n"+
			`{"error":{"code":"invalid_request","message":"this gateway serves TLS; use an https:// URL"}}`+"\n")
	}
}

// prefixedConn replays the bytes that the splitter has read.
type prefixedConn struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConn) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.prefix)
	c.prefix = c.prefix[count:]
	return count, nil
}

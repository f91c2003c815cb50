package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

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
	tlsConfig  *tls.Config // nil for plaintext
	monitor    *rawio.SocketMonitor
	getTime    func() time.Duration
	http, grpc *transport.QueueListener
}

func (g *Gateway) newSplitter(ctx context.Context, listener net.Listener, monitor *rawio.SocketMonitor) *splitter {
	s := &splitter{
		listener: listener, monitor: monitor, getTime: g.getTime,
		http: transport.NewQueueListener(ctx, listener.Addr()), grpc: transport.NewQueueListener(ctx, listener.Addr()),
	}
	if getCertificate := g.options.GetCertificate; getCertificate != nil {
		s.tlsConfig = &tls.Config{
			MinVersion:     tls.VersionTLS12,
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate(), nil },
			// The server's order decides: browsers and curl offer both protocols
			// and get HTTP/1.1, while gRPC clients offer only h2.
			NextProtos: []string{"http/1.1", "h2"},
		}
	}
	return s
}

// run returns once the listener is closed and ctx is cancelled.
func (s *splitter) run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	slots := make(chan struct{}, maxConnections)
	for {
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		connection, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			<-slots
			time.Sleep(acceptRetryDelay) // for example, out of file descriptors
			continue
		}
		tasks.Go(func() { s.routeConnection(ctx, newTimedSocket(connection, s.monitor, s.getTime, func() { <-slots })) })
	}
}

func (s *splitter) routeConnection(ctx context.Context, socket *timedSocket) {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	connection, err := s.readPrefix(ctx, socket)
	if err != nil {
		rejectPlaintext(err)
		_ = socket.Close()
		return
	}
	destination := s.http
	if string(connection.prefix) == http2Prefix {
		destination = s.grpc
		socket.stopTiming()
	}
	socket.isHTTP = destination == s.http
	if !destination.Offer(ctx, connection) {
		_ = connection.Close()
	}
}

func (s *splitter) readPrefix(ctx context.Context, socket *timedSocket) (*clientConn, error) {
	connection := &clientConn{Conn: socket, socket: socket, prefix: make([]byte, len(http2Prefix))}
	_ = socket.SetDeadline(time.Now().Add(clientTimeout))
	if s.tlsConfig != nil {
		secured := tls.Server(socket, s.tlsConfig)
		if err := secured.HandshakeContext(ctx); err != nil {
			return nil, err
		}
		connection.endHandshake()
		connection.Conn = secured
	}
	if _, err := io.ReadFull(connection.Conn, connection.prefix); err != nil {
		return nil, err
	}
	_, last, _ := socket.getArrivals()
	connection.minPipelinedArrival = last.earliest
	return connection, socket.SetDeadline(time.Time{})
}

// rejectPlaintext names the cause to a client that spoke plaintext to a TLS port.
func rejectPlaintext(handshakeError error) {
	if header, ok := errors.AsType[tls.RecordHeaderError](handshakeError); ok && header.Conn != nil {
		_, _ = io.WriteString(header.Conn, "HTTP/1.0 400 Bad Request\r\nContent-Type: application/json\r\n\r\n"+
			`{"error":{"code":"invalid_request","message":"this gateway serves TLS; use an https:// URL"}}`+"\n")
	}
}

package gateway

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/sys/rawio"
)

// maxHandshakeGap is how soon after a TLS handshake a request must arrive for the
// handshake to count as part of it. A later one uses a connection that was opened in advance.
const maxHandshakeGap = 50 * time.Millisecond

// timedSocket is a client's connection below TLS. It records when the first bytes of
// the current HTTP request reached this machine, which under load is long before their read.
type timedSocket struct {
	net.Conn
	getTime func() time.Duration
	// release frees the connection's slot, once.
	release func()
	// arrivedAt is on the gateway's clock. A request that was read together with
	// its predecessor inherits it, which can only make that request late.
	arrivedAt atomic.Int64
	// While isAwaitingRequest, the next data sets arrivedAt, unless it arrives before handshakeGapEndsAt.
	isAwaitingRequest  atomic.Bool
	handshakeGapEndsAt time.Duration
}

func newTimedSocket(connection net.Conn, getTime func() time.Duration, release func()) *timedSocket {
	socket := &timedSocket{Conn: rawio.Wrap(connection), getTime: getTime, release: sync.OnceFunc(release)}
	socket.isAwaitingRequest.Store(true)
	return socket
}

func (s *timedSocket) Read(buffer []byte) (int, error) {
	if !s.isAwaitingRequest.Load() {
		return s.Conn.Read(buffer)
	}
	count, timestamp, err := rawio.ReadTimed(s.Conn, buffer)
	if count > 0 {
		s.isAwaitingRequest.Store(false)
		// In this order, a pause between the two clock readings makes the arrival earlier, never later.
		now := s.getTime()
		if arrivedAt := now - max(time.Since(timestamp), 0); s.handshakeGapEndsAt == 0 || arrivedAt > s.handshakeGapEndsAt {
			s.arrivedAt.Store(int64(arrivedAt))
		}
		s.handshakeGapEndsAt = 0
	}
	return count, err
}

func (s *timedSocket) Close() error {
	defer s.release()
	return s.Conn.Close()
}

func (s *timedSocket) endHandshake() {
	s.handshakeGapEndsAt = s.getTime() + maxHandshakeGap
	s.isAwaitingRequest.Store(true)
}

// clientConn is a client's connection above TLS.
type clientConn struct {
	net.Conn
	socket *timedSocket
	// prefix holds the bytes that the splitter has read.
	prefix []byte
	// isLate, if set, judges the on-time outcome that begins in the next Write. Only
	// the HTTP server's goroutine for this connection uses it.
	isLate func() bool
}

func (c *clientConn) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.prefix)
	c.prefix = c.prefix[count:]
	return count, nil
}

// Write repeats the verdict on an outcome, because in a burst a goroutine that is preempted
// after encoding waits behind thousands. The field precedes the result, so it is in
// the first write, and both of its forms have the same length.
func (c *clientConn) Write(data []byte) (int, error) {
	if isLate := c.isLate; isLate != nil {
		if c.isLate = nil; isLate() {
			data = bytes.Replace(data, []byte(`,"late":false`), []byte(`,"late": true`), 1)
		}
	}
	return c.Conn.Write(data)
}

func (c *clientConn) getArrivalTime() time.Duration { return time.Duration(c.socket.arrivedAt.Load()) }

type connectionKey struct{}

func addConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(request *http.Request) *clientConn {
	return request.Context().Value(connectionKey{}).(*clientConn)
}

func observeConnectionState(connection net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		connection.(*clientConn).socket.isAwaitingRequest.Store(true)
	}
}

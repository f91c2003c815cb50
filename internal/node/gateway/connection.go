package gateway

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"

	"example.com/vireo/internal/sys/rawio"
)

const (
	// maxHandshakeGap is how soon after a TLS handshake a request must arrive for the
	// gap to count as part of it. A later one uses a connection that was opened in advance.
	maxHandshakeGap = 50 * time.Millisecond
	// responsePrefix starts every response.
	responsePrefix = "HTTP/1."
	maxHeadBytes   = len(http.MethodDelete + " /")
)

// clientConn is a client's connection above TLS. Except in Read, only the HTTP server's goroutine for it uses it.
type clientConn struct {
	net.Conn
	socket *timedSocket
	// prefix holds the bytes that the splitter has read.
	prefix []byte
	// handshake is nil without TLS, and after the first response.
	handshake *handshake
	// minPipelinedArrival precedes every byte that follows the header of the previous call.
	minPipelinedArrival time.Duration
	// hasSentPrefix means that the next Write must omit responsePrefix.
	hasSentPrefix bool
	// verdict, if set, judges the outcome whose last byte is in the next Write.
	verdict *verdict

	// skipsBackgroundRead is set by skipBackgroundRead, until that read or the next Write.
	skipsBackgroundRead atomic.Bool

	// mutex guards the fields below, because the HTTP server reads in the background during a handler.
	mutex sync.Mutex
	// head holds the first bytes that were read since the last Write.
	head []byte
	// minBufferedArrival precedes the data of the last read into the HTTP server's buffer.
	minBufferedArrival time.Duration
}

type handshake struct {
	hello   arrival
	endedAt time.Duration
}

func (c *clientConn) endHandshake() {
	hello, _, _ := c.socket.getArrivals()
	c.handshake = &handshake{hello, c.socket.getTime()}
	c.socket.clearFirstArrival()
}

// skipBackgroundRead ends the read of one byte by which the HTTP server waits for the client's close during this request.
// That read costs a system call and three goroutine switches. The request's context then outlasts the client; see replyWait.
func (c *clientConn) skipBackgroundRead() { c.skipsBackgroundRead.Store(c.socket.reader.IsPolled()) }

func (c *clientConn) Read(buffer []byte) (count int, err error) {
	if len(buffer) == 1 && c.skipsBackgroundRead.Swap(false) {
		return 0, nil
	}
	if len(c.prefix) == 0 {
		count, err = c.Conn.Read(buffer)
	} else {
		count = copy(buffer, c.prefix)
		c.prefix = c.prefix[count:]
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.head = append(c.head, buffer[:min(count, maxHeadBytes-len(c.head))]...)
	if len(buffer) > 1 { // the background read takes one byte, even while earlier requests are buffered
		_, last, _ := c.socket.getArrivals()
		c.minBufferedArrival = last.earliest
	}
	return count, err
}

// takeArrival returns the arrival of the first byte of request, whose header has just been read.
func (c *clientConn) takeArrival(request *http.Request) arrival {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	first, last, hasFirst := c.socket.getArrivals()
	pipelined := arrival{c.minPipelinedArrival, last.latest}
	c.minPipelinedArrival = c.minBufferedArrival
	if h := c.handshake; h != nil {
		if !hasFirst || first.latest <= h.endedAt+maxHandshakeGap {
			return h.hello
		}
		// The gap may be the round trip of a client that waited for the handshake.
		return arrival{first.earliest - (h.endedAt - h.hello.earliest), first.latest}
	}
	if hasFirst && strings.HasPrefix(string(c.head), request.Method+" ") {
		return first
	}
	return pipelined // its start was read before the previous response ended
}

// excludeHandshake returns arrived, the result of takeArrival, without the TLS handshake that it counts.
func (c *clientConn) excludeHandshake(arrived arrival) arrival {
	if c.handshake == nil {
		return arrived
	}
	first, last, hasFirst := c.socket.getArrivals()
	if !hasFirst {
		first = last
	}
	return first
}

func (c *clientConn) hasClientClosed() bool {
	state, isKnown := rawio.ReadTCPState(c.socket.Conn)
	return isKnown && !state.IsEstablished
}

// Write gives the verdict on an outcome, because in a burst a goroutine that is preempted
// after encoding waits behind thousands. Both forms of the field have the same length.
func (c *clientConn) Write(data []byte) (int, error) {
	// The next request can be read before this call returns.
	c.socket.clearFirstArrival()
	c.skipsBackgroundRead.Store(false)
	c.mutex.Lock()
	c.head = c.head[:0]
	c.mutex.Unlock()
	skippedBytes, verdict := 0, c.verdict
	if c.hasSentPrefix {
		skippedBytes = len(responsePrefix)
	}
	c.handshake, c.hasSentPrefix, c.verdict = nil, false, nil
	now := c.socket.getTime()
	isOnTime := verdict != nil && !verdict.judge(now)
	if verdict != nil && !isOnTime {
		data = bytes.ReplaceAll(data, []byte(onTimeField), []byte(lateField))
	}
	count, err := c.Conn.Write(data[skippedBytes:])
	if isOnTime {
		c.socket.guard.addResponse(verdict.dueAt, verdict.margin)
	}
	return skippedBytes + count, err
}

// sendResponsePrefix starts the response to the current request, whose body must have been read. HTTP libraries repeat a request by
// themselves if a pooled connection fails before the first byte of the response. Such a repeat is unmarked, so it could be refused although the request runs.
func (c *clientConn) sendResponsePrefix() {
	_, _ = c.Conn.Write([]byte(responsePrefix)) // an error recurs
	c.hasSentPrefix = true
}

// socketAddress carries the socket to gRPC handlers, which get only the addresses of their connection.
type socketAddress struct {
	net.Addr
	socket *timedSocket
}

func (c *clientConn) LocalAddr() net.Addr { return socketAddress{c.Conn.LocalAddr(), c.socket} }

func getStreamSocket(ctx context.Context) *timedSocket {
	client, _ := peer.FromContext(ctx)
	return client.LocalAddr.(socketAddress).socket
}

type connectionKey struct{}

func addConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(request *http.Request) *clientConn {
	return request.Context().Value(connectionKey{}).(*clientConn)
}

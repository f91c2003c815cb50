package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/rawio"
)

const requestText = "POST / HTTP/1.1\r\nHost: vireo\r\n\r\n"

func startMonitor(t *testing.T) *rawio.SocketMonitor {
	monitor, err := rawio.NewSocketMonitor()
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.WithoutCancel(t.Context()))
	t.Cleanup(cancel)
	go monitor.Run(ctx)
	return monitor
}

func startTLSGateway(t *testing.T) *testGateway {
	return startCluster(t, 1).startTLSGateway(t)
}

func (c *testCluster) startTLSGateway(t *testing.T) *testGateway {
	bundle, err := c.authority.IssueServer([]string{"127.0.0.1"})
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(bundle, bundle)
	require.NoError(t, err)
	return c.startGateway(Options{GetCertificate: func() *tls.Certificate { return &certificate }})
}

// socketPair is a client and the gateway's side of its connection, without an HTTP server.
type socketPair struct {
	t       *testing.T
	client  net.Conn
	server  *clientConn
	reader  *bufio.Reader
	getTime func() time.Duration
}

// newSocketPair calls beforeAccept while the connection waits in the listen queue.
func newSocketPair(t *testing.T, beforeAccept func(*socketPair)) *socketPair {
	requireLinux(t)
	listener, err := rawio.ListenWithTimestamps(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	startedAt, monitor := time.Now(), startMonitor(t)
	time.Sleep(50 * time.Millisecond) // the kernel takes a moment to start its timestamps
	p := &socketPair{t: t, client: dialAddress(t, listener.Addr().String()), getTime: func() time.Duration { return time.Since(startedAt) }}
	beforeAccept(p)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	socket := newTimedSocket(accepted, monitor, p.getTime, func() {})
	p.server = &clientConn{Conn: socket, socket: socket}
	p.reader = bufio.NewReader(p.server)
	return p
}

// sendText returns a time after the arrival of text.
func (p *socketPair) sendText(text string) time.Duration {
	_, err := io.WriteString(p.client, text)
	require.NoError(p.t, err)
	time.Sleep(10 * time.Millisecond)
	return p.getTime()
}

func (p *socketPair) readRequest() arrival {
	request, err := http.ReadRequest(p.reader)
	require.NoError(p.t, err)
	return p.server.takeArrival(request)
}

func (p *socketPair) writeResponse() {
	_, err := io.WriteString(p.server, "response")
	require.NoError(p.t, err)
}

func TestSplitRequestIsDatedByItsFirstSegment(t *testing.T) {
	var sentBefore time.Duration
	sendSplitRequest := func(p *socketPair) {
		sentBefore = p.sendText(requestText[:10])
		time.Sleep(100 * time.Millisecond)
		p.sendText(requestText[10:])
	}
	p := newSocketPair(t, sendSplitRequest)
	require.Less(t, p.readRequest().earliest, sentBefore, "in the listen queue")
	p.writeResponse()

	idleSince := p.getTime()
	time.Sleep(time.Second)
	sendSplitRequest(p)
	arrived := p.readRequest()
	require.Less(t, arrived.earliest, sentBefore, "in the socket")
	require.Greater(t, arrived.earliest, idleSince, "the connection's idle time counts")
}

func TestUnreadRequestIsNotDatedByItsClientsFIN(t *testing.T) {
	p := newSocketPair(t, func(*socketPair) {})
	sentBefore := p.sendText(requestText)
	time.Sleep(100 * time.Millisecond)
	require.NoError(t, p.client.Close())
	p.server.socket.waitForState(func(state rawio.TCPState) bool { return !state.IsEstablished })
	require.Less(t, p.readRequest().earliest, sentBefore)
}

func TestPipelinedRequestIsNotDatedByALaterOne(t *testing.T) {
	p := newSocketPair(t, func(*socketPair) {})
	sentBefore := p.sendText(requestText + requestText[:10])
	p.readRequest()
	p.writeResponse()
	time.Sleep(100 * time.Millisecond)
	p.sendText(requestText[10:] + requestText)
	require.Less(t, p.readRequest().earliest, sentBefore)
}

func TestBufferedRequestIsNotDatedByABackgroundRead(t *testing.T) {
	p := newSocketPair(t, func(*socketPair) {})
	sentBefore := p.sendText(strings.Repeat(requestText, 3))
	p.readRequest()
	time.Sleep(100 * time.Millisecond)
	p.sendText(requestText)
	_, err := p.server.Read(make([]byte, 1))
	require.NoError(t, err)
	for range 2 {
		p.writeResponse()
		require.Less(t, p.readRequest().earliest, sentBefore)
	}
}

func TestUnreadRequestIsNotDatedByALaterSegment(t *testing.T) {
	p := newSocketPair(t, func(*socketPair) {})
	requestCount := 3 * p.reader.Size() / len(requestText)
	sentBefore := p.sendText(strings.Repeat(requestText, requestCount))
	p.readRequest()
	time.Sleep(100 * time.Millisecond)
	p.sendText(requestText)
	for range requestCount - 1 {
		p.writeResponse()
		require.Less(t, p.readRequest().earliest, sentBefore)
	}
}

func TestRequestThatIsReadInTheBackgroundHasItsOwnArrival(t *testing.T) {
	p := newSocketPair(t, func(*socketPair) {})
	p.sendText(requestText)
	p.readRequest()
	hasRead := make(chan struct{})
	go func() { _, _ = p.reader.Peek(1); close(hasRead) }()
	time.Sleep(100 * time.Millisecond)
	p.writeResponse()
	sentAfter := p.getTime()
	p.sendText(requestText)
	<-hasRead
	arrived := p.readRequest()
	require.Greater(t, arrived.latest, sentAfter-50*time.Millisecond)
	require.Equal(t, arrived.latest, arrived.earliest, "one segment has an exact arrival")
}

// delayedWriter runs beforeWrite with the number of each write.
type delayedWriter struct {
	net.Conn
	writeCount  int
	beforeWrite func(writeNumber int)
}

func (w *delayedWriter) Write(data []byte) (int, error) {
	w.writeCount++
	w.beforeWrite(w.writeCount)
	return w.Conn.Write(data)
}

func TestSlowHandshakeCountsForADistantClient(t *testing.T) {
	g := startTLSGateway(t)
	socket := &delayedWriter{Conn: dialAddress(t, g.url), beforeWrite: func(writeNumber int) {
		if writeNumber == 2 {
			g.waitForDuration(time.Second)
		}
	}}
	connection := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12})
	require.NoError(t, connection.HandshakeContext(t.Context()))
	g.waitForDuration(2 * maxHandshakeGap)
	_, document := postOnConnection(t, connection, "deadline_ms=1000", "")
	require.True(t, document.Late)
}

// formatPost returns a submission with its own key. The fake cell's result is the payload.
func formatPost(query, key string, payloadBytes int) string {
	request, _ := http.NewRequestWithContext(context.Background(), http.MethodPost, "http://vireo/v1/streams/team-a/requests?"+query, strings.NewReader(strings.Repeat("x", payloadBytes)))
	request.Header = http.Header{"Authorization": {"Bearer " + teamToken}, "Idempotency-Key": {key}, "Vireo-First-Sent": {formatUnixTime(time.Now())}}
	var text strings.Builder
	_ = request.Write(&text)
	return text.String()
}

package gateway

import (
	"bufio"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/sys/rawio"
	"example.com/vireo/internal/sys/testwait"
)

func sendText(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func TestResultThatItsClientReadsTooSlowlyIsLate(t *testing.T) {
	requireLinux(t)
	g := startCluster(t, 1).startGateway(Options{})
	connection := dialAddress(t, g.url)
	require.NoError(t, connection.(*net.TCPConn).SetReadBuffer(64<<10))
	sendText(t, connection, formatPost("deadline_ms=1000", "k", pb.MaxPayloadBytes))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	g.waitForDuration(time.Second)
	var document answerjson.Document
	require.NoError(t, json.NewDecoder(response.Body).Decode(&document))
	require.Len(t, document.Result, pb.MaxPayloadBytes)
	require.True(t, document.Late)
}

func TestVerdictEndsAResponseOfSeveralWrites(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	answer := g.post("", "k", strings.Repeat("x", 32<<10)).expect(t, 200, "succeeded")
	require.True(t, strings.HasSuffix(answer.body, `"late":false}`+"\n"))
}

func TestAnswerIsCountedByTheVerdictThatWasSent(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{LateMargin: 2 * time.Second})
	require.True(t, g.post("deadline_ms=2000", "", "x").Late)
	require.False(t, g.post("", "", "x").Late)
	for _, answer := range []string{"late", "on_time"} {
		require.InDelta(t, 1, testutil.ToFloat64(g.metrics.answers.WithLabelValues("team-a", answer)), 0, answer)
	}
}

func TestOnTimeResponseThatHasNotLeftAtItsDeadlineIsReset(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		p := newSocketPair(t, func(p *socketPair) { p.sendText(requestText) })
		p.readRequest()
		require.NoError(t, p.client.(*net.TCPConn).SetReadBuffer(64<<10))
		require.NoError(t, p.server.socket.raw.(*net.TCPConn).SetWriteBuffer(1<<20))
		sendText(t, p.server, strings.Repeat("x", 256<<10))                                       // closes the client's window
		p.server.verdict = &verdict{dueAt: p.getTime() + 50*time.Millisecond, margin: -time.Hour} // on time after any stall
		sendText(t, p.server, "{"+verdictTail)
		if isClosed {
			require.NoError(t, p.server.Close())
		}
		testwait.Until(t, "the descriptor is closed", func() bool {
			_, isKnown := rawio.ReadTCPState(p.server.socket.Conn)
			return !isKnown
		})
		received, err := io.ReadAll(p.client)
		require.ErrorIs(t, err, syscall.ECONNRESET)
		require.NotContains(t, string(received), "late")
	}
}

func TestAcknowledgedResponseKeepsItsConnection(t *testing.T) {
	p := newSocketPair(t, func(p *socketPair) { p.sendText(requestText) })
	p.readRequest()
	p.server.verdict = &verdict{dueAt: p.getTime() + 50*time.Millisecond}
	p.writeResponse()
	time.Sleep(2 * maxAckDelay)
	p.sendText(requestText)
	p.readRequest()
}

func TestResponseToAKeyedSubmissionStartsBeforeItsAccept(t *testing.T) { expectResponsePrefix(t, "k") }

func TestResponseToAKeylessSubmissionStartsBeforeItsAccept(t *testing.T) { expectResponsePrefix(t, "") }

func expectResponsePrefix(t *testing.T, key string) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	connection := dialAddress(t, g.url)
	cluster.cell.update(func() { cluster.cell.holdsOutcomes = true })
	sendText(t, connection, formatPost("", key, 1))
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	reader := bufio.NewReader(connection)
	_, err := reader.Peek(1)
	require.NoError(t, err, "an HTTP library would repeat the request if the connection failed now")
	g.waitForOpenCalls(1)
	g.drain()
	response, err := http.ReadResponse(reader, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, "HTTP/1.1", response.Proto)
}

func TestFirstAttemptThatMayBeStaleStartsOnlyIfItsClientWaits(t *testing.T) {
	requireLinux(t)
	cluster := startCluster(t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Streams[0].RetentionUs = 2e6 })
	g := cluster.startGateway(Options{})
	abandoned, waiting := dialAddress(t, g.url), dialAddress(t, g.url)
	postOnConnection(t, abandoned, "", "")
	postOnConnection(t, waiting, "", "")
	g.waitForDuration(time.Second)

	// The client closes before the gateway has the whole request, as if that were in the network.
	rawSocket, err := abandoned.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	const tcpCork = 3
	require.NoError(t, rawSocket.Control(func(descriptor uintptr) { _ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, tcpCork, 1) }))
	sendText(t, abandoned, formatPost("", "abandoned", 1))
	require.NoError(t, abandoned.Close())

	_, document := postOnConnection(t, waiting, "", "Idempotency-Key: waiting\r\n")
	require.Equal(t, "succeeded", document.Status)
	g.waitForDuration(200 * time.Millisecond)
	require.Equal(t, 3, cluster.cell.countRequests())
}

func TestResendThatMayBeStaleOnlyReadsItsKey(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Streams[0].RetentionUs = 4e6 })
	g := cluster.startGateway(Options{})
	first, second := dialAddress(t, g.url), dialAddress(t, g.url)
	postOnConnection(t, first, "", "Idempotency-Key: stored\r\n")
	postOnConnection(t, second, "", "Idempotency-Key: stored\r\n")
	g.waitForDuration(3200 * time.Millisecond)

	_, document := postOnConnection(t, first, "elapsed_ms=1", "Idempotency-Key: stored\r\n")
	require.Equal(t, "succeeded", document.Status)
	response, document := postOnConnection(t, second, "elapsed_ms=1", "Idempotency-Key: absent\r\n")
	require.Equal(t, "unknown", document.Status)
	require.Equal(t, pb.CodeUnavailable, document.Error.Code)
	require.NotEmpty(t, response.Header.Get("Retry-After"))
	require.Equal(t, 1, cluster.cell.countRequests())

	_, document = postOnConnection(t, second, "elapsed_ms=2", "Idempotency-Key: absent\r\n")
	require.Equal(t, "succeeded", document.Status)
}

func TestContinueResponseDoesNotEndTheIdleTime(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Streams[0].RetentionUs = 2e6 })
	g := cluster.startGateway(Options{})
	connection := dialAddress(t, g.url)
	postOnConnection(t, connection, "", "")
	g.waitForDuration(1600 * time.Millisecond)
	sendText(t, connection, strings.Replace(formatPost("elapsed_ms=1", "absent", 1), "Host:", "Expect: 100-continue\r\nConnection: close\r\nHost:", 1))
	responses, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Regexp(t, `^HTTP/1.1 100 Continue\s+HTTP/1.1 504 `, string(responses))
	require.Equal(t, 1, cluster.cell.countRequests())
}

func TestExpiryIsFinalOnlyWithoutTheNetworkDelay(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Streams[0].RetentionUs = 20e6 })
	g := cluster.startGateway(Options{})
	leaderError := &pb.Error{Code: pb.CodeResendExpired}
	for _, test := range []struct {
		elapsed, networkDelay time.Duration
		expiryError           *pb.Error
		expected              string
	}{
		{time.Second, time.Minute, leaderError, pb.CodeUnavailable},
		{time.Second, 9 * time.Second, nil, pb.CodeUnavailable},
		{time.Second, 0, leaderError, pb.CodeResendExpired},
		{10 * time.Second, time.Minute, nil, pb.CodeResendExpired},
		{pb.MaxElapsed, time.Minute, nil, pb.CodeResendExpired},
	} {
		message := &pb.Call{Resend: true, ElapsedUs: test.elapsed.Microseconds(), Request: &pb.Request{Stream: "team-a", Key: "k"}}
		c, cause := g.newCall(&pb.Token{Streams: []string{"team-a"}}, message, 0)
		require.Nil(t, cause)
		c.networkDelay, c.expiryError = test.networkDelay, test.expiryError
		reply := &pb.Reply{Status: pb.Status_STATUS_UNKNOWN}
		c.explainExpiry(reply, 0)
		require.Equal(t, test.expected, reply.Error.GetCode(), "%+v", test)
		require.Equal(t, test.expected == pb.CodeResendExpired, c.isRetryFutile)
	}
}

func TestFirstAttemptThatMayBeStaleIsRefusedWithoutWaitingForItsClient(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	g.setRefusal(cluster.cell, pb.CodeOverloaded)
	p := newSocketPair(t, func(p *socketPair) { p.sendText(requestText) })
	p.server.idleSince = -24 * time.Hour
	p.server.socket.writtenBytes.Add(1) // is never acknowledged
	c, cause := g.newCall(&pb.Token{Streams: []string{"team-a"}}, &pb.Call{Request: &pb.Request{Stream: "team-a", Key: "k"}}, g.getTime())
	require.Nil(t, cause)
	require.Equal(t, pb.CodeOverloaded, g.confirmFirstAttempt(p.server, c).GetError().GetCode())
}

func TestFirstAttemptThatMayBeStaleKeepsAnEarlierAdmission(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	p := newSocketPair(t, func(p *socketPair) { p.sendText(requestText) })
	p.server.idleSince = -24 * time.Hour
	request := httptest.NewRequestWithContext(addConnection(t.Context(), p.server), http.MethodPost, "/", nil)
	request.Header = http.Header{"Authorization": {"Bearer " + teamToken}, "Idempotency-Key": {`"k"`}}
	request.SetPathValue("stream", "team-a")
	parsed, _ := parseHTTPCall(request, false)
	c, cause := g.newHTTPCall(request, &pb.Token{Streams: []string{"team-a"}}, parsed, g.getTime())
	require.Nil(t, cause)
	g.setRefusal(cluster.cell, pb.CodeOverloaded)
	require.Nil(t, g.confirmFirstAttempt(p.server, c), "the call was charged to the gate twice")
}

func TestDistantClientGetsTimeToAcknowledge(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	require.Greater(t, pendingResponse{}.getResetTime(rawio.TCPState{RoundTrip: roundTrip}), 2*roundTrip)
}

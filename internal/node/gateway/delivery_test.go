package gateway

import (
	"bufio"
	"encoding/json"
	"io"
	"net"
	"net/http"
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

func TestResponseToAKeyedSubmissionStartsBeforeItsAccept(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	connection := dialAddress(t, g.url)
	cluster.cell.update(func() { cluster.cell.holdsOutcomes = true })
	sendText(t, connection, formatPost("", "k", 1))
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

func TestDistantClientGetsTimeToAcknowledge(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	require.Greater(t, pendingResponse{}.getResetTime(rawio.TCPState{RoundTrip: roundTrip}), 2*roundTrip)
}

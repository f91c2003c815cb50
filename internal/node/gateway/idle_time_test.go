package gateway

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/rawio"
	"example.com/vireo/internal/sys/testwait"
)

func startGatewayWithRetention(t *testing.T, retention time.Duration) (*fakeCell, *testGateway) {
	cluster := startCluster(t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Streams[0].RetentionUs = retention.Microseconds() })
	return cluster.cell, cluster.startGateway(Options{})
}

func TestPipelinedResendsThatMayBeStaleOnlyReadTheirKeys(t *testing.T) {
	cell, g := startGatewayWithRetention(t, time.Second)
	connection := dialAddress(t, g.url)
	postOnConnection(t, connection, "wait=invalid", "")
	g.waitForDuration(time.Second)
	sendText(t, connection, formatPost("elapsed_ms=1", "first", 1)+formatPost("elapsed_ms=1", "second", 1))
	reader := bufio.NewReader(connection)
	for range 2 {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		_, _ = io.Copy(io.Discard, response.Body)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
	}
	require.Zero(t, cell.countRequests())
}

func TestAgeOfAResendIncludesItsClientsHandshake(t *testing.T) {
	cell, g := startGatewayWithRetention(t, time.Hour)
	_, document := postOnConnection(t, dialAddress(t, g.url), "elapsed_ms=1", "Idempotency-Key: k\r\nVireo-Handshake-Ms: 3600000\r\n")
	require.Equal(t, "unknown", document.Status)
	require.Equal(t, pb.CodeUnavailable, document.Error.Code)
	require.Zero(t, cell.countRequests())
}

func TestIdleTimeFromBeforeARetentionIncreaseCountsInTheAge(t *testing.T) {
	const retention = time.Second
	cell, g := startGatewayWithRetention(t, retention)
	connection := dialAddress(t, g.url)
	postOnConnection(t, connection, "wait=invalid", "")
	g.waitForDuration(retention)
	cell.changeChain(func(chain *pb.Chain) { chain.Streams[0].RetentionUs = time.Hour.Microseconds() })
	testwait.Until(t, "the gateway has the new retention", func() bool {
		return g.catalogs.current.Load().streams["team-a"].RetentionUs == time.Hour.Microseconds()
	})
	_, document := postOnConnection(t, connection, "elapsed_ms=1", "Idempotency-Key: k\r\n")
	cell.update(func() {
		if document.Status != "unknown" {
			require.Greater(t, cell.requests[[2]string{"team-a", "k"}].submission.MaxAgeUs, retention.Microseconds()/2)
		}
	})
}

func TestResponseEndsTheIdleTimeOnlyForLaterRequests(t *testing.T) {
	p := newSocketPair(t, func(p *socketPair) { p.sendText(requestText) })
	p.writeResponse()
	c, ackedOffset := p.server, p.server.lastResponse.offset
	c.socket.waitForState(func(state rawio.TCPState) bool { return state.AckedBytes >= ackedOffset })
	for _, step := range []struct {
		name, key                         string
		response                          responseEnd
		arrivedAt, idleSince, minSendTime time.Duration
	}{
		{"released by the response", "a", responseEnd{time.Hour, ackedOffset}, time.Hour + 1, time.Hour, 0},
		{"repeated key", "a", responseEnd{2 * time.Hour, ackedOffset}, 2*time.Hour + 1, 2 * time.Hour, 2 * time.Hour},
		{"pipelined", "a", responseEnd{3 * time.Hour, ackedOffset}, 3*time.Hour - 1, 3 * time.Hour, 2 * time.Hour},
		{"busy connection", "b", responseEnd{4 * time.Hour, ackedOffset}, 4*time.Hour - 1, 4 * time.Hour, 3 * time.Hour},
		{"after a backoff", "c", responseEnd{5 * time.Hour, ackedOffset}, 5*time.Hour + time.Minute, 5 * time.Hour, 5 * time.Hour},
		{"not acknowledged", "d", responseEnd{6 * time.Hour, 2 * ackedOffset}, 7 * time.Hour, 5 * time.Hour, 5 * time.Hour},
	} {
		c.lastResponse = step.response
		c.updateIdleTime(arrival{step.arrivedAt, step.arrivedAt}, step.key)
		require.Equal(t, step.idleSince, c.idleSince, step.name)
		require.Equal(t, step.minSendTime, c.minSendTime, step.name)
	}
}

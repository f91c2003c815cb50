package gateway

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/sys/rawio"
	"example.com/vireo/internal/sys/testwait"
)

func requireLinux(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs Linux socket options")
	}
}

func dialAddress(t *testing.T, address string) net.Conn {
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(address, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// postOnConnection submits an empty payload without the retries of http.Client. It generates a key unless headers has one.
func postOnConnection(t *testing.T, connection net.Conn, query, headers string) (http.Response, answerjson.Document) {
	if !strings.Contains(headers, "Idempotency-Key:") {
		headers += "Idempotency-Key: " + rand.Text() + "\r\n"
	}
	_, err := fmt.Fprintf(connection, "POST /v1/streams/team-a/requests?%s HTTP/1.1\r\nHost: vireo\r\nAuthorization: Bearer %s\r\nContent-Length: 0\r\n%s\r\n", query, teamToken, headers)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	var document answerjson.Document
	require.NoError(t, json.NewDecoder(response.Body).Decode(&document))
	return *response, document
}

func TestArrivalTimeIncludesTheWaitInTheListenQueueAndTheSocket(t *testing.T) {
	requireLinux(t)
	const wait = 100 * time.Millisecond
	// maxEstimateError is two ticks of a kernel with HZ=100, and rounding.
	const maxEstimateError = 21 * time.Millisecond
	for name, test := range map[string]struct {
		lacksTimestamps bool
		// pause stops the reader just before it reads the gateway's clock.
		pause time.Duration
	}{
		"connection with timestamps":    {},
		"connection without timestamps": {lacksTimestamps: true},
		"pause after the read":          {pause: wait},
	} {
		t.Run(name, func(t *testing.T) {
			listen, tolerance := rawio.ListenWithTimestamps, time.Millisecond
			if test.lacksTimestamps {
				tolerance = maxEstimateError
				listen = func(ctx context.Context, address string) (net.Listener, error) {
					return new(net.ListenConfig).Listen(ctx, "tcp", address)
				}
			}
			listener, err := listen(t.Context(), "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			// A client of a restarting gateway connects before Serve has begun.
			startedAt, sender := time.Now(), dialAddress(t, listener.Addr().String())
			require.NoError(t, rawio.EnableTimestamps(listener))
			accept := sync.OnceValue(func() *clientConn {
				accepted, err := listener.Accept()
				require.NoError(t, err)
				t.Cleanup(func() { _ = accepted.Close() })
				socket := newTimedSocket(accepted, startMonitor(t), func() time.Duration { time.Sleep(test.pause); return time.Since(startedAt) }, func() {})
				return &clientConn{Conn: socket, socket: socket}
			})
			for _, location := range []string{"listen queue", "socket"} {
				time.Sleep(wait) // the kernel also takes a moment to start its timestamps
				sentAfter := time.Since(startedAt)
				_, err = sender.Write([]byte("x"))
				require.NoError(t, err)
				sentBefore := time.Since(startedAt)
				time.Sleep(wait)
				receiver := accept()
				_, err = receiver.Read(make([]byte, 1))
				require.NoError(t, err)
				first, _, _ := receiver.socket.getArrivals()
				if arrivedAt := first.latest; arrivedAt < sentAfter-tolerance || arrivedAt > sentBefore+wait/2 {
					t.Errorf("%s: the arrival time is %v, expected %v to %v", location, arrivedAt, sentAfter, sentBefore)
				}
				receiver.socket.clearFirstArrival()
				tolerance = time.Millisecond // every connection has timestamps after its first read
			}
		})
	}
}

func TestIdleTimeOfAConnectionIsNotPartOfItsRequest(t *testing.T) {
	g := startTLSGateway(t)
	connection := tls.Client(dialAddress(t, g.url), &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, connection.HandshakeContext(t.Context()))
	for range 2 {
		g.waitForDuration(time.Second)
		_, document := postOnConnection(t, connection, "deadline_ms=1000", "")
		require.Equal(t, "succeeded", document.Status)
		require.False(t, document.Late)
	}
}

func TestOutcomeThatBecomesLateBeforeItsWriteIsFlagged(t *testing.T) {
	reply := &pb.Reply{Status: pb.Status_STATUS_FINISHED, Outcome: &pb.Outcome{}}
	const key = `,"late":false`
	body := encodeJSON(answerjson.NewDocument("team-a", key, reply, nil))
	near, far := net.Pipe()
	socket := newTimedSocket(near, startMonitor(t), func() time.Duration { return time.Hour }, func() {})
	go func() {
		_, _ = (&clientConn{Conn: near, socket: socket, verdict: &verdict{dueAt: time.Second}}).Write(body)
		_ = near.Close()
	}()
	received, err := io.ReadAll(far)
	require.NoError(t, err)
	require.Len(t, received, len(body))
	var document answerjson.Document
	require.NoError(t, json.Unmarshal(received, &document))
	require.True(t, document.Late && !document.CompletedLate && document.Key == key, "got %s", received)
}

func TestDrainServesARequestOnAnIdleConnectionAndThenClosesIt(t *testing.T) {
	requireLinux(t)
	g := startCluster(t, 1).startGateway(Options{DrainDelay: time.Second, DrainTimeout: testTimeout})
	connections := []net.Conn{dialAddress(t, g.url), dialAddress(t, g.url)}
	expectSuccess := func(connection net.Conn, isLast bool) {
		response, document := postOnConnection(t, connection, "", "")
		require.Equal(t, "succeeded", document.Status)
		require.Equal(t, isLast, response.Close)
	}
	expectSuccess(connections[0], false)
	expectSuccess(connections[1], false)
	g.drain()
	g.waitForState(pb.GatewayState_GATEWAY_STATE_DRAINING)
	expectSuccess(connections[0], true)
	testwait.Until(t, "new connections are refused", func() bool {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(g.url, "http://"))
		return err != nil || connection.Close() != nil
	})
	expectSuccess(connections[1], true)
	<-g.stopped
}

func TestRetryAfterIsSentOnlyWhereARetryCanSucceed(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	g.setRefusal(cluster.cell, pb.CodeOverloaded)
	for query, expected := range map[string][2]string{
		"":                    {pb.CodeOverloaded, "1"},
		"elapsed_ms=1":        {pb.CodeOverloaded, "1"},
		"deadline_ms=1":       {pb.CodeDeadlineInfeasible, ""},
		"elapsed_ms=86400000": {pb.CodeResendExpired, ""},
	} {
		response, document := postOnConnection(t, dialAddress(t, g.url), query, "Idempotency-Key: k\r\n")
		require.Equal(t, expected, [2]string{document.Reason, response.Header.Get("Retry-After")}, query)
	}
}

func TestAmbiguousHeadersAreRefused(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	for headers, expected := range map[string]int{
		"Content-Encoding: gzip\r\n":                   http.StatusUnsupportedMediaType,
		"Content-Encoding: Identity\r\n":               http.StatusOK,
		"Idempotency-Key: a\r\nIdempotency-Key: b\r\n": http.StatusBadRequest,
		"Idempotency-Key: \"\"\r\n":                    http.StatusBadRequest,
	} {
		response, _ := postOnConnection(t, dialAddress(t, g.url), "", headers)
		require.Equal(t, expected, response.StatusCode, headers)
	}
}

func TestConnectionOfTheDocumentedProxyIsReused(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/api.md")
	require.NoError(t, err)
	setting := regexp.MustCompile(`proxy_set_header Connection "(.*?)";`).FindStringSubmatch(string(manual))
	require.NotNil(t, setting)
	g := startCluster(t, 1).startGateway(Options{})
	response, _ := postOnConnection(t, dialAddress(t, g.url), "", "Accept: */*\r\nConnection: "+setting[1]+"\r\n")
	require.False(t, response.Close)
}

func TestConnectionOfLibcurlIsNotReused(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	for headers, expected := range map[string]bool{
		"User-Agent: curl/7.88.1":                       true,
		"User-Agent: PycURL/7.45.2 libcurl/7.88.1":      true,
		"User-Agent: importer\r\nAccept: */*":           true,
		"Accept: */*":                                   true, // PHP
		"User-Agent: Go-http-client/1.1":                false,
		"Accept: */*\r\nAccept-Encoding: gzip, deflate": false, // aiohttp
		"Accept: */*\r\nConnection: keep-alive":         false,
	} {
		response, _ := postOnConnection(t, dialAddress(t, g.url), "", headers+"\r\n")
		require.Equal(t, expected, response.Close, headers)
	}
}

func TestGatewayWithoutALeaderClosesTheConnectionsThatItCannotServe(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	connection := dialAddress(t, g.url)
	g.setRefusal(cluster.cell, pb.CodeUnavailable)
	g.waitForDuration(maxElectionTime)
	response, _ := postOnConnection(t, connection, "", "")
	require.False(t, response.Close)
	cluster.cell.electLeader(-1)
	g.waitForState(pb.GatewayState_GATEWAY_STATE_NO_LEADER)
	g.waitForDuration(maxElectionTime)
	response, _ = postOnConnection(t, connection, "", "")
	require.True(t, response.Close)
}

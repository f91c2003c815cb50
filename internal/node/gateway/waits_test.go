package gateway

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHTTPWaitEndsWhenItsClientCloses(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.cell.update(func() { cluster.cell.holdsOutcomes = true })
	g := cluster.startGateway(Options{})
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(g.url, "http://"))
	require.NoError(t, err)
	_, err = fmt.Fprintf(connection, "POST /v1/streams/team-a/requests HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\n"+
		"Idempotency-Key: key\r\nVireo-First-Sent: %s\r\nContent-Length: 1\r\n\r\nx", teamToken, formatUnixTime(time.Now()))
	require.NoError(t, err)
	g.waitForAcceptedCalls(1)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	g.waitForOpenCalls(0)
	require.NoError(t, connection.Close())
}

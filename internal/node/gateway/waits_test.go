package gateway

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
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

func TestWaitOfAReadCountsFromTheStartOfItsRequest(t *testing.T) {
	const deadline = 20 * time.Second
	for elapsed, expected := range map[time.Duration]time.Duration{0: 50 * time.Second, 40 * time.Second: 10 * time.Second, time.Hour: maxOutcomeWait} {
		runScriptedRoute(t, func(r *scriptedRoute) {
			g, w := r.gateway, &replyWait{gateway: r.gateway}
			c, cause := g.newCall(&pb.Token{Admin: true}, &pb.Call{Get: true, WaitForOutcome: true, Request: &pb.Request{Stream: "team-a", Key: "k"}}, g.getTime())
			require.Nil(t, cause)
			c.responder = w
			r.startCalls(c)
			r.leader.send(&wire.ToGateway{Replies: []*wire.Reply{
				{Tag: c.tag, Status: pb.Status_STATUS_ACCEPTED, Term: 1, DeadlineUs: deadline.Microseconds(), ElapsedUs: elapsed.Microseconds()},
			}})
			require.Equal(t, expected, time.Duration(w.endsAt.Load())-g.getTime())
		})
	}
}

func TestWaitOfACancelCountsFromTheCancel(t *testing.T) {
	const deadline, now = time.Second, time.Hour
	c := &call{}
	c.isCancel, c.acceptedStartAt = true, now-deadline-maxOutcomeWait+time.Millisecond
	require.Equal(t, now+deadline+maxOutcomeWait, c.computeWaitEnd(&pb.Reply{DeadlineUs: deadline.Microseconds()}, now))
}

package gateway

import (
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/rawio"
	"example.com/vireo/internal/sys/testwait"
)

func TestSendTimeBoundsTheDeadlineFromBothSides(t *testing.T) {
	const receivedAt, deadline, clockOffset = 10 * time.Second, time.Second, time.Hour
	for name, test := range map[string]struct {
		sentAt                 *pb.ClockInterval
		startedAt, minDueClock time.Duration
	}{
		"no delay":           {&pb.ClockInterval{EarliestUs: 9e6, LatestUs: 11e6}, receivedAt, clockOffset + 10*time.Second},
		"paused gateway":     {&pb.ClockInterval{EarliestUs: 4e6, LatestUs: 5e6}, 5 * time.Second, clockOffset + 5*time.Second},
		"no send time":       {nil, receivedAt, 0},
		"after its arrival":  {&pb.ClockInterval{EarliestUs: 11e6, LatestUs: 12e6}, receivedAt, 0},
		"negative":           {&pb.ClockInterval{EarliestUs: -1 << 63, LatestUs: -1 << 62}, receivedAt, 0},
		"bounds are swapped": {&pb.ClockInterval{EarliestUs: 5e6, LatestUs: 4e6}, receivedAt, 0},
	} {
		c := &call{stream: &streamEntry{Stream: &pb.Stream{OutcomeFeed: true}}, deadline: deadline, startedAt: receivedAt, receivedAt: receivedAt}
		c.applySendTime(test.sentAt)
		require.Equal(t, test.startedAt, c.startedAt, name)
		require.Equal(t, test.minDueClock, c.getMinDueClock(&leaderSession{lastGrantAt: receivedAt, minClockOffset: clockOffset}), name)
		require.Zero(t, c.getMinDueClock(&leaderSession{}), "%s: the leader has not sent its clock", name)
	}
}

func TestDelayedGrantKeepsTheClockOffsetUnlessItContradictsIt(t *testing.T) {
	const offset, sentAt, pause = time.Hour, time.Second, 5 * time.Second
	for name, test := range map[string]struct{ sentAt, logClock, now, expected time.Duration }{
		"prompt grant":         {sentAt, offset + sentAt, sentAt + 10*time.Millisecond, offset - 10*time.Millisecond},
		"paused gateway":       {sentAt, offset + sentAt, sentAt + pause, offset - 2*time.Millisecond},
		"paused leader":        {sentAt, offset + sentAt + pause, sentAt + pause, offset},
		"stopped leader clock": {sentAt + time.Second, offset + sentAt, sentAt + pause, offset - pause},
	} {
		s := &leaderSession{lastGrantAt: sentAt, minClockOffset: offset, openDemands: []sentDemand{{1, 0}, {2, test.sentAt}, {3, test.now}}}
		s.updateClockOffset(2, test.logClock, test.now)
		require.InDelta(t, test.expected, s.minClockOffset, 1, name)
		require.Len(t, s.openDemands, 1, name)
	}
}

func TestSubmissionWithAnUncertainStartIsDeclined(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	sendRequest := func(p *socketPair) { p.sendText(requestText) }
	open, closed := newSocketPair(t, sendRequest), newSocketPair(t, sendRequest)
	require.NoError(t, closed.client.Close())
	closed.server.socket.waitForState(func(state rawio.TCPState) bool { return !state.IsEstablished })
	for name, test := range map[string]struct {
		pair               *socketPair
		failLate, isResend bool
		startError         time.Duration
		expected           string
	}{
		"open connection":           {pair: open, failLate: true, startError: slowDeadline},
		"prompt close":              {pair: closed, failLate: true, startError: time.Millisecond},
		"close after the deadline":  {pair: closed, startError: slowDeadline, expected: pb.CodeDeadlineInfeasible},
		"close before the deadline": {pair: closed, failLate: true, startError: time.Second, expected: pb.CodeUnavailable},
		"close without fail_late":   {pair: closed, startError: time.Second, expected: pb.CodeUnavailable},
		"resend":                    {pair: closed, failLate: true, isResend: true, startError: slowDeadline, expected: pb.CodeUnavailable},
	} {
		c, cause := g.newCall(&pb.Token{Streams: []string{"team-a"}}, &pb.Call{Resend: test.isResend, Request: &pb.Request{Stream: "team-a", Key: "k"}}, g.getTime())
		require.Nil(t, cause)
		c.stream, c.maxStartError = &streamEntry{Stream: &pb.Stream{FailLate: test.failLate}, metrics: c.stream.metrics}, test.startError
		reply := c.checkStartTime(test.pair.server, arrival{c.receivedAt - test.startError, c.receivedAt}, c.receivedAt)
		require.Equal(t, test.expected, reply.GetError().GetCode(), name)
		require.Equal(t, test.expected != "" && !test.isResend, reply.GetStatus() == pb.Status_STATUS_REFUSED, name)
	}
}

// The handshake may be the call's own or an earlier call's, so it lies between the two bounds of the start.
func TestHandshakeCountsForLateFlagsAndSchedulingButNotForFailLate(t *testing.T) {
	requireLinux(t)
	const handshakeTime = 300 * time.Millisecond
	cluster := startCluster(t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Streams[0].FailLate = true })
	g := cluster.startTLSGateway(t)
	var sentAt time.Duration
	key := ""
	// The gateway's clock omits stalls, which a socket's timestamp counts, so only a prompt answer shows the latest start.
	testwait.Until(t, "a request has succeeded without a stall", func() bool {
		socket := &delayedWriter{Conn: dialAddress(t, g.url), beforeWrite: func(writeNumber int) {
			if writeNumber == 2 {
				g.waitForDuration(handshakeTime)
				sentAt = g.getTime()
			}
		}}
		key += "k"
		_, document := postOnConnection(t, tls.Client(socket, &tls.Config{InsecureSkipVerify: true}), "", "Idempotency-Key: "+key+"\r\n")
		return document.Status == "succeeded" && g.getTime()-sentAt < maxHandshakeGap
	})
	cluster.cell.update(func() {
		sent, limitUs := cluster.cell.requests[[2]string{"team-a", key}].submission, (slowDeadline - handshakeTime/2).Microseconds()
		require.Less(t, sent.RemainingUs-sent.TransitUs, limitUs, "scheduling counts the handshake")
		require.Less(t, sent.RemainingUs-sent.StartErrorUs, limitUs, "completed_late counts the handshake")
		require.GreaterOrEqual(t, sent.RemainingUs, limitUs, "fail_late counts from the request's arrival")
		require.LessOrEqual(t, sent.RemainingUs, slowDeadline.Microseconds(), "fail_late counts from no later time")
	})
}

func TestMarginMovesTheVerdictBeforeTheDeadline(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	exchange, err := pb.NewRequestsClient(dialClient(t, teamToken, g).Conn()).Exchange(t.Context())
	require.NoError(t, err)
	for margin, isLate := range map[time.Duration]bool{0: false, slowDeadline / 10: false, slowDeadline: true} {
		key, query := margin.String(), fmt.Sprintf("margin_ms=%d", margin.Milliseconds())
		answer := g.post(query, key, "x").expect(t, 200, "succeeded")
		require.Equal(t, [2]bool{isLate, false}, [2]bool{answer.Late, answer.CompletedLate}, "POST with %s", query)
		require.Equal(t, isLate, g.get(key+"?elapsed_ms=1&"+query).expect(t, 200, "succeeded").Late, "GET with %s", query)

		nowUs := g.getTime().Microseconds()
		message := &pb.Call{Get: true, ElapsedUs: 1, MarginUs: margin.Microseconds(), Request: &pb.Request{Stream: "team-a", Key: key}}
		require.NoError(t, exchange.Send(&pb.CallBatch{Calls: []*pb.Call{message}, SentAt: &pb.ClockInterval{EarliestUs: nowUs, LatestUs: nowUs}}))
		batch, err := exchange.Recv()
		require.NoError(t, err)
		require.Equal(t, isLate, batch.Replies[0].Late, "gRPC with %s", query)
	}
	for _, text := range []string{"-1", "soon", "86400001"} {
		require.Contains(t, g.post("margin_ms="+text, "k", "x").expect(t, 400, "").Error.Message, "margin")
	}
}

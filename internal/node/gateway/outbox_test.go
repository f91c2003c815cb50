package gateway

import (
	"log/slog"
	"net"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

func TestLooseSubmissionsWaitForAMessageOrATightOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Options{Cells: make([]config.Cell, 1), Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()})
		r := g.listRoutes()[0]
		member := connectMember(r)
		defer member.disconnect()
		member.beginTerm(1)
		member.grantCredit("")
		gatewayEnd, leaderEnd := net.Pipe()
		leader, memberLink := transport.NewLink(leaderEnd), r.leader.link
		r.leader.link = transport.NewLink(gatewayEnd)
		defer func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			_, _ = leader.Close(), r.leader.link.Close()
			r.leader.link = memberLink
		}()

		keyCount := 0
		submit := func(deadlines ...time.Duration) {
			var calls []*call
			for _, deadline := range deadlines {
				keyCount++
				message := &pb.Call{Request: &pb.Request{Stream: "team-a", Key: strconv.Itoa(keyCount)}, DeadlineUs: deadline.Microseconds()}
				c, cause := g.newCall(&pb.Token{Streams: []string{"*"}}, message, g.getTime())
				require.Nil(t, cause)
				c.responder = make(replyChannel, 1)
				calls = append(calls, c)
			}
			r.startCalls(calls...)
		}
		expectMessage := func(submissionCount int, sentAt time.Duration) *wire.FromGateway {
			t.Helper()
			message := &wire.FromGateway{}
			require.NoError(t, leader.Receive(message))
			require.Len(t, message.Submissions, submissionCount)
			require.Equal(t, sentAt, g.getTime())
			return message
		}
		const loose, tight = 2 * time.Second, 150 * time.Millisecond
		submit(loose, loose)
		expectMessage(2, 0)
		submit(loose)
		time.Sleep(time.Millisecond)
		submit(loose)
		waited := expectMessage(2, 4*time.Millisecond).Submissions
		require.EqualValues(t, 1_996_000, waited[0].RemainingUs)
		require.EqualValues(t, 1_997_000, waited[1].RemainingUs)
		require.GreaterOrEqual(t, waited[0].MaxAgeUs, int64(4000))
		submit(loose)
		submit(tight)
		expectMessage(2, 4*time.Millisecond)
	})
}

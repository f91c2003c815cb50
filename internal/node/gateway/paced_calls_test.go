package gateway

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/protocol/wire"
)

// grantBackgroundCredit answers the next demand with credit for requestCount empty background requests.
func (r *scriptedRoute) grantBackgroundCredit(requestCount int64) {
	time.Sleep(admission.MaxDemandInterval)
	r.handleTick()
	synctest.Wait()
	chain, grant := newTestChain(), newAmpleGrant(r.leader.lastSequence, "")
	chain.Streams[0].Class, grant.BackgroundBytes = pb.StreamClass_STREAM_CLASS_BACKGROUND, requestCount*admission.BackgroundOverheadBytes
	r.leader.send(&wire.ToGateway{Chain: chain, Grant: grant})
	r.flushDueOutbox()
	synctest.Wait()
}

func (r *scriptedRoute) startBulkRequests(count int) replyChannel {
	replies := make(replyChannel, count)
	for index := range count {
		message := &pb.Call{Request: &pb.Request{Stream: "team-a", Key: "bulk-" + strconv.Itoa(index)}}
		c, cause := r.gateway.newCall(&pb.Token{Streams: []string{"*"}}, message, r.gateway.getTime())
		require.Nil(r.t, cause)
		c.responder, c.pacingEndsAt = replies, r.gateway.getTime()+DefaultCommitTimeout
		r.startCalls(c)
	}
	return replies
}

func TestBulkRequestsBeyondOneGrantWaitForTheNext(t *testing.T) {
	runScriptedRoute(t, func(r *scriptedRoute) {
		r.grantBackgroundCredit(100)
		replies := r.startBulkRequests(250)
		require.Len(t, r.startCopies(1, "team-a", &pb.Call{}), 1, "a single call is refused at once")
		r.grantBackgroundCredit(100)
		require.Empty(t, r.startCopies(25, "team-a", &pb.Call{}), "a quarter of the credit is left")
		r.grantBackgroundCredit(100)
		require.Empty(t, replies)
		require.Len(t, r.leader.keys, 250+25)
		require.Zero(t, r.pacedBytes.usedAmount)
	})
}

func TestBulkRequestsWaitForCreditOnlyWithinTheirLimits(t *testing.T) {
	runScriptedRoute(t, func(r *scriptedRoute) {
		r.pacedBytes = newSharedLimit(30 * admission.BackgroundOverheadBytes)
		r.grantBackgroundCredit(0)
		replies, startedAt := r.startBulkRequests(40), time.Now()
		require.Len(t, replies, 10)
		for time.Since(startedAt) < DefaultCommitTimeout {
			require.Len(t, replies, 10)
			r.grantBackgroundCredit(0)
		}
		require.Len(t, replies, 40)
		for len(replies) > 0 {
			require.Equal(t, pb.Status_STATUS_REFUSED, (<-replies).Status)
		}
		require.Empty(t, r.leader.keys)
	})
}

func TestBulkCallLargerThanAGrantIsAccepted(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.cell.update(func() { cluster.cell.backgroundBytes = 20 * admission.BackgroundOverheadBytes })
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Streams[0].Class = pb.StreamClass_STREAM_CLASS_BACKGROUND })
	g := cluster.startGateway(Options{})
	const requestCount = 200
	var requests []string
	for index := range requestCount {
		requests = append(requests, `{"text": "", "key": "`+strconv.Itoa(index)+`"}`)
	}
	g.send(http.MethodPost, "/v1/streams/team-a/bulk", teamToken, "", strings.NewReader(`{"requests": [`+strings.Join(requests, ",")+"]}"))
	require.Equal(t, requestCount, cluster.cell.countRequests())
}

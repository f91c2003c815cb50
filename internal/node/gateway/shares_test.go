package gateway

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/sys/testwait"
)

// scriptedRoute is the route of a gateway that has credit from leader, on a virtual clock.
type scriptedRoute struct {
	*route
	t      *testing.T
	leader *scriptedMember
}

func runScriptedRoute(t *testing.T, test func(r *scriptedRoute)) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Options{Cells: make([]config.Cell, 1), Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()})
		r := &scriptedRoute{route: g.listRoutes()[0], t: t}
		r.leader = connectMember(r.route)
		defer func() { r.leader.disconnect() }()
		r.leader.beginTerm(1)
		r.leader.grantCredit("")
		test(r)
	})
}

// startCopies starts count calls like message, with the keys STREAM-0 and so on.
func (r *scriptedRoute) startCopies(count int, stream string, message *pb.Call) replyChannel {
	replies := make(replyChannel, 2*count)
	for index := range count {
		message.Request = &pb.Request{Stream: stream, Key: stream + "-" + strconv.Itoa(index)}
		c, cause := r.gateway.newCall(&pb.Token{Streams: []string{"*"}}, message, r.gateway.getTime())
		require.Nil(r.t, cause)
		c.responder = replies
		r.startCalls(c)
	}
	r.flushDueOutbox()
	synctest.Wait()
	return replies
}

// advanceTime keeps the leader live.
func (r *scriptedRoute) advanceTime(duration time.Duration) {
	time.Sleep(duration)
	r.handleTick()
	synctest.Wait()
	r.leader.grantCredit("")
}

func TestWaitingCallsOfOneStreamLeaveOpenCallsToOthers(t *testing.T) {
	runScriptedRoute(t, func(r *scriptedRoute) {
		const streamLimit = 30
		r.openCalls = newSharedLimit(streamLimit)
		replies := r.startCopies(2*streamLimit, "team-a", &pb.Call{WaitForOutcome: true})
		require.Len(t, replies, streamLimit)
		refusal := <-replies
		require.Equal(t, pb.Status_STATUS_REFUSED, refusal.Status)
		require.Equal(t, `stream "team-a" has reached its share of the gateway's open calls`, refusal.Error.Message)
		require.Equal(t, pb.Status_STATUS_UNKNOWN, (<-r.startCopies(1, "team-a", &pb.Call{Resend: true})).Status)
		require.Empty(t, r.startCopies(5, "team-b", &pb.Call{WaitForOutcome: true}))

		r.abandonCalls(replies)
		require.Empty(t, r.startCopies(streamLimit/2, "team-a", &pb.Call{WaitForOutcome: true}))
	})
}

func TestStreamsWithoutAReservationCannotExcludeAReservedOne(t *testing.T) {
	limit, unreserved := newSharedLimit(3000), &streamEntry{Stream: &pb.Stream{}}
	for range 100 {
		for heldAmount := int64(0); limit.allows(unreserved, heldAmount); {
			limit.add(&heldAmount, 1)
		}
	}
	require.EqualValues(t, 4000, limit.usedAmount)
	require.True(t, limit.allows(&streamEntry{Stream: &pb.Stream{ReservedRate: 1}}, 300))
}

func TestReadsOvertakeTheCallsThatASuccessorMustLearn(t *testing.T) {
	runScriptedRoute(t, func(r *scriptedRoute) {
		r.startCopies(4*maxLookupsInFlight, "team-a", &pb.Call{WaitForOutcome: true})
		r.leader.acceptAll()
		r.leader.disconnect()
		r.leader = connectMember(r.route)
		r.leader.beginTerm(2)
		r.leader.grantCredit("")

		r.startCopies(1, "team-b", &pb.Call{Get: true})
		require.Contains(t, r.leader.keys, "team-b-0", "another stream needs no slot of the first")
		ownRead := r.startCopies(1, "team-a", &pb.Call{Get: true})
		r.leader.acceptAll()
		r.leader.acceptAll()
		require.Len(t, ownRead, 1)
	})
}

func TestWaitingReadsTimeOutOnlyWhileTheLeaderAnswersNoLookup(t *testing.T) {
	runScriptedRoute(t, func(r *scriptedRoute) {
		const windowCount = 8
		r.waitingLookupBytes = newSharedLimit(submissionOverheadSize)
		replies := r.startCopies((windowCount+2)*maxLookupsInFlight, "team-a", &pb.Call{Get: true, WaitForOutcome: true})
		for range windowCount {
			r.advanceTime(DefaultCommitTimeout * 3 / 4)
			r.leader.acceptAll()
		}
		require.Len(t, replies, windowCount*maxLookupsInFlight)
		for len(replies) > 0 {
			require.Equal(t, pb.Status_STATUS_ACCEPTED, (<-replies).Status)
		}
		r.advanceTime(DefaultCommitTimeout)
		require.Len(t, replies, 2*maxLookupsInFlight)
		require.Equal(t, pb.Status_STATUS_UNKNOWN, (<-replies).Status)
	})
}

func TestQueuedReadsOfOneStreamLeaveRoomForOthers(t *testing.T) {
	runScriptedRoute(t, func(r *scriptedRoute) {
		r.waitingLookupBytes = newSharedLimit(30 * submissionOverheadSize)
		replies := r.startCopies(maxLookupsInFlight+40, "team-a", &pb.Call{Get: true})
		require.Len(t, replies, 10)
		require.Contains(t, (<-replies).Error.Message, `stream "team-a"`)
		other := r.startCopies(1, "team-b", &pb.Call{Get: true})
		r.leader.acceptAll()
		require.Equal(t, pb.Status_STATUS_ACCEPTED, (<-other).Status)
	})
}

func TestLeaderLearnsOfLookupsThatEndWithoutAReply(t *testing.T) {
	runScriptedRoute(t, func(r *scriptedRoute) {
		r.startCopies(1, "team-a", &pb.Call{Get: true})
		r.leader.acceptAll()
		replies := r.startCopies(1, "team-a", &pb.Call{Get: true})
		r.startCopies(1, "team-a", &pb.Call{Get: true})
		r.abandonCalls(replies)
		r.advanceTime(DefaultCommitTimeout)
		require.Len(t, r.leader.tags, 2)
		require.Equal(t, r.leader.tags, r.leader.abandonedTags)
	})
}

func (g *testGateway) postToOtherStream(query string) httpAnswer {
	return g.send(http.MethodPost, "/v1/streams/team-b/requests?"+query, everyStreamToken, "", strings.NewReader("x"))
}

func TestHTTPWaitsOfOneStreamLeaveConnectionsToOthers(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	g.waits.mutex.Lock()
	g.waits.connections = newSharedLimit(3)
	g.waits.mutex.Unlock()
	cell.update(func() { cell.holdsOutcomes = true })
	for range 3 {
		defer g.postAsync("", "", "x")()
	}
	defer cell.finishRequests()
	g.waitForAcceptedCalls(3)
	response, document := postOnConnection(t, dialAddress(t, g.url), "", "Idempotency-Key: k\r\n")
	require.Equal(t, "refused", document.Status)
	require.True(t, response.Close)
	g.post("wait=accept", "", "x").expect(t, 202, "accepted")
	cell.update(func() { cell.holdsOutcomes = false })
	g.postToOtherStream("").expect(t, 200, "succeeded")
}

// startBulkCalls sends the start of count bulk calls to team-a.
func (g *testGateway) startBulkCalls(t *testing.T, count int, framingAndBody string) {
	for range count {
		_, err := io.WriteString(dialAddress(t, g.url), "POST /v1/streams/team-a/bulk HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer "+teamToken+"\r\n"+framingAndBody)
		require.NoError(t, err)
	}
}

func TestChunkedBodyHoldsOnlyTheBuffersThatItHasFilled(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	const callCount = 40
	g.startBulkCalls(t, callCount, "Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n")
	testwait.Until(t, "each call holds its byte twice", func() bool { return g.bufferedBytes.Load() == 2*callCount })
	g.post("", "", "x").expect(t, 200, "succeeded")
}

func TestBodiesOfOneStreamLeaveBuffersToOthers(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	const freeBytes = 1 << 20
	g.bufferedBytes.Add(maxBufferedBytes - freeBytes)
	for heldBytes := int64(freeBytes / 4); heldBytes < freeBytes; heldBytes += freeBytes / 4 {
		g.startBulkCalls(t, 1, fmt.Sprintf("Content-Length: %d\r\n\r\n", freeBytes/8))
		testwait.Until(t, "the call holds its buffers", func() bool { return g.bufferedBytes.Load() == maxBufferedBytes-freeBytes+heldBytes })
	}
	require.Contains(t, g.post("", "", "x").expect(t, 429, "refused").body, `stream \"team-a\"`)
	chunked := io.MultiReader(strings.NewReader("x"))
	g.send(http.MethodPost, "/v1/streams/team-a/requests", teamToken, "", chunked).expect(t, 429, "refused")
	g.postToOtherStream("").expect(t, 200, "succeeded")
}

func TestStreamUsageOutlastsAChangeOfTheChain(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	g.waits.mutex.Lock()
	g.waits.connections = newSharedLimit(3)
	g.waits.mutex.Unlock()
	cell.update(func() { cell.holdsOutcomes = true })
	for range 3 {
		defer g.postAsync("", "", "x")()
	}
	defer cell.finishRequests()
	g.waitForAcceptedCalls(3)
	cell.update(func() { cell.holdsOutcomes = false })
	g.applyChain(cell, func(*pb.Chain) {})
	g.post("", "", "x").expect(t, 429, "refused")
}

func TestUploadIsChargedTheBuffersOfTheStore(t *testing.T) {
	const sizeBytes = 17 << 20
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	store := httptest.NewServer(http.NotFoundHandler())
	defer store.Close()
	cluster := startCluster(t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) {
		chain.ObjectStore = &pb.ObjectStore{Url: "s3://bucket?region=test&use_path_style=true&endpoint=" + store.URL, MaxPayloadBytes: sizeBytes}
	})
	g := cluster.startGateway(Options{Objects: objectstore.NewOpener("cluster", "")})
	_, err := fmt.Fprintf(dialAddress(t, g.url), "POST /v1/streams/team-a/requests HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\n"+
		"Idempotency-Key: k\r\nVireo-First-Sent: %s\r\nContent-Length: %d\r\n\r\n", teamToken, formatUnixTime(time.Now()), sizeBytes)
	require.NoError(t, err)
	var heldBytes int64
	testwait.Until(t, "the upload holds its buffers", func() bool {
		g.objects.uploads.mutex.Lock()
		defer g.objects.uploads.mutex.Unlock()
		heldBytes = g.objects.uploads.heldBytes["team-a"]
		return heldBytes > 0
	})
	require.EqualValues(t, objectstore.MaxBufferBytes, heldBytes)
}

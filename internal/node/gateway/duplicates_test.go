package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/sys/testwait"
)

// startHotKey returns a gateway that has no credit, and the open call of the key "hot", which the cell holds unfinished.
func startHotKey(t *testing.T) (*testGateway, *fakeCell, *call) {
	cluster := startCluster(t, 1)
	cluster.cell.update(func() { cluster.cell.holdsOutcomes = true })
	g := cluster.startGateway(Options{})
	original, replies := startHotCall(g)
	require.Equal(t, pb.Status_STATUS_ACCEPTED, (<-replies).Status)
	g.setRefusal(cluster.cell, pb.CodeRateLimited)
	return g, cluster.cell, original
}

func startHotCall(g *testGateway) (*call, replyChannel) {
	request := &pb.Request{Stream: "team-a", Key: "hot", Payload: []byte("content"), SizeBytes: 7}
	c, cause := g.newCall(&pb.Token{Streams: []string{"team-a"}}, &pb.Call{Request: request, WaitForOutcome: true}, g.getTime())
	require.Nil(g.t, cause)
	replies := make(replyChannel, 2)
	c.responder = replies
	c.route.startCalls(c)
	return c, replies
}

func submitDuplicates(t *testing.T, g *testGateway, count int) *recorder {
	sdk, handler := dialClient(t, teamToken, g), &recorder{}
	for range count {
		sdk.SubmitAsync(client.Request{Stream: "team-a", Key: "hot", Payload: []byte("content")}, handler)
	}
	return handler
}

func TestDuplicatesJoinTheirOriginalWithoutCreditUpToTheLimit(t *testing.T) {
	g, cell, _ := startHotKey(t)
	handler := submitDuplicates(t, g, maxJoinedCalls+1)
	expectStatus(t, handler.waitForCounts(t, maxJoinedCalls, 1), client.StatusRefused)
	cell.finishRequests()
	for _, answer := range handler.waitForCounts(t, maxJoinedCalls, maxJoinedCalls+1)[1:] {
		require.Equal(t, "content", string(answer.Result))
		require.True(t, answer.Duplicate && answer.Late)
		require.EqualValues(t, 13, answer.Stages[0].BatchSize)
	}
	require.Equal(t, 1, cell.countSubmissions())
	g.waitForOpenCalls(0)
	require.Zero(t, g.listRoutes()[0].duplicates.originals.Len())
}

func TestOtherContentDoesNotJoin(t *testing.T) {
	g, cell, _ := startHotKey(t)
	g.post("wait=accept", "hot", "content").expect(t, http.StatusAccepted, "accepted")
	g.post("wait=accept", "hot", "another").expect(t, http.StatusTooManyRequests, "refused")
	g.setRefusal(cell, "")
	require.Equal(t, http.StatusConflict, g.post("", "hot", "another").statusCode)
}

func TestJoinedCallsOutlastTheirOriginalAndTheLeader(t *testing.T) {
	for name, interrupt := range map[string]func(*fakeCell, *call){
		"the original's client leaves": func(_ *fakeCell, original *call) { original.route.abandonCall(original) },
		"the leader changes":           func(cell *fakeCell, _ *call) { cell.electLeader(1) },
	} {
		t.Run(name, func(t *testing.T) {
			g, cell, original := startHotKey(t)
			handler := submitDuplicates(t, g, 10)
			handler.waitForCounts(t, 10, 0)
			interrupt(cell, original)
			cell.finishRequests()
			expectStatus(t, handler.waitForCounts(t, 10, 10), client.StatusSucceeded)
		})
	}
}

func TestJoinedCallRunsIfItsOriginalWasNeverAccepted(t *testing.T) {
	cluster := startCluster(t, 1)
	g, cell := cluster.startGateway(Options{}), cluster.cell
	cell.update(func() { cell.dropsSubmissions = true })
	original, _ := startHotCall(g)
	_, replies := startHotCall(g)
	testwait.Until(t, "the original has arrived", func() bool { return cell.countSubmissions() == 1 })
	cell.update(func() { cell.dropsSubmissions = false })
	original.route.abandonCall(original)
	reply := <-replies
	require.Equal(t, pb.Status_STATUS_ACCEPTED, reply.Status)
	require.False(t, reply.Duplicate)
}

func TestFinishedHotKeyNeedsNoCreditUntilItHasExpired(t *testing.T) {
	g, cell, _ := startHotKey(t)
	handler := submitDuplicates(t, g, 1)
	handler.waitForCounts(t, 1, 0)
	cell.finishRequests()
	g.waitForOpenCalls(0)
	require.True(t, *g.post("", "hot", "content").expect(t, http.StatusOK, "succeeded").Duplicate)

	g.setRefusal(cell, "")
	cell.update(func() { clear(cell.requests) })
	require.False(t, *g.post("", "hot", "content").expect(t, http.StatusOK, "succeeded").Duplicate)
}

func TestDuplicateWithAQuotedKeyNeedsNoCredit(t *testing.T) {
	g, _, _ := startHotKey(t)
	g.post("wait=accept", `"hot"`, "content").expect(t, http.StatusAccepted, "accepted")
}

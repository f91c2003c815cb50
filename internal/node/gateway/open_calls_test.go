package gateway

import (
	"context"
	"net/http"
	"os"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

func TestRevocationEndsAnHTTPWaitBeforeTheOutcome(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	cell.update(func() { cell.holdsOutcomes = true })
	waitForAnswer := g.postAsync("", "k", "x")
	g.waitForAcceptedCalls(1)
	read := make(chan httpAnswer)
	go func() { read <- g.get("k?wait=outcome") }()
	g.waitForAcceptedCalls(2)
	cell.changeChain(func(chain *pb.Chain) { chain.Tokens = chain.Tokens[:2] })
	(<-read).expect(t, 401, "")
	require.Nil(t, waitForAnswer().expect(t, 202, "accepted").Outcome)
	g.waitForOpenCalls(0)
}

func TestRevocationBeforeTheAcceptEndsASubmissionAsUnknown(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{CommitTimeout: time.Hour})
	cell.update(func() { cell.dropsReplies = true })
	waitForAnswer := g.postAsync("", "k", "x")
	g.waitForOpenCalls(1)
	cell.changeChain(func(chain *pb.Chain) { chain.Tokens = chain.Tokens[:2] })
	waitForAnswer().expect(t, 504, "unknown")
	g.waitForOpenCalls(0)
}

func TestWaitOfTheSDKEndsWithItsContext(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	cell.update(func() { cell.holdsOutcomes = true })
	g.post("wait=accept", "k", "x").expect(t, 202, "accepted")
	sdk := dialClient(t, teamToken, g)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _, _ = sdk.Get(ctx, client.Request{Stream: "team-a", Key: "k"}) }()
	g.waitForOpenCalls(1)
	cancel()
	g.waitForOpenCalls(0)
}

func TestWaitOfAReadUsesTheDeadlineOfItsRequest(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	cell.update(func() { cell.holdsOutcomes = true })
	g.post("wait=accept", "k", "x").expect(t, 202, "accepted")
	// This stands for a deadline that differs from the stream's, without a wait of maxOutcomeWait.
	cell.update(func() { cell.requests[[2]string{"team-a", "k"}].submission.DeadlineUs = -maxOutcomeWait.Microseconds() })
	g.get("k?wait=outcome").expect(t, 202, "accepted")
}

func TestWaitHeaderEndsAWaitWithTheDuplicateFlag(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	cell.update(func() { cell.holdsOutcomes = true })
	response, document := postOnConnection(t, dialAddress(t, g.url), "", "Idempotency-Key: k\r\nVireo-Wait-Ms: 1\r\nVireo-Elapsed-Ms: 10000\r\n")
	require.Equal(t, http.StatusAccepted, response.StatusCode)
	require.Equal(t, new(false), document.Duplicate)
	cell.update(func() {
		require.Less(t, cell.requests[[2]string{"team-a", "k"}].submission.RemainingUs, (slowDeadline - 10*time.Second).Microseconds())
	})
}

func TestStalledBodyOfAResendIsUnknown(t *testing.T) {
	body := &uploadBody{source: iotest.ErrReader(os.ErrDeadlineExceeded), setDeadline: func(time.Time) error { return nil }}
	_, err := body.Read(make([]byte, 1))
	require.Error(t, err)
	require.Equal(t, pb.Status_STATUS_UNKNOWN, newLocalReply(&pb.Call{Resend: true}, body.failure).Status)
}

func TestGRPCReplyIsLateUnlessProvenOnTime(t *testing.T) {
	isLate := func(c *call, reply *pb.Reply, deliveredAt time.Duration) bool {
		reply.Outcome, reply.DeadlineUs = &pb.Outcome{}, time.Minute.Microseconds()
		return flagLateReplies([]queuedReply{{reply, c.getMinDueTime(reply)}}, deliveredAt)[0].Late
	}
	require.False(t, isLate(&call{isSubmission: true}, &pb.Reply{}, time.Second))
	require.True(t, isLate(&call{isSubmission: true}, &pb.Reply{}, time.Hour))
	require.True(t, isLate(&call{isSubmission: true}, &pb.Reply{Duplicate: true}, time.Second))
	require.True(t, isLate(&call{isSubmission: true, isStartUnbounded: true}, &pb.Reply{}, time.Second))
	require.True(t, isLate(&call{isTimed: true}, &pb.Reply{Overdue: true}, time.Second), "the leader's clock overrides the caller's elapsed time")
}

func TestGRPCReplyThatPrecedesItsDownloadIsLate(t *testing.T) {
	reply := &pb.Reply{Outcome: &pb.Outcome{ResultObject: &pb.Object{}}}
	require.True(t, flagLateReplies([]queuedReply{{reply, time.Hour}}, time.Second)[0].Late)
}

func TestLargestElapsedTimeIsLate(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	g.post("", "k", "x").expect(t, 200, "succeeded")
	require.True(t, g.get("k?elapsed_ms=31536000000").expect(t, 200, "succeeded").Late)
}

func TestStoppingGatewayStartsOnlyCallsWithAStoredUpload(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	for object, expected := range map[*pb.Object]pb.Status{nil: pb.Status_STATUS_REFUSED, {Name: "stored"}: pb.Status_STATUS_ACCEPTED} {
		c, cause := g.newCall(&pb.Token{Streams: []string{"team-a"}}, &pb.Call{Request: &pb.Request{Stream: "team-a", Key: "k"}}, g.getTime())
		require.Nil(t, cause)
		replies := make(replyChannel, 2)
		c.request.PayloadObject, c.responder = object, replies
		c.route.enterCalls([]*call{c}, true)
		require.Equal(t, expected, (<-replies).Status)
	}
}

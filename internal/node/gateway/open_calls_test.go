package gateway

import (
	"net/http"
	"os"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestRevocationEndsAnHTTPWaitBeforeTheOutcome(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	cell.update(func() { cell.holdsOutcomes = true })
	waitForAnswer := g.postAsync("", "k", "x")
	g.waitForOpenCalls(1)
	cell.changeChain(func(chain *pb.Chain) { chain.Tokens = chain.Tokens[:2] })
	waitForAnswer().expect(t, 401, "")
	g.waitForOpenCalls(0)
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
	require.True(t, isLate(&call{isTimed: true}, &pb.Reply{Late: true}, time.Second), "the leader's clock overrides the caller's elapsed time")
}

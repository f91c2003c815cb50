package cell_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

func (c *testCell) changeStream(change func(*pb.Stream)) {
	_, admin := connectAdmin(c.t, c)
	chain, err := admin.GetChain(c.t.Context(), &pb.GetChainRequest{})
	require.NoError(c.t, err)
	chain.Version++
	change(chain.Streams[0])
	_, err = admin.ApplyChain(c.t.Context(), &pb.ApplyChainRequest{Chain: chain})
	require.NoError(c.t, err)
}

func (c *testCell) setRetention(retention time.Duration) {
	c.changeStream(func(stream *pb.Stream) { stream.RetentionUs = retention.Microseconds() })
}

func (g *testGateway) submitWithAge(key string, age time.Duration) *pb.Reply {
	submission := g.newSubmission(modeAccept, key, "")
	submission.MaxAgeUs = age.Microseconds()
	g.send(submission)
	return g.receiveReply(submission)
}

func (g *testGateway) fetchLogClock() time.Duration {
	require.NoError(g.t, g.link.Write(&wire.FromGateway{Term: g.term, Demand: &wire.Demand{}}))
	for {
		var message wire.ToGateway
		require.NoError(g.t, g.link.Receive(&message))
		if message.Grant != nil {
			return wire.FromMicroseconds(message.LogClockUs)
		}
	}
}

func TestRestartFailsNoRequestBeforeItsDeadline(t *testing.T) {
	c := startCell(t, "none")
	c.changeStream(func(stream *pb.Stream) { stream.FailLate = true })
	c.connectGateway().submit("k", "payload")
	c.restart()
	c.connectWorker("stage-0").runBatch("k", "result")
	reply := c.connectGateway().call(modeGet, "k", "")
	requireResult(t, "result", reply)
	require.True(t, reply.Outcome.CompletedLate, "the length of the outage is unknown")
}

func TestDeadlineThatPassesDuringARestartFailsTheRequest(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a boot ID")
	}
	const shortDeadline = 3 * time.Second
	c := startCell(t, "none")
	c.changeStream(func(stream *pb.Stream) { stream.FailLate = true })
	gateway := c.connectGateway()
	submission := gateway.newSubmission(modeAccept, "k", "")
	submission.RemainingUs = shortDeadline.Microseconds()
	gateway.send(submission)
	require.Equal(t, pb.Status_STATUS_ACCEPTED, gateway.receiveReply(submission).Status)
	c.stop()
	time.Sleep(shortDeadline)
	for range 2 {
		c.restart()
		c.connectGateway()
	}
	worker := c.connectWorker("stage-0")
	c.connectGateway().submit("later", "")
	worker.runBatch("later", "result")
	require.Equal(t, pb.CodeDeadlineExceeded, c.connectGateway().call(modeGet, "k", "").Outcome.Error.GetCode())
}

func TestLeaderResignsAfterAnUnusualCommitDelayOnly(t *testing.T) {
	c := startCell(t, "none")
	c.setRetention(time.Minute)
	gateway := c.connectGateway()
	require.True(t, c.node.ResignsAfter(time.Millisecond, 3*time.Second), "a pause")
	for firstTerm := gateway.term; gateway.term == firstTerm; {
		gateway.receiveMessage()
	}
	require.False(t, c.node.ResignsAfter(0, time.Minute), "the first commit of a term")
	require.False(t, c.node.ResignsAfter(3*time.Second, 6*time.Second), "a slow disk")
}

func TestNoRecordWaitsForTheUncheckedFirstCommitOfATerm(t *testing.T) {
	c := startCell(t, "none")
	c.connectGateway()
	c.stop()
	require.Zero(t, c.node.CountRecordsBeforeFirstCommit())
}

func TestResendFromBeforeARetentionIncreaseGetsThePreviousRetention(t *testing.T) {
	c := startCell(t, "none")
	c.setRetention(30 * 24 * time.Hour)
	require.Equal(t, pb.CodeResendExpired, c.connectGateway().submitWithAge("old", 25*time.Hour).Error.GetCode())
	c.setRetention(60 * 24 * time.Hour)
	c.restart()
	gateway := c.connectGateway()
	require.Equal(t, pb.CodeResendExpired, gateway.submitWithAge("old", 25*time.Hour).Error.GetCode())
	require.Equal(t, pb.Status_STATUS_ACCEPTED, gateway.submitWithAge("recent", time.Hour).Status)
}

func TestAgeOfASubmissionIncludesItsDelayInTheLink(t *testing.T) {
	const retention, linkDelay = 24 * time.Hour, 50 * time.Millisecond
	gateway := startCell(t, "none").connectGateway()
	submission := gateway.newSubmission(modeAccept, "k", "")
	submission.MaxAgeUs = (retention - linkDelay).Microseconds()
	sentClock := gateway.fetchLogClock()
	testwait.Until(t, "linkDelay has passed", func() bool { return gateway.fetchLogClock() > sentClock+linkDelay })
	for _, minLogClock := range []time.Duration{sentClock, 0} {
		message := &wire.FromGateway{Term: gateway.term, MinLogClockUs: minLogClock.Microseconds(), Submissions: []*wire.Submission{submission}}
		require.NoError(t, gateway.link.Write(message))
		require.Equal(t, pb.CodeResendExpired, gateway.receiveReply(submission).Error.GetCode())
	}
}

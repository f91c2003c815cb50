package cell_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

// addWaiter reports whether the leader lets a further call wait for the outcome of key.
func (g *testGateway) addWaiter(key string) bool {
	read := g.newSubmission(modeGet, key, "")
	g.send(read)
	return g.receiveReply(read).Status == pb.Status_STATUS_ACCEPTED
}

func TestOnlyCallsThatStillWaitCountAgainstTheWaiterLimit(t *testing.T) {
	c := startCell(t, "none")
	first, second := c.connectGateway(), c.connectGateway()
	first.submit("k", "payload")
	var lastWaiterTag uint64
	for first.addWaiter("k") {
		lastWaiterTag = first.lastTag
	}
	read := second.newSubmission(modeGet, "k", "")
	read.WaitForOutcome = false
	second.send(read)
	require.Equal(t, pb.Status_STATUS_ACCEPTED, second.receiveReply(read).Status)

	require.NoError(t, first.link.Write(&wire.FromGateway{Term: first.term, AbandonedTags: []uint64{lastWaiterTag}}))
	require.True(t, first.addWaiter("k"))
	require.False(t, second.addWaiter("k"))
	_ = first.link.Close()
	testwait.Until(t, "the closed link's waiters are removed", func() bool { return second.addWaiter("k") })
}

func TestCancelWithAnotherRequestIDCancelsNothing(t *testing.T) {
	c := startCell(t, "none")
	gateway := c.connectGateway()
	submission := gateway.submit("k", "payload")
	cancel := gateway.newSubmission(wire.SubmissionMode_SUBMISSION_MODE_CANCEL, "k", "")
	cancel.RequestId = &pb.RequestID{Term: gateway.term + 1}
	gateway.send(cancel)
	gateway.submit("other", "payload")
	require.Equal(t, pb.CodeCancelled, gateway.call(cancel.Mode, "other", "").Outcome.GetError().GetCode())
	require.Empty(t, gateway.unread[submission.Tag])
	c.connectWorker("stage-0").runBatch("k", "result")
	requireResult(t, "result", gateway.receiveLastReply(submission))
}

func TestStoredOutcomeIsLateOnceTheLogClockHasPassedItsDeadline(t *testing.T) {
	c := startCell(t, "none")
	gateway, worker := c.connectGateway(), c.connectWorker("stage-0")
	for key, remainingUs := range map[string]int64{"past": 1, "future": deadline.Microseconds()} {
		submission := gateway.newSubmission(modeAccept, key, "")
		submission.RemainingUs = remainingUs
		gateway.send(submission)
		worker.runBatch(key, "result")
		require.Equal(t, key == "past", gateway.receiveLastReply(submission).Overdue)
	}
	c.restart()
	require.True(t, c.connectGateway().call(modeGet, "past", "").Overdue)
	require.False(t, c.connectGateway().call(modeGet, "future", "").Overdue)
}

package cell_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestOnlyTheLateFlagCountsFromTheEarliestStart(t *testing.T) {
	for name, hasFailover := range map[string]bool{"one term": false, "failover": true} {
		t.Run(name, func(t *testing.T) {
			members := startMembers(t, 3, "none")
			leader := waitForLeader(members)
			leader.changeStream(func(stream *pb.Stream) { stream.FailLate = true })
			gateway := leader.connectGateway()
			submission := gateway.newSubmission(modeAccept, "k", "")
			submission.StartErrorUs, submission.TransitUs = submission.RemainingUs, submission.RemainingUs
			gateway.send(submission)
			require.Equal(t, pb.Status_STATUS_ACCEPTED, gateway.receiveReply(submission).Status)
			if hasFailover {
				members, leader = without(members, leader), handOver(members, leader)
			}
			waitForDispatcher(members, leader).connectWorker("stage-0").runBatch("k", "result")
			reply := leader.connectGateway().call(modeGet, "k", "")
			requireResult(t, "result", reply)
			require.True(t, reply.Outcome.CompletedLate, "the earliest deadline has passed")
			require.False(t, reply.Overdue, "the latest deadline has not passed")
		})
	}
}

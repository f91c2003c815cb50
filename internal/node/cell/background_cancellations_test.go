package cell_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A cancellation is answered as accepted when its payload is proposed, and as finished when that has committed.
func TestCancellationsOfQueuedRequestsBoundTheirUncommittedBytes(t *testing.T) {
	const requestCount, payloadBytes, maxUncommittedBytes = 32, 100 << 10, 512 << 10
	c := startCell(t, "none")
	c.changeStream(func(stream *pb.Stream) { stream.Class, stream.Paused = pb.StreamClass_STREAM_CLASS_BACKGROUND, true })
	gateway := c.connectGateway()
	for index := range requestCount {
		submission := gateway.newSubmission(modeAccept, fmt.Sprint(index), strings.Repeat("x", payloadBytes))
		submission.AdmissionKind, submission.WaitForOutcome = wire.AdmissionKind_ADMISSION_KIND_BACKGROUND, false
		gateway.send(submission)
		require.Equal(t, pb.Status_STATUS_ACCEPTED, gateway.receiveReply(submission).Status)
	}
	c.restart()
	gateway = c.connectGateway()
	require.Equal(t, pb.CodeNotFound, gateway.call(modeGet, "absent", "").Error.GetCode(), "the store is current")

	var cancellations []*wire.Submission
	for index := range requestCount {
		cancellations = append(cancellations, gateway.newSubmission(wire.SubmissionMode_SUBMISSION_MODE_CANCEL, fmt.Sprint(index), ""))
	}
	gateway.send(cancellations...)
	for replyCount := 0; replyCount < 2*requestCount; {
		gateway.receiveMessage()
		uncommittedBytes := 0
		replyCount = 0
		for _, cancellation := range cancellations {
			replies := gateway.unread[cancellation.Tag]
			replyCount += len(replies)
			if len(replies) == 1 {
				require.Equal(t, pb.Status_STATUS_ACCEPTED, replies[0].Status, "%v", replies[0])
				uncommittedBytes += payloadBytes
			}
		}
		require.LessOrEqual(t, uncommittedBytes, maxUncommittedBytes)
	}
	for _, cancellation := range cancellations {
		require.Equal(t, pb.CodeCancelled, gateway.receiveLastReply(cancellation).Outcome.GetError().GetCode())
	}
}

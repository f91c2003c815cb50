package gateway

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testwait"
)

func TestGRPCReplyIsJudgedAfterItsWaitForFlowControl(t *testing.T) {
	const shortDeadline, callCount = time.Second, 20
	g := startCluster(t, 1).startGateway(Options{})
	stream := g.openExchange(teamToken)
	require.NoError(t, stream.Send(&pb.CallBatch{Ping: 1}))
	pong, err := stream.Recv()
	require.NoError(t, err)
	calls := make([]*pb.Call, callCount)
	for tag := range calls {
		calls[tag] = &pb.Call{
			Tag: uint64(tag), WaitForOutcome: true, DeadlineUs: []time.Duration{shortDeadline, time.Hour}[tag%2].Microseconds(),
			Request: &pb.Request{Stream: "team-a", Key: strconv.Itoa(tag), Payload: []byte{byte(tag)}}, Resend: true, // which is never refused
		}
	}
	calls[0].Request.Payload = make([]byte, pb.MaxPayloadBytes) // its result exceeds the window, which opens only at Recv
	require.NoError(t, stream.Send(&pb.CallBatch{Calls: calls, SentAt: &pb.ClockInterval{EarliestUs: pong.ClockUs, LatestUs: pong.ClockUs}}))
	testwait.Until(t, "the deadline has passed", func() bool { return (g.getTime() - shortDeadline).Microseconds() > pong.ClockUs+1 })
	for finishedCount := 0; finishedCount < callCount; {
		batch, err := stream.Recv()
		require.NoError(t, err)
		for _, reply := range batch.Replies {
			if call := calls[reply.Tag]; reply.Status != pb.Status_STATUS_ACCEPTED {
				finishedCount++
				require.Equal(t, call.Request.Payload, reply.Outcome.GetResult())
				require.Equal(t, call.DeadlineUs == shortDeadline.Microseconds(), reply.Late, "tag %d", reply.Tag)
			}
		}
	}
}

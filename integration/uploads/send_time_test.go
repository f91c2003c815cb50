package uploads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

func (c *testCluster) useOneGateway() {
	config := c.NewClientConfig(c.Token)
	config.Addresses = config.Addresses[:1] // each gateway has its own clock
	var err error
	c.client, err = client.Dial(c.newContext(), config)
	require.NoError(c.tb, err)
	c.tb.Cleanup(c.client.Close)
}

// readGatewayClock returns a time that precedes the call's return.
func (c *testCluster) readGatewayClock() *pb.ClockInterval {
	exchange, err := pb.NewRequestsClient(c.client.Conn()).Exchange(c.newContext())
	require.NoError(c.tb, err)
	require.NoError(c.tb, exchange.Send(&pb.CallBatch{Ping: 1}))
	pong, err := exchange.Recv()
	require.NoError(c.tb, err)
	return &pb.ClockInterval{EarliestUs: pong.ClockUs, LatestUs: pong.ClockUs, ClockId: pong.ClockId}
}

// beginUpload sends the first message of an upload to the stream "brief".
func (c *testCluster) beginUpload(key string, first *pb.UploadPart) grpc.ClientStream {
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := c.client.Conn().NewStream(c.newContext(), description, pb.Objects_Upload_FullMethodName)
	require.NoError(c.tb, err)
	first.Call, first.PayloadBytes = &pb.Call{Request: &pb.Request{Stream: "brief", Key: key}, FirstSentUnixUs: time.Now().UnixMicro()}, largeBytes
	require.NoError(c.tb, stream.SendMsg(first))
	return stream
}

func (c *testCluster) finishUpload(stream grpc.ClientStream, sentAt *pb.ClockInterval) *pb.Reply {
	_ = stream.SendMsg(&pb.UploadPart{Data: make([]byte, largeBytes), SentAt: sentAt}) // a refusal may have ended the stream
	require.NoError(c.tb, stream.CloseSend())
	reply := &pb.Reply{}
	for reply.Status == pb.Status_STATUS_UNSPECIFIED {
		require.NoError(c.tb, stream.RecvMsg(reply))
	}
	return reply
}

func TestRepeatedGRPCUploadFlagsALateOutcome(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: localStore})
	c.useOneGateway()
	content := append([]byte(discardPrefix), make([]byte, largeBytes)...)
	require.Equal(t, client.StatusSucceeded, c.submit(client.Request{Stream: "team", Key: "key", Payload: content}).Status)
	for elapsed, expected := range map[time.Duration]bool{time.Millisecond: false, 11 * time.Minute: true} {
		var reply *pb.Reply
		testwait.Until(t, "the upload returns the outcome", func() bool {
			stream, err := pb.NewObjectsClient(c.client.Conn()).Upload(c.newContext())
			require.NoError(t, err)
			call := &pb.Call{Request: &pb.Request{Stream: "team", Key: "key", SizeBytes: int64(len(content))}, Resend: true, ElapsedUs: elapsed.Microseconds()}
			_ = stream.Send(&pb.UploadPart{Call: call, PayloadBytes: int64(len(content)), Data: content, SentAt: c.readGatewayClock()}) // an error has no outcome
			reply, _ = stream.CloseAndRecv()
			return reply.GetOutcome() != nil
		})
		require.Equal(t, expected, reply.Late, "elapsed is %v", elapsed)
	}
}

func TestGRPCUploadIsDatedByItsClient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: localStore})
	c.useOneGateway()
	feed := c.dial(c.AdminToken).OutcomeFeed(0, "brief")
	registered, err := feed.RegisterSink(c.newContext(), "test")
	require.NoError(t, err)
	for index, key := range []string{"undated", "dated"} {
		testwait.Until(t, "the upload is accepted", func() bool {
			first := &pb.UploadPart{}
			if key == "dated" {
				first.SentAt = c.readGatewayClock()
			}
			return c.finishUpload(c.beginUpload(key, first), nil).RequestId != nil
		})
		offset := registered.EndOffset + uint64(index)
		for record, err := range feed.ReadRange(c.newContext(), offset, offset+1) {
			require.NoError(t, err)
			require.Equal(t, key == "dated", record.Completion.MinDueClockUs != 0, "the webhook of %q can be on time", key)
		}
	}

	sentAt := c.readGatewayClock()
	time.Sleep(time.Second) // the stream's retention
	reply := c.finishUpload(c.beginUpload("delayed", &pb.UploadPart{}), sentAt)
	require.Equal(t, pb.Status_STATUS_REFUSED, reply.Status)

	heartbeat := &pb.Reply{}
	require.NoError(t, c.beginUpload("slow", &pb.UploadPart{WantsHeartbeats: true}).RecvMsg(heartbeat))
	require.Equal(t, pb.Status_STATUS_UNSPECIFIED, heartbeat.Status)
}

func TestHTTPUploadThatWaitedInAPausedGatewayIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: localStore})
	gateway := c.ListNodes(localcluster.RoleGateway)[0]
	require.NoError(t, gateway.Pause())
	connection := c.beginPost("brief/requests", "paused", largeBytes)
	go func() { _, _ = connection.Write(make([]byte, largeBytes)) }()
	time.Sleep(1100 * time.Millisecond) // the stream's retention, in which a resend can run and expire
	require.NoError(t, gateway.Resume())
	_, answer := readAnswer(t, connection, func() {})
	require.Equal(t, "refused", answer.Status)
}

package cell_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

func TestParkingWaitsForDiskSpace(t *testing.T) {
	c := startCell(t, "none")
	c.connectGateway()
	parked := []*pb.Effect{{Data: make([]byte, 1000)}}
	parking := &wire.SinkChange{Kind: wire.SinkChange_KIND_ACKNOWLEDGE, Stream: "s", Parked: parked}
	replay := &wire.SinkChange{Kind: wire.SinkChange_KIND_ACKNOWLEDGE, Stream: pb.FormatParkedFeedName("s", "webhook"), Parked: parked}
	require.Equal(t, codes.Unavailable, status.Code(c.node.CommitSinkChange(parking, 1)))
	require.NoError(t, c.node.CommitSinkChange(parking, 2))
	require.Equal(t, codes.Unavailable, status.Code(c.node.CommitSinkChange(replay, 0.5)))
	require.NoError(t, c.node.CommitSinkChange(replay, 1))
	require.NoError(t, c.node.CommitSinkChange(&wire.SinkChange{Kind: wire.SinkChange_KIND_ACKNOWLEDGE, Stream: "s"}, -1), "this frees space")
}

func TestExpiredOutcomeIsParkedOnADiskThatOutputsHaveFilled(t *testing.T) {
	const outputMarginShare = 2.0 / 3
	c := startCell(t, "none")
	c.changeStream(func(stream *pb.Stream) { stream.OutcomeFeed = true })
	c.setRetention(time.Second)
	c.connectGateway().submit("k", "")
	parking := &wire.SinkChange{Kind: wire.SinkChange_KIND_ACKNOWLEDGE, Stream: streamName, Parked: []*pb.Effect{{Data: make([]byte, 1000)}}}
	require.Equal(t, codes.Unavailable, status.Code(c.node.CommitSinkChange(parking, outputMarginShare)))
	c.connectWorker("stage-0").runBatch("k", "result")
	testwait.Until(t, "the outcome can be parked", func() bool { return c.node.CommitSinkChange(parking, outputMarginShare) == nil })
	require.Equal(t, codes.Unavailable, status.Code(c.node.CommitSinkChange(parking, 0.5)))
}

package cell_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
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

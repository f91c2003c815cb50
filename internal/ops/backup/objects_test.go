package backup

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/slot"
)

// storelessGateway answers as a gateway whose cluster has no object store.
type storelessGateway struct{ pb.ObjectsClient }

func (storelessGateway) Download(_ context.Context, request *pb.DownloadRequest, _ ...grpc.CallOption) (pb.Objects_DownloadClient, error) {
	if request.Stream == "" {
		return nil, status.Error(codes.InvalidArgument, "stream is empty")
	}
	return nil, status.Error(codes.NotFound, "the stream has no such object")
}

func TestReferenceThatNamesNoObjectDoesNotStopABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newName := func(clusterID, stream string) string {
			return objectname.New(objectname.Owner{ClusterID: clusterID}, stream, "key").String()
		}
		absent := &pb.Object{Name: newName("cluster", "team"), SizeBytes: 1}
		objects := cellObjects{clusterID: "cluster", streams: map[slot.Digest]string{slot.Hash("team", ""): "team"}, references: []*pb.Object{
			{Name: "x", SizeBytes: 1}, {Name: newName("other", "team")}, {Name: newName("cluster", "other")},
			{Name: newName("cluster", "team"), SizeBytes: pb.MaxObjectBytes + 1}, {Name: newName("cluster", "team"), SizeBytes: -1}, absent,
		}}
		var copied CellCopy
		_, err := newCellDownloads(TakeOptions{Objects: storelessGateway{}, MaxBytesPerSecond: 1 << 30}).synchronize(t.Context(), objects, &copied)
		require.NoError(t, err)
		require.Equal(t, CellCopy{LostObjects: []string{absent.Name}}, copied)
	})
}

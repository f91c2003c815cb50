package backup

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/storage/objectstore"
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

// restartingGateway sends one byte in 10 s, and is down for the minute after stopsAt.
type restartingGateway struct {
	pb.ObjectsClient
	grpc.ClientStream
	content, unsent string
	stopsAt         time.Time
}

func (g *restartingGateway) Download(context.Context, *pb.DownloadRequest, ...grpc.CallOption) (pb.Objects_DownloadClient, error) {
	g.unsent = g.content
	return g, nil
}

func (g *restartingGateway) Recv() (*pb.DownloadPart, error) {
	time.Sleep(10 * time.Second)
	if now := time.Now(); now.After(g.stopsAt) && now.Before(g.stopsAt.Add(time.Minute)) {
		return nil, status.Error(codes.Unavailable, "the gateway has stopped")
	} else if g.unsent == "" {
		return nil, io.EOF
	}
	part := &pb.DownloadPart{Data: []byte(g.unsent[:1])}
	g.unsent = g.unsent[1:]
	return part, nil
}

func TestLongDownloadOutlastsARestartOfItsGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &restartingGateway{content: strings.Repeat("x", 30), stopsAt: time.Now().Add(3 * time.Minute)}
		store, err := objectstore.OpenDirectory(t.TempDir(), "cluster", 0)
		require.NoError(t, err)
		object, err := store.Write(t.Context(), objectname.New(store.GetOwner(0), "team", "key"), strings.NewReader(gateway.content), nil)
		require.NoError(t, err)
		objects := cellObjects{clusterID: "cluster", streams: map[slot.Digest]string{slot.Hash("team", ""): "team"}, references: []*pb.Object{object}, store: store}
		var copied CellCopy
		_, err = newCellDownloads(TakeOptions{Objects: gateway, MaxBytesPerSecond: 1 << 30}).synchronize(t.Context(), objects, &copied)
		require.NoError(t, err)
		require.Equal(t, CellCopy{ObjectCount: 1, ObjectBytes: 30}, copied)
	})
}

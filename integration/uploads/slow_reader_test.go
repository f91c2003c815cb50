package uploads

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

// On a slow link, flow control holds a download's next part while the connection still delivers earlier ones. Other downloads stand in for those here.
func TestDownloadWaitsForFlowControlWhileItsConnectionDeliversData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: localStore})
	small := c.createResultObject("small")
	c.submit(client.Request{Stream: "team", Key: "large", Payload: newDocument("large", 8<<20)})
	large := c.exchange(&pb.Call{Get: true, Request: &pb.Request{Stream: "team", Key: "large"}}, pb.AcceptsObjectsKey, "true").Outcome.ResultObject
	connection, err := grpc.NewClient(strings.TrimPrefix(c.ListGatewayURLs()[0], "http://"), grpc.WithStaticStreamWindowSize(1<<20),
		grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(c.newContext(), "authorization", "Bearer "+c.Token)
	startDownload := func(object *pb.Object) pb.Objects_DownloadClient {
		parts, err := pb.NewObjectsClient(connection).Download(ctx, &pb.DownloadRequest{Stream: "team", Object: object})
		require.NoError(t, err)
		return parts
	}
	finishDownload := func(parts pb.Objects_DownloadClient) {
		var err error
		for err == nil {
			_, err = parts.Recv()
		}
		require.ErrorIs(t, err, io.EOF)
	}
	blocked := startDownload(large)
	for end := time.Now().Add(13 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		finishDownload(startDownload(small))
	}
	finishDownload(blocked)
}

package gateway

import (
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/sys/testwait"
)

// startGatewayWithStore returns a gateway whose object store takes payloads of up to 2 MiB.
func (c *testCluster) startGatewayWithStore(options Options) *testGateway {
	c.cell.changeChain(func(chain *pb.Chain) {
		chain.ObjectStore = &pb.ObjectStore{Url: "file://" + c.t.TempDir(), MaxPayloadBytes: 2 << 20}
	})
	options.Objects = objectstore.NewOpener("cluster", "")
	require.NoError(c.t, options.Objects.PrepareStore(c.t.Context(), c.cell.chain))
	return c.startGateway(options)
}

// storeResult writes an object of the stream team-a.
func (g *testGateway) storeResult(sizeBytes int) *pb.Object {
	store, err := g.options.Objects.GetStore(g.t.Context(), g.catalogs.current.Load().chain)
	require.NoError(g.t, err)
	content := strings.NewReader(strings.Repeat("x", sizeBytes))
	object, err := store.Write(g.t.Context(), objectname.New(store.GetOwner(0), "team-a", "k"), content, func() uint64 { return 1 })
	require.NoError(g.t, err)
	return object
}

func formatResultPath(t *testing.T, object *pb.Object) string {
	reference, err := object.MarshalVT()
	require.NoError(t, err)
	return "/v1/streams/team-a/results/" + base64.RawURLEncoding.EncodeToString(reference)
}

func TestGatewayWithoutALeaderSendsNoResult(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGatewayWithStore(Options{CommitTimeout: time.Second})
	object := g.storeResult(32 << 20) // more than the buffers between the gateway and a client that does not read
	path := formatResultPath(t, object)
	objects := pb.NewObjectsClient(dialClient(t, teamToken, g).Conn())
	startDownload := func() (pb.Objects_DownloadClient, error) {
		parts, err := objects.Download(t.Context(), &pb.DownloadRequest{Stream: "team-a", Object: object})
		require.NoError(t, err)
		_, err = parts.Recv()
		return parts, err
	}
	open, err := startDownload()
	require.NoError(t, err)

	cluster.cell.electLeader(-1)
	g.waitForState(pb.GatewayState_GATEWAY_STATE_NO_LEADER)
	g.waitForDuration(chainConfirmationLifetime)
	require.Equal(t, http.StatusServiceUnavailable, g.send(http.MethodGet, path, teamToken, "", nil).statusCode)
	_, err = startDownload()
	require.Equal(t, codes.Unavailable, status.Code(err))
	for err = nil; err == nil; {
		_, err = open.Recv()
	}
	require.NotErrorIs(t, err, io.EOF, "a download that was open")
}

func (c *fakeCell) ListCellFailures(context.Context, *wire.ListCellFailuresRequest) (response *wire.ListCellFailuresResponse, _ error) {
	c.update(func() { response = &wire.ListCellFailuresResponse{Failures: c.failures} })
	return response, nil
}

func (c *fakeCell) StartRetries(_ context.Context, request *wire.StartRetriesRequest) (*wire.StartRetriesResponse, error) {
	response := &wire.StartRetriesResponse{AvailableCount: 1}
	c.update(func() {
		if c.maxRetryCount > 0 {
			request.Retries, response.AvailableCount = request.Retries[:min(len(request.Retries), c.maxRetryCount-c.retryCount)], maxPendingRetries
		}
		c.retryCount += len(request.Retries)
	})
	for range request.Retries {
		response.Results = append(response.Results, &pb.RetryResult{})
	}
	if len(request.Retries) > 0 && c.afterRetry != nil {
		c.afterRetry()
	}
	return response, nil
}

func TestRevocationEndsAnOpenRetryCall(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	stored := &wire.StoredFailure{Failure: &pb.Failure{
		Stream: "team-a", RequestId: &pb.RequestID{}, Generation: 1, ResumeStage: "decode", DeadlineUs: slowDeadline.Microseconds(),
	}}
	cell.update(func() {
		cell.failures = []*wire.StoredFailure{stored, stored}
		cell.afterRetry = func() {
			cell.changeChain(func(chain *pb.Chain) { chain.Tokens = chain.Tokens[:1] })
			testwait.Until(t, "the gateway has the revocation", func() bool { return g.checkReadAccess("Bearer "+teamToken, "team-a") != nil })
		}
	})
	_, cause := g.retryFailures(t.Context(), "Bearer "+teamToken, &pb.RetryFailuresRequest{Filter: &pb.FailureFilter{Stream: "team-a"}})
	require.Equal(t, pb.CodeUnauthenticated, cause.GetCode())
	cell.update(func() { require.Equal(t, 1, cell.retryCount) })
}

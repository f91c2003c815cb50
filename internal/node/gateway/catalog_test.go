package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/sys/testwait"
)

func TestRevocationAppliesAfterTheChainVersionHasFallen(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Version = 5 })
	g := cluster.startGateway(Options{})
	cluster.cell.update(func() { cluster.cell.chain = newTestChain() })
	cluster.cell.electLeader(1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Tokens = chain.Tokens[:1] })
	testwait.Until(t, "the token is refused", func() bool { return g.get("key").statusCode == http.StatusUnauthorized })
}

func TestTokenCannotRevokeItselfInOneOfSeveralCells(t *testing.T) {
	admin := dialClient(t, adminToken, startCluster(t, 2).startGateway(Options{})).Admin()
	tokens := newTestChain().Tokens
	for expectedCode, remaining := range map[codes.Code][]*pb.Token{codes.FailedPrecondition: tokens[1:], codes.Aborted: tokens[:1]} {
		_, err := admin.ApplyChain(t.Context(), &pb.ApplyChainRequest{Chain: &pb.Chain{Tokens: remaining}})
		require.Equal(t, expectedCode, status.Code(err), "the fake cell answers Aborted")
	}
}

func TestGatewayWithoutALeaderDeniesNothingThatItMayHaveMissed(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	sdk := dialClient(t, everyStreamToken, g)
	cluster.cell.electLeader(-1)
	g.waitForState(pb.GatewayState_GATEWAY_STATE_NO_LEADER)
	for _, token := range []string{"new-token", everyStreamToken} {
		require.Equal(t, "unknown", g.send(http.MethodGet, "/v1/streams/new/requests/key", token, "", nil).Status)
	}
	require.Equal(t, "refused", g.post("", "key", strings.Repeat("x", pb.MaxPayloadBytes+1)).Status)
	answer, _ := sdk.Submit(t.Context(), client.Request{Stream: "new"})
	require.Equal(t, client.StatusRefused, answer.Status)
	_, err := pb.NewFeedClient(sdk.Conn()).GetFeedStatus(t.Context(), &pb.GetFeedStatusRequest{Stream: "new"})
	require.Equal(t, codes.Unavailable, status.Code(err))
	download, err := pb.NewObjectsClient(sdk.Conn()).Download(t.Context(), &pb.DownloadRequest{Stream: "new"})
	require.NoError(t, err)
	_, err = download.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
}

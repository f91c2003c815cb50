package cell_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

func TestLeaderWithoutAQuorumReturnsNoChain(t *testing.T) {
	members := startMembers(t, 3, "none")
	leaderIndex, admin := connectAdmin(t, members...)
	members[(leaderIndex+1)%3].stop()
	members[(leaderIndex+2)%3].stop()
	_, err := admin.GetChain(t.Context(), &pb.GetChainRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestCopyOfAChainNeedsNoWorkers(t *testing.T) {
	_, admin := connectAdmin(t, startCell(t, "none"))
	chain, err := admin.GetChain(t.Context(), &pb.GetChainRequest{})
	require.NoError(t, err)
	added := proto.CloneOf(chain.Stages[0])
	added.Name, added.Added = "added", true
	chain.Version, chain.Stages = chain.Version+1, append(chain.Stages, added)
	_, err = admin.ApplyChain(t.Context(), &pb.ApplyChainRequest{Chain: chain})
	require.Equal(t, codes.FailedPrecondition, status.Code(err), err)
	_, err = admin.ApplyChain(t.Context(), &pb.ApplyChainRequest{Chain: chain, IsCopy: true})
	require.NoError(t, err)
}

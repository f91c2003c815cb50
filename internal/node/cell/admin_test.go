package cell_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/feature"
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

func TestCopyOfAChainSkipsVersions(t *testing.T) {
	c := startCell(t, "none")
	_, admin := connectAdmin(t, c)
	chain, err := admin.GetChain(t.Context(), &pb.GetChainRequest{})
	require.NoError(t, err)
	request := &pb.ApplyChainRequest{Chain: chain, IsCopy: true, PreviousVersion: chain.Version}
	for _, expected := range []codes.Code{codes.OK, codes.Aborted} {
		chain.Version += 100
		_, err = admin.ApplyChain(t.Context(), request)
		require.Equal(t, expected, status.Code(err), err)
	}
	c.restart()
	_, admin = connectAdmin(t, c)
	chain, err = admin.GetChain(t.Context(), &pb.GetChainRequest{})
	require.NoError(t, err)
	require.Equal(t, request.PreviousVersion+100, chain.Version)
}

func TestOlderCommandEndsNoHold(t *testing.T) {
	_, admin := connectAdmin(t, startCell(t, "none"))
	applyEdit := func(callerLevel uint32, edit func(*pb.Chain)) (*pb.Chain, error) {
		chain, err := admin.GetChain(t.Context(), &pb.GetChainRequest{})
		require.NoError(t, err)
		chain.Version++
		edit(chain)
		return admin.ApplyChain(t.Context(), &pb.ApplyChainRequest{Chain: chain, FeatureLevel: callerLevel})
	}
	_, err := applyEdit(feature.Supported, func(chain *pb.Chain) {
		chain.Stages[0].Held, chain.Stages[0].HoldVersion, chain.Streams[0].Holds = true, 3, []string{"import"}
	})
	require.NoError(t, err)
	chain, err := applyEdit(0, func(chain *pb.Chain) { chain.Stages[0].HoldVersion = 0 })
	require.NoError(t, err)
	require.EqualValues(t, 3, chain.Stages[0].HoldVersion)
	for _, endHold := range []func(*pb.Chain){
		func(chain *pb.Chain) { chain.Stages[0].Held = false }, func(chain *pb.Chain) { chain.Streams[0].Holds = nil },
	} {
		_, err = applyEdit(0, endHold)
		require.ErrorContains(t, err, "would end a hold")
		_, err = applyEdit(feature.Supported, endHold)
		require.NoError(t, err)
	}
}

func TestOlderCommandCopiesNoChainWithOrOverAPartialChange(t *testing.T) {
	_, admin := connectAdmin(t, startCell(t, "none"))
	for _, change := range []*pb.PartialChange{{BaseVersion: 1}, nil} {
		chain, err := admin.GetChain(t.Context(), &pb.GetChainRequest{})
		require.NoError(t, err)
		chain.Version, chain.PartialChange = chain.Version+1, change
		_, err = admin.ApplyChain(t.Context(), &pb.ApplyChainRequest{Chain: chain, IsCopy: true})
		require.ErrorContains(t, err, "revocations and holds may differ")
		_, err = admin.ApplyChain(t.Context(), &pb.ApplyChainRequest{Chain: chain, IsCopy: true, FeatureLevel: feature.Supported})
		require.NoError(t, err)
	}
}

package clustertest

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/sys/testwait"
)

// callLeader repeats call while the cell has no leader, which a stall of the machine can cause at any time.
// Any other error fails the test.
func callLeader[Reply any](tb testing.TB, call func() (Reply, error)) (reply Reply) {
	tb.Helper()
	var err error
	testwait.Until(tb, "the cell has a leader", func() bool {
		reply, err = call()
		return status.Code(err) != codes.Unavailable
	})
	require.NoError(tb, err)
	return reply
}

// GetStatus returns the status of cell, once it has a leader.
func GetStatus(tb testing.TB, admin pb.AdminClient, cell uint32) *pb.CellStatus {
	tb.Helper()
	return callLeader(tb, func() (*pb.CellStatus, error) { return admin.GetStatus(tb.Context(), &pb.GetStatusRequest{Cell: cell}) })
}

// GetChain returns the chain of cell 0, once it has a leader.
func GetChain(tb testing.TB, admin pb.AdminClient) *pb.Chain {
	tb.Helper()
	return callLeader(tb, func() (*pb.Chain, error) { return admin.GetChain(tb.Context(), &pb.GetChainRequest{}) })
}

// ApplyChain installs chain in cell 0 only. The caller must be the only one who changes that cell's chain.
func ApplyChain(tb testing.TB, admin pb.AdminClient, chain *pb.Chain) {
	tb.Helper()
	isRepeated := false
	callLeader(tb, func() (*pb.Chain, error) {
		// A call that has lost its leader may have committed.
		if isRepeated && GetChain(tb, admin).Version == chain.Version {
			return chain, nil
		}
		isRepeated = true
		return admin.ApplyChain(tb.Context(), &pb.ApplyChainRequest{Chain: chain, FeatureLevel: feature.Supported})
	})
}

package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
)

// statusSequence answers with each of statuses once.
type statusSequence struct {
	pb.AdminClient
	statuses []*pb.CellStatus
}

func (s *statusSequence) GetStatus(context.Context, *pb.GetStatusRequest, ...grpc.CallOption) (*pb.CellStatus, error) {
	next := s.statuses[0]
	s.statuses = s.statuses[1:]
	return next, nil
}

func (s *statusSequence) GetChain(context.Context, *pb.GetChainRequest, ...grpc.CallOption) (*pb.Chain, error) {
	return &pb.Chain{Version: 2}, nil
}

func TestDeposedLeaderDoesNotEndTheWaitForADrain(t *testing.T) {
	admin := &statusSequence{statuses: []*pb.CellStatus{
		{CellCount: 1, ChainVersion: 1, Stages: []*pb.StageStatus{{Name: "old", UnfinishedRequests: 1}}},
		{CellCount: 1, ChainVersion: 2, Stages: []*pb.StageStatus{{Name: "old", UnfinishedRequests: 1, Inactive: true}}},
	}}
	require.ErrorContains(t, WaitUntilDrained(t.Context(), admin, time.Now()), `still need the removed stage "old"`)
}

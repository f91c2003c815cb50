package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/feature"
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

func TestNoStageIsRegisteredIfTheFileNeedsARefusedFeatureLevel(t *testing.T) {
	file, err := config.Parse([]byte(`
stages: [{name: scan, effect: none}, {name: added, effect: none}]
streams: [{name: a, deadline: 1s, retention: 48h}, {name: b, deadline: 2s}]`))
	require.NoError(t, err)
	cells, supportedLevel := newFakeCells(t), feature.RestoredObjects
	cells.intercept = func(request *pb.ApplyChainRequest, _ bool) error {
		return feature.CheckSupport("a worker", supportedLevel, request.Chain.FeatureLevel)
	}
	for _, isDryRun := range []bool{true, false} {
		_, err = UpdateRegisteredStages(t.Context(), cells, isDryRun, file.Chain())
		require.ErrorContains(t, err, "level 7 is required")
		cells.requireAll(t, "version 1", func(chain *pb.Chain) bool { return chain.Version == 1 })
	}
	supportedLevel = feature.RetentionIncreases
	_, err = UpdateRegisteredStages(t.Context(), cells, false, file.Chain())
	require.NoError(t, err)
	cells.requireAll(t, "2 stages at level 4", func(chain *pb.Chain) bool {
		return len(chain.Stages) == 2 && chain.FeatureLevel == feature.StageChanges
	})
}

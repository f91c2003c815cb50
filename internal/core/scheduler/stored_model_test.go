package scheduler

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
)

func TestModelOfGroupsIsDiscardedAlsoIfTheChainNamesNone(t *testing.T) {
	earlier, err := os.ReadFile("../predictor/testdata/version-2.bin")
	require.NoError(t, err)
	var model predictor.Snapshot
	require.NoError(t, model.UnmarshalBinary(earlier))
	current, err := model.MarshalBinary()
	require.NoError(t, err)
	isRestored := func(encoded []byte, stageCount int) bool {
		chain := &pb.Chain{}
		for range stageCount {
			chain.Stages = append(chain.Stages, &pb.Stage{})
		}
		planner, err := NewPlanner(chain, nil, encoded)
		require.NoError(t, err)
		return planner.CostModel().IsWarmOn(1)
	}
	require.True(t, isRestored(earlier, model.StageCount()), "a model without groups")
	require.False(t, isRestored(earlier, model.StageCount()+1), "a model of groups")
	require.True(t, isRestored(current, model.StageCount()+1), "a model from before a stage was added")
}

package config

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/feature"
)

// newFileChain takes stages such as "a pair/b pair/c", in which pair is a group of an earlier release.
func newFileChain(stages string) *pb.Chain {
	chain := &pb.Chain{Streams: []*pb.Stream{{Name: "all", DeadlineUs: 1e6, MinDeadlineUs: 1e6, RetentionUs: 1e6}}}
	for field := range strings.FieldsSeq(stages) {
		stage := &pb.Stage{Name: field, Effect: pb.EffectMode_EFFECT_MODE_NONE, MaxBatch: 1, TimeoutUs: 1e6, MaxAttempts: 1}
		if group, name, isMember := strings.Cut(field, "/"); isMember {
			stage.Group, stage.Name = group, name
		}
		chain.Stages = append(chain.Stages, stage)
	}
	return chain
}

func applyStages(chain *pb.Chain, stages string) (next *pb.Chain, err error) {
	next = proto.CloneOf(chain)
	next.Stages = MergeStages(chain, newFileChain(stages))
	return next, ValidateChainChange(chain, next)
}

func TestStagesKeepTheirIDs(t *testing.T) {
	chain := newFileChain("a pair/b pair/c d")
	for _, step := range []struct {
		stages        string
		expectedRoute []uint32
		expectedOrder []int
	}{
		{"a e pair/b pair/c d", []uint32{0, 4, 1, 2, 3}, []int{0, 4, 1, 2, 3}},
		{"d a e", []uint32{3, 0, 4}, []int{3, 0, 4, 1, 2}},
		{"new/f new/g e", []uint32{5, 6, 4}, []int{3, 0, 5, 6, 4, 1, 2}},
		{"a pair/b pair/c d", []uint32{0, 1, 2, 3}, []int{0, 5, 6, 4, 1, 2, 3}},
	} {
		var err error
		chain, err = applyStages(chain, step.stages)
		require.NoError(t, err, step.stages)
		require.Equal(t, step.expectedRoute, route.NewTable(chain).GetRoute("all"), step.stages)
		require.Equal(t, step.expectedOrder, route.NewOrder(chain).ListAll(), step.stages)
		require.Equal(t, []uint32{0, 1, 2, 3}, route.ListOriginalStages(chain))

		repeated, err := applyStages(chain, step.stages)
		require.NoError(t, err)
		require.True(t, proto.Equal(chain, repeated), "applying %q twice changes the chain", step.stages)
	}
}

func TestUnchangedStagesNeedNoFeatureLevel(t *testing.T) {
	chain, err := applyStages(newFileChain("a pair/b pair/c"), "a pair/b pair/c")
	require.NoError(t, err)
	require.Equal(t, feature.Base, feature.ComputeLevel(nil, chain))
}

func TestStagesOfAStoredGroupChangeOneByOne(t *testing.T) {
	chain, err := applyStages(newFileChain("a pair/b pair/c"), "c a d")
	require.NoError(t, err)
	require.Equal(t, []uint32{2, 0, 3}, route.NewTable(chain).GetRoute("all"))
}

func TestStageIDsAreLimited(t *testing.T) {
	chain := newFileChain("stage0")
	for id := 1; id < pb.MaxStageIDCount; id++ {
		var err error
		chain, err = applyStages(chain, fmt.Sprint("stage", id))
		require.NoError(t, err)
	}
	_, err := applyStages(chain, "another")
	require.ErrorContains(t, err, "limit is 32")
	_, err = applyStages(chain, "stage3")
	require.NoError(t, err)
}

func TestStageChangesAreDescribed(t *testing.T) {
	before := newFileChain("a b")
	after, err := applyStages(before, "c a")
	require.NoError(t, err)
	require.Equal(t, []string{
		`- stage "b"`, `+ stage "c": effect none, max_batch 1, timeout 1s, max_attempts 1, canary none`, `~ chain: stages ["a", "b"] -> ["c", "a"]`,
	}, ListChainChanges(before, after))
}

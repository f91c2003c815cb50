package route

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

func newChain() *pb.Chain {
	return &pb.Chain{Version: 7, Policy: "fifo", Streams: []*pb.Stream{{Name: "team"}}, Tokens: []*pb.Token{{Name: "admin"}}, Stages: []*pb.Stage{
		{Name: "decode", Group: "parse", Effect: pb.EffectMode_EFFECT_MODE_NONE, MaxBatch: 64, TimeoutUs: 10, MaxAttempts: 2},
		{Name: "scan", Group: "parse", Effect: pb.EffectMode_EFFECT_MODE_TRANSACTIONAL, MaxBatch: 16, TimeoutUs: 20, MaxAttempts: 5},
		{Name: "classify", Effect: pb.EffectMode_EFFECT_MODE_NONE, MaxBatch: 8, TimeoutUs: 30, MaxAttempts: 3},
		{Name: "index", Group: "store", Effect: pb.EffectMode_EFFECT_MODE_IDEMPOTENT, MaxBatch: 4, TimeoutUs: 1, MaxAttempts: 3},
		{Name: "notify", Group: "store", Effect: pb.EffectMode_EFFECT_MODE_TRANSACTIONAL, MaxBatch: 9, TimeoutUs: 2, MaxAttempts: 1},
	}}
}

func TestFuseChainReplacesEachGroupWithOneStage(t *testing.T) {
	chain, expected := newChain(), newChain()
	expected.Stages = []*pb.Stage{
		{Name: "parse", Effect: pb.EffectMode_EFFECT_MODE_TRANSACTIONAL, MaxBatch: 16, TimeoutUs: 30, MaxAttempts: 2},
		chain.Stages[2],
		{Name: "store", Effect: pb.EffectMode_EFFECT_MODE_IDEMPOTENT, MaxBatch: 4, TimeoutUs: 3, MaxAttempts: 1},
	}
	if fused := FuseChain(chain); !proto.Equal(fused, expected) || FuseChain(fused) != fused {
		t.Errorf("FuseChain returned %v, expected %v", fused, expected)
	}
	if !proto.Equal(chain, newChain()) {
		t.Errorf("FuseChain modified its argument: %v", chain)
	}
	if indexes := IndexUnits(ListUnits(chain)); !slices.Equal(indexes, []int{0, 0, 1, 2, 2}) {
		t.Errorf("IndexUnits returned %v", indexes)
	}
}

func TestFindWorkerUnitRequiresExactlyTheMembers(t *testing.T) {
	for _, test := range []struct {
		name, members, expectedError string
		expectedIndex                int
	}{
		{name: "classify", expectedIndex: 1},
		{name: "store", members: "index notify", expectedIndex: 2},
		{name: "store", members: "notify index", expectedError: `expected ["index" "notify"]`},
		{name: "parse", expectedError: `expected ["decode" "scan"]`},
		{name: "classify", members: "classify index", expectedError: `expected ["classify"]`},
		{name: "scan", expectedError: `is in group "parse"`},
		{name: "other", expectedError: `not in the chain ["parse" "classify" "store"]`},
	} {
		index, err := FindWorkerUnit(newChain(), test.name, strings.Fields(test.members))
		if index != test.expectedIndex || (err == nil) != (test.expectedError == "") || (err != nil && !strings.Contains(err.Error(), test.expectedError)) {
			t.Errorf("%+v: got index %d and error %v", test, index, err)
		}
	}
}

func TestSkipToTheOwnGroupIsAnError(t *testing.T) {
	for _, name := range []string{"parse", "decode"} {
		if count, err := NewTable(newChain()).CountSkippedStages(0, []uint32{1, 2, 3, 4}, name); err == nil {
			t.Errorf("skip_to %q skips %d stages, expected an error", name, count)
		}
	}
}

package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestOnlyAnEffectOnTheRestOfItsRoutePutsARequestInDoubt(t *testing.T) {
	chain := &pb.Chain{Stages: []*pb.Stage{
		{Name: "decode", Effect: pb.EffectMode_EFFECT_MODE_NONE},
		{Name: "notify", Effect: pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE},
		{Name: "render", Effect: pb.EffectMode_EFFECT_MODE_NONE},
		{Name: "index", Effect: pb.EffectMode_EFFECT_MODE_TRANSACTIONAL},
		{Name: "format", Effect: pb.EffectMode_EFFECT_MODE_NONE},
		{Name: "archive", Effect: pb.EffectMode_EFFECT_MODE_IDEMPOTENT, Added: true},
	}}
	for name, test := range map[string]struct {
		route          []uint32
		checkpointStep uint32
		expectedCount  int
	}{
		"no logged route":                 {nil, 0, 1},
		"no logged route, an added stage": {nil, 4, 0},
		"a route without effects":         {[]uint32{0, 2}, 0, 0},
		"a transactional stage":           {[]uint32{0, 3}, 0, 1},
		"a checkpoint before notify":      {[]uint32{0, 1, 2}, 1, 1},
		"a checkpoint after notify":       {[]uint32{1, 2}, 1, 0},
		"a checkpoint between effects":    {[]uint32{1, 2, 3}, 1, 1},
	} {
		accept, err := (&wire.Accept{Id: &pb.RequestID{Term: 1}, Request: &pb.Request{Key: "key"}, Route: test.route}).MarshalVT()
		require.NoError(t, err)
		request := &wire.UnfinishedRequest{Accept: accept}
		if test.checkpointStep > 0 {
			request.Checkpoint, err = (&wire.Checkpoint{Step: test.checkpointStep}).MarshalVT()
			require.NoError(t, err)
		}
		inDoubt, err := listRequestsInDoubt(&wire.LedgerState{Chain: chain, Unfinished: []*wire.UnfinishedRequest{request}})
		require.NoError(t, err)
		require.Len(t, inDoubt, test.expectedCount, name)
	}
}

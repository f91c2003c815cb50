package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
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
		inDoubt, _, err := listRequestsInDoubt(&wire.LedgerState{Chain: chain, Unfinished: []*wire.UnfinishedRequest{request}})
		require.NoError(t, err)
		require.Len(t, inDoubt, test.expectedCount, name)
	}
}

// Cell 0 was copied before the addition of cell 1.
func TestEveryRestoredCellHasTheFenceOfAnAddedCell(t *testing.T) {
	file, err := config.Parse([]byte("stages: [{name: scan, effect: none}]\nstreams: [{name: team, deadline: 1s}]"))
	require.NoError(t, err)
	settings, earlier := file.Chain(), file.Chain()
	_, token := config.GenerateToken("admin", nil, true)
	settings.Tokens = []*pb.Token{token}
	later := proto.CloneOf(earlier)
	later.Version++
	later.AddedCells = []*pb.AddedCell{{Addresses: []string{"old.example:7400"}, Active: true}}
	chains := []*pb.Chain{earlier, later}
	shared := mergeChains(chains, []config.Cell{{Members: []config.Member{{Name: "log-1-1", Address: "new.example:7400"}}}})
	for cell, stored := range chains {
		restored, err := applySettings(stored, shared, settings, Parameters{Time: time.Unix(1, 0)})
		require.NoError(t, err)
		require.Equal(t, 1, restored.CountActiveAddedCells(), "cell %d lacks a fence", cell)
		require.Equal(t, []string{"new.example:7400"}, restored.AddedCells[0].Addresses)
	}
}

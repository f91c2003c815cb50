package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestHostTakesNewStagesFromAnyCellButNoSecondMeaningOfAnID(t *testing.T) {
	const otherLeaderLink LinkID = 3
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	announceStage := func(name string, versionIncrement uint64) []LinkID {
		chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
		chain.Version, chain.Stages = chain.Version+versionIncrement, append(chain.Stages, &pb.Stage{Name: name, Added: true})
		encoded, err := proto.Marshal(chain)
		require.NoError(t, err)
		d.HandleMessage(d.now, otherLeaderLink, &wire.DispatchMessage{Term: 1, Probe: &wire.Probe{Cell: 1, Chain: encoded}})
		return d.TakeOutput(d.now).FaultyLinks
	}
	require.Empty(t, announceStage("b", 0))
	require.Equal(t, []LinkID{otherLeaderLink}, announceStage("c", 1))
	require.Equal(t, "b", d.table.GetStage(1).GetName())
}

func TestHostFollowsAChainWhoseVersionHasFallen(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	for index, version := range []uint64{9, 2} {
		chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
		chain.Version, chain.Streams[0].FailLate = version, index == 0
		encoded, err := proto.Marshal(chain)
		require.NoError(t, err)
		d.HandleMessage(d.now, LinkID(10+index), &wire.DispatchMessage{Term: uint64(100 + index), Probe: &wire.Probe{Chain: encoded}})
		require.Equal(t, index == 0, d.table.HasFailLate)
	}
}

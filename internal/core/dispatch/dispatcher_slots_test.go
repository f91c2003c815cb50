package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestSlotThatAwaitsAnIntentIsNotRedirected(t *testing.T) {
	for effect, isRedirected := range map[pb.EffectMode]bool{pb.EffectMode_EFFECT_MODE_NONE: true, pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE: false} {
		const siblingLink LinkID = 9
		d := startDispatcher(t, effect, nil)
		d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Probe: &wire.Probe{Roster: newTestRoster("x", "y")}})
		d.AddPeerLink(siblingLink, "y")
		d.runFor(time.Millisecond)
		load := &wire.HostLoad{Address: "y", Shards: []*wire.ShardLoad{{NeededWorkers: 100}}}
		d.HandleMessage(d.now, siblingLink, &wire.DispatchMessage{Answer: load})
		d.HandleMessage(d.now, siblingLink, &wire.DispatchMessage{Ping: load})
		d.runFor(time.Millisecond)
		require.Equal(t, isRedirected, d.redirect != nil, effect)
	}
}

func TestSlotOutsideTheHelloMakesALinkFaulty(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Join: &wire.Join{Epoch: 2, Slot: 1}})
	require.Equal(t, []LinkID{testWorkerLink}, d.TakeOutput(d.now).FaultyLinks)
}

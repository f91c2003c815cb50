package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/sim"
)

func TestFollowersOnSharedHostsDispatchLess(t *testing.T) {
	for expectedCount, platform := range map[int]sim.Platform{0: sim.NewLocalPlatform(), 2: sim.NewSharedPlatform()} {
		options := NewOptions()
		options.Platform = platform
		options.Platform.Costs.Dispatcher = sim.Cost{ItemMicros: 1, LoopShare: 1}
		halfBusy := sim.NodeUsage{Dispatcher: sim.Activity{Items: 500_000}}
		p := &probe{options: &options, topology: topology{partitions: 1, cells: 1, gateways: 2}, usage: &sim.Usage{Nodes: []sim.NodeUsage{halfBusy}}}
		p.addNodes(6)
		require.Equal(t, expectedCount, p.dispatchers)
	}
}

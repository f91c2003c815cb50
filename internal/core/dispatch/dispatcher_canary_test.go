package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestCanaryWorkersAreDividedAmongShardsByTraffic(t *testing.T) {
	for name, test := range map[string]struct {
		workerCount, expectedCount int
		// siblingNeed is relative to this shard's need.
		siblingNeed, siblingWorkers float64
	}{
		"an equal sibling gets the second":     {2, 1, 1, 0},
		"an equal sibling leaves the only one": {1, 1, 1, 0},
		"a busier sibling gets the only one":   {1, 0, 3, 0},
		"a sibling with its part gets no more": {2, 2, 1, 1},
		"a standby gets none":                  {4, 4, 0, 0},
	} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
		chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
		chain.Version, chain.Stages[0].Canary = 2, &pb.Canary{Version: "new", Share: 0.1}
		encoded, err := proto.Marshal(chain)
		require.NoError(t, err)
		d.updateChain(d.now, encoded)
		for index := range test.workerCount {
			link := LinkID(100 + index)
			d.HandleWorkerMessage(d.now, link, &wire.FromWorker{Hello: &wire.WorkerHello{Stage: "a", Version: "new", Incarnation: uint64(link)}})
			d.HandleWorkerMessage(d.now, link, &wire.FromWorker{Join: &wire.Join{Epoch: 1}})
		}
		stage := d.stages[0]
		other := sibling{address: "y", needed: test.siblingNeed * stage.estimateNeed(d.now), canaryWorkers: test.siblingWorkers}
		d.redirectCanaryWorker(d.now, stage, []sibling{other})
		require.Len(t, stage.listCanaryWorkers(), test.expectedCount, name)
	}
}

package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestWorkerMayForwardOnlyToAnotherStageThatNeedsNoCheckpoint(t *testing.T) {
	const first, second, idempotent, atMostOnce = 0, 1, 2, 3
	chain := newTestChain(
		pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_IDEMPOTENT, pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE)
	encoded, err := proto.Marshal(chain)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		source, target uint32
		expectedCount  int
	}{
		"a higher ID":                 {first, second, 1},
		"a lower ID, after a reorder": {second, first, 1},
		"its own stage":               {second, second, 0},
		"an idempotent stage":         {second, idempotent, 0},
		"an at_most_once stage":       {second, atMostOnce, 0},
		"from an at_most_once stage":  {atMostOnce, second, 0},
	} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
		d.updateChain(d.now, d.getCell(0), encoded)
		target := d.openStage(d.now, d.findPool(test.target))
		previousCount := target.items.Len()
		hello := &wire.WorkerHello{Stages: listHosted(chain.Stages[test.source].Name, ""), Incarnation: 1}
		d.HandleWorkerMessage(d.now, testWorkerLink+1, &wire.FromWorker{Hello: hello})
		d.HandleWorkerMessage(d.now, testWorkerLink+1, &wire.FromWorker{Transfer: &wire.Transfer{
			Stage: test.target, Items: []*wire.Item{{Term: 1, Sequence: 2, Step: 1, Route: []uint32{test.target}}},
		}})
		require.Equal(t, test.expectedCount, target.items.Len()-previousCount, name)
	}
}

// One item with a long list of timings stands for the thousands of a large batch.
func TestItemsWithoutOutputsCountTowardTheLimitOfForwardedBytes(t *testing.T) {
	for timingCount, expectedCount := range map[int]int{5: 1, wire.MaxForwardedBytes: 0} {
		d := startIdleDispatcher(t, newSpanChain(), newHello("a", ""))
		roster := newTestRoster("x", "y")
		roster.Version, roster.Shards[1].Stage = 2, 1
		d.receiveProbe(&wire.Probe{Roster: roster})
		require.Len(t, d.sendItem(t, &wire.Item{Route: []uint32{0, 1}, Timings: make([]uint32, timingCount)}).Forwardings, expectedCount)
	}
}

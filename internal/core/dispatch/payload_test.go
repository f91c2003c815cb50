package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

func newItemWithPayload(step uint32, stageIDs ...uint32) *wire.Item {
	return &wire.Item{Term: 1, Sequence: 1, Step: step, Route: stageIDs, Accept: wire.EncodeAccept(&wire.Accept{Request: &pb.Request{Key: "k", Payload: []byte("p")}})}
}

func TestPayloadIsRemovedOnceNoStageAheadReadsIt(t *testing.T) {
	const none = pb.EffectMode_EFFECT_MODE_NONE
	chain := newTestChain(none, none, none)
	chain.Stages[0].IgnoresPayload, chain.Stages[2].IgnoresPayload = true, true
	for name, test := range map[string]struct {
		work     *wire.Item
		expected string
	}{
		"before a stage that reads it":  {newItemWithPayload(1, 0, 1, 2), "p"},
		"at that stage":                 {newItemWithPayload(1, 1, 2), "p"},
		"after that stage":              {newItemWithPayload(2, 2), ""},
		"at the first stage of a route": {newItemWithPayload(0, 2), "p"},
	} {
		t.Run(name, func(t *testing.T) {
			removeUnreadPayload(route.NewTable(chain), test.work)
			accept, err := new(wire.AcceptDecoder).Decode(test.work.Accept)
			require.NoError(t, err)
			require.Equal(t, []string{"k", test.expected}, []string{accept.Request.Key, string(accept.Request.Payload)})
		})
	}
}

func TestQueuedItemWithoutItsPayloadIsDroppedWhenTheStageReadsItAgain(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Stages[0].IgnoresPayload = true
	d := startIdleDispatcher(t, chain)
	d.receive(d.now, 0, []*wire.Item{newItemWithPayload(1, 0)})
	require.Len(t, d.takeInventory(d.cells[0], 1).Sequences, 1)

	chain.Version, chain.Stages[0].IgnoresPayload = chain.Version+1, false
	encoded, err := proto.Marshal(chain)
	require.NoError(t, err)
	d.receiveProbe(&wire.Probe{Chain: encoded})
	d.runWithProbes(idleProbeInterval)
	require.Empty(t, d.takeInventory(d.cells[0], 2).Sequences)
}

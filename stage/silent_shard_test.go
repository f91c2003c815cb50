package stage_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/stage"
)

// The outputs exceed the buffers of a socket. A slot that waited for it would continue only once the link has timed out, which drops them.
func TestShardThatDoesNotReadBlocksNoSlot(t *testing.T) {
	const batchCount = 64
	for name, silentShard := range map[string]int{"its own": 0, "that of the next stage": 1} {
		t.Run(name, func(t *testing.T) {
			output, lastStarted := make([]byte, pb.MaxPayloadBytes), make(chan struct{})
			f := startSerialReplica(t, stage.PerItem(1, func(_ context.Context, item stage.Item) stage.Result {
				if output[0] = item.Payload[0]; output[0] == batchCount {
					close(lastStarted)
				}
				return stage.Result{Output: output}
			}))
			for id := uint64(1); id <= batchCount; id++ {
				message := newBatch(1, id, string(rune(id)))
				if silentShard == 1 {
					transfer := &wire.Transfer{Stage: 5, Items: []*wire.Item{{Sequence: id, Step: 1, Route: []uint32{4, 5}}}}
					message.Batch.IsTransactional, message.Batch.Forwardings = []bool{false}, []*wire.Forwarding{{
						Address: f.cell.GetAddress(1), Transfer: transfer, Indexes: []uint32{0}, QueueUs: []uint32{0},
					}}
				}
				f.send(0, message)
			}
			select {
			case <-lastStarted:
			case <-time.After(testTimeout):
				t.Fatal("the last batch has not started")
			}
			for id := 1; id <= batchCount; id++ {
				message := f.receive(silentShard)
				if silentShard == 0 {
					require.EqualValues(t, id, message.Result.Outputs[0][0])
				} else {
					require.EqualValues(t, id, message.Transfer.Items[0].Input[0])
				}
			}
		})
	}
}

package stage_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testxfail"
	"example.com/vireo/stage"
)

// startsAllBatches reports whether one slot starts, within timeout, batches whose outputs exceed the buffers of the socket to the next stage's shard.
func startsAllBatches(t *testing.T, isShardReading bool, timeout time.Duration) bool {
	const batchCount = 64
	output, lastStarted := make([]byte, pb.MaxPayloadBytes), make(chan struct{})
	f := startSerialReplica(t, stage.PerItem(1, func(_ context.Context, item stage.Item) stage.Result {
		if item.Payload[0] == batchCount {
			close(lastStarted)
		}
		return stage.Result{Output: output}
	}))
	go func() {
		for isShardReading && f.links[1].Receive(new(wire.FromWorker)) == nil {
			continue
		}
	}()
	for id := uint64(1); id <= batchCount; id++ {
		message := newBatch(1, id, string(rune(id)))
		transfer := &wire.Transfer{Stage: 5, Items: []*wire.Item{{Sequence: id, Step: 1, Route: []uint32{4, 5}}}}
		message.Batch.IsTransactional, message.Batch.Forwardings = []bool{false}, []*wire.Forwarding{{
			Address: f.cell.GetAddress(1), Transfer: transfer, Indexes: []uint32{0}, QueueUs: []uint32{0},
		}}
		f.send(0, message)
	}
	select {
	case <-lastStarted:
		return true
	case <-time.After(timeout):
		return false
	}
}

func TestNextShardThatDoesNotReadBlocksNoSlot(t *testing.T) {
	require.True(t, startsAllBatches(t, true, testTimeout))
	hasStartedAll := startsAllBatches(t, false, time.Second) // the link times out after over 3 s
	testxfail.ExpectFailure(t, "NAE4", func(t assert.TestingT) { assert.True(t, hasStartedAll) })
}

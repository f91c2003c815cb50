package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

type columnMessage interface {
	proto.Message
	MarshalVT() ([]byte, error)
	UnmarshalVTUnsafe(encoded []byte) error
	ReserveColumns(encoded []byte)
}

func TestAllocationsOfADecoderDoNotGrowWithTheItemCount(t *testing.T) {
	for name, build := range map[string]func(itemCount int) columnMessage{
		"a batch": func(itemCount int) columnMessage {
			batch := NewBatch(1, 2, 3, itemCount)
			for index := range itemCount {
				batch.AddItem([]byte{byte(index)}, []byte("input"), 0, 1)
			}
			return &ToWorker{Batch: batch}
		},
		"a result": func(itemCount int) columnMessage {
			result := NewBatchResult(itemCount)
			result.Outputs[0], result.Effects[0] = []byte("output"), []byte("effect")
			return &FromWorker{ClockUs: 1, Result: result}
		},
		"a message without columns": func(int) columnMessage { return &FromWorker{RevokedBatch: 1} },
	} {
		countAllocations := func(itemCount int) float64 {
			sent := build(itemCount)
			encoded, received := encodeMessage(sent), proto.CloneOf(sent)
			count := testing.AllocsPerRun(10, func() {
				proto.Reset(received)
				received.ReserveColumns(encoded)
				_ = received.UnmarshalVTUnsafe(encoded)
			})
			require.True(t, proto.Equal(sent, received), name)
			return count
		}
		require.InDelta(t, countAllocations(1), countAllocations(64), 0, name)
	}
}

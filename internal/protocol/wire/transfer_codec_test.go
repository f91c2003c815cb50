package wire

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testfuzz"
)

// fillRandomly sets about half of the fields of message, so a field that the codec lacks fails the round trip.
func fillRandomly(random *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case random.IntN(2) == 0:
		case field.IsList():
			list := message.Mutable(field).List()
			for range random.IntN(2 * slabItemCount) {
				list.Append(drawValue(random, field, list.NewElement()))
			}
		default:
			message.Set(field, drawValue(random, field, message.NewField(field)))
		}
	}
}

func drawValue(random *rand.Rand, field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	number := random.Uint64() >> (8 * random.IntN(8))
	text := slices.Repeat([]byte{'a' + byte(number%26)}, random.IntN(200))
	if field.Kind() == protoreflect.MessageKind {
		fillRandomly(random, zero.Message())
		return zero
	}
	for _, value := range []any{true, protoreflect.EnumNumber(number), int32(number), int64(number), uint32(number), number, text, string(text)} {
		if reflect.TypeOf(value) == reflect.TypeOf(zero.Interface()) {
			return protoreflect.ValueOf(value)
		}
	}
	panic("the test draws no value of " + field.FullName())
}

func encodeTransfer(transfer *Transfer) []byte {
	encoded := make([]byte, transfer.SizeVT())
	_, _ = transfer.MarshalToSizedBufferVT(encoded) // it has no failure mode
	return encoded
}

// newReferenceTransfer returns items on their way to the last of six stages.
func newReferenceTransfer(itemCount int) *Transfer {
	transfer, random := &Transfer{Stage: 5, Sequence: 1000}, rand.New(rand.NewPCG(1, 1))
	for index := range itemCount {
		transfer.Items = append(transfer.Items, &Item{
			Term: 2, Sequence: uint64(1e6 + 7*index), Step: 5, Route: []uint32{5}, Capability: random.Uint64(), Stream: random.Uint32N(40),
			Accept: make([]byte, 320), Input: make([]byte, 256), Type: "pdf", SizeBytes: random.Int64N(1 << 18), DueClockUs: 1e9 + random.Int64N(2e6),
			TotalTimeUs: random.Int64N(2e6), EarlierWaitUs: random.Int64N(5e4), PlannedSlackUs: random.Int64N(1e6), ResultSlackUs: random.Int64N(1e6),
			Timings: slices.Repeat([]uint32{40_000, 3000, 20_000, 16, 1}, 5), Effects: []*StageEffect{{Stage: 1, Data: make([]byte, 32)}, {Stage: 4, Data: make([]byte, 56)}},
		})
	}
	return transfer
}

func TestTransferKeepsEveryFieldOfItsItems(t *testing.T) {
	for seed := range uint64(200) {
		transfer := &Transfer{}
		fillRandomly(rand.New(rand.NewPCG(seed, 0)), transfer.ProtoReflect())
		sent, received := &DispatchMessage{Term: seed, Transfer: transfer, CommittedSequence: 1}, &DispatchMessage{}
		require.NoError(t, received.UnmarshalVTUnsafe(encodeMessage(sent)))
		require.True(t, proto.Equal(sent, received), "seed %d", seed)
	}
}

func TestTruncatedTransferIsRejected(t *testing.T) {
	encoded := encodeTransfer(newReferenceTransfer(2))
	for length := range encoded {
		require.ErrorIs(t, new(Transfer).UnmarshalVTUnsafe(encoded[:length]), errMalformedTransfer, "length %d", length)
	}
	require.ErrorIs(t, new(Transfer).UnmarshalVTUnsafe(append(encoded, 0)), errMalformedTransfer)
}

func TestAppendingToADecodedItemLeavesTheOthersUnchanged(t *testing.T) {
	sent, received := newReferenceTransfer(3), &Transfer{}
	require.NoError(t, received.UnmarshalVTUnsafe(encodeTransfer(sent)))
	item := received.Items[1]
	for range 3 {
		item.Timings, item.Route = AppendTiming(item.Timings, &pb.StageTiming{Attempts: 9}), append(item.Route, 9)
		item.Effects, item.Input, item.Accept = append(item.Effects, &StageEffect{}), append(item.Input, 9), append(item.Accept, 9)
	}
	sent.Items[1] = item
	require.True(t, proto.Equal(sent, received))
}

func TestDecodingAllocatesForEachSlabAndNotForEachItem(t *testing.T) {
	encoded, transfer := encodeTransfer(newReferenceTransfer(slabItemCount)), &Transfer{}
	require.LessOrEqual(t, testing.AllocsPerRun(10, func() { _ = transfer.UnmarshalVTUnsafe(encoded) }), 5.0)
}

func FuzzTransferDecoder(f *testing.F) {
	testfuzz.AddMutations(f, encodeTransfer(newReferenceTransfer(2)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		first, second := &Transfer{}, &Transfer{}
		if first.UnmarshalVTUnsafe(encoded) == nil {
			require.NoError(t, second.UnmarshalVTUnsafe(encodeTransfer(first)))
			require.Len(t, second.Items, len(first.Items))
		}
	})
}

func BenchmarkTransferCodec(b *testing.B) {
	const itemCount = 16
	message := &DispatchMessage{Transfer: newReferenceTransfer(itemCount)}
	encoded := encodeMessage(message)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			_, _ = message.MarshalToSizedBufferVT(encoded[:message.SizeVT()])
		}
		b.ReportMetric(float64(len(encoded))/itemCount, "bytes/item")
	})
	b.Run("decode", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_ = new(DispatchMessage).UnmarshalVTUnsafe(encoded)
		}
	})
}

package grpccodec

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	pb "example.com/vireo/api/vireov1"
)

func TestMessagesOfAnySizeSurviveReusedBuffers(t *testing.T) {
	for index, sizeBytes := range []int{0, 1, 1021, 1022, 2045, 2046, 1500, 40 << 10, 33 << 10, 1 << 20} {
		sent := &pb.Request{Payload: bytes.Repeat([]byte{byte(index + 1)}, sizeBytes)}
		encoded, err := Codec{}.Marshal(sent)
		require.NoError(t, err)
		data, received := encoded[0].ReadOnlyData(), &pb.Request{}
		require.LessOrEqual(t, cap(data), 2*len(data))
		require.NoError(t, Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data[:len(data)/2]), mem.SliceBuffer(data[len(data)/2:])}, received))
		clear(data)
		encoded.Free()
		require.True(t, bytes.Equal(sent.Payload, received.Payload), "a payload of %d bytes has changed", sizeBytes)
	}
}

package protofield

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "example.com/vireo/api/vireov1"
)

func TestReusedSlabDecodesLikeTheGeneratedCode(t *testing.T) {
	var slab Slab[pb.Call, *pb.Call]
	rapid.Check(t, func(t *rapid.T) {
		var data []byte
		for range rapid.IntRange(0, 6).Draw(t, "part count") { // concatenation interleaves the fields
			part := &pb.CallBatch{Ping: rapid.Uint64Max(2).Draw(t, "ping"), AbandonedTags: rapid.SliceOfN(rapid.Uint64(), 0, 2).Draw(t, "tags")}
			for _, tag := range rapid.SliceOfN(rapid.Uint64Max(3), 0, 3).Draw(t, "calls") {
				part.Calls = append(part.Calls, &pb.Call{Tag: tag, Resend: tag == 1})
			}
			encoded, err := part.MarshalVT()
			require.NoError(t, err)
			data = append(data, encoded...)
		}
		data = data[:max(len(data)-rapid.IntRange(0, 1).Draw(t, "truncated bytes"), 0)]
		expected, actual := &pb.CallBatch{}, &pb.CallBatch{}
		expectedError := expected.UnmarshalVTUnsafe(data)
		calls, err := slab.Decode(data, 1, actual, nil)
		require.Equal(t, expectedError != nil, err != nil)
		actual.Calls = calls
		require.True(t, err != nil || proto.Equal(expected, actual), "got %v, expected %v", actual, expected)
	})
}

package ledger

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestContentHashCoversOptionsInAnyOrder(t *testing.T) {
	hash := func(texts ...string) string {
		request := &pb.Request{Payload: []byte("ab"), SizeBytes: 1, Type: "c"}
		for index := 0; index < len(texts); index += 2 {
			request.Options = append(request.Options, &pb.Option{Name: texts[index], Value: texts[index+1]})
		}
		sum := HashContent(request)
		return hex.EncodeToString(sum[:])
	}
	// Both values are stored. The first is what release 6f4d295 computes.
	require.Equal(t, "2101a737b1ff032130e9b2c4495a003b", hash())
	require.Equal(t, "661e68e7fdb61c0a345b5e7a810a5ba1", hash("a", "1", "b", "2"))
	require.Equal(t, hash("a", "1", "b", "2"), hash("b", "2", "a", "1"))
	seen := map[string]bool{}
	for _, texts := range [][]string{nil, {"a", ""}, {"a", "1"}, {"a1", ""}, {"a", "1", "b", "2"}, {"a", "2", "b", "1"}, {"a", "1b2"}} {
		require.False(t, seen[hash(texts...)], "%q", texts)
		seen[hash(texts...)] = true
	}
}

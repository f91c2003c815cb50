package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestPageOfFailuresEndsAtItsSizeLimit(t *testing.T) {
	f := newMemoryFixture(t)
	for _, key := range []string{"a", "b", "c"} {
		entry := f.buildFailure(key)
		entry.Completions[0].Outcome.Error.Message = strings.Repeat("x", 600<<10)
		f.commit(entry)
	}
	var position []byte
	for _, expectedCount := range []int{2, 1} {
		failures, next, err := f.ListFailures(&pb.FailureFilter{Stream: "short"}, 0, position, 1000)
		require.NoError(t, err)
		require.Equal(t, expectedCount, len(failures))
		position = next
	}
	require.Nil(t, position)
}

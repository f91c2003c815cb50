package ledger

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

// Allocated bytes measure Pebble's work on range deletions, without the noise of a time.
func TestDeletionFromManyFeedsTakesLinearWork(t *testing.T) {
	const feedCount, maxBytesPerFeed = 2000, 16 << 10
	state := &wire.LedgerState{}
	for index := range feedCount {
		state.OutcomeFeeds = append(state.OutcomeFeeds, &wire.OutcomeFeed{Stream: strconv.Itoa(index), Start: 1, End: 1})
	}
	f := newMemoryFixture(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, f.read(func(e *engine) error { return e.deleteRemovedRecords(state) }))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(feedCount*maxBytesPerFeed))
}

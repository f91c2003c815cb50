package ledger

import (
	"math"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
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

// finishWithRetentions logs one entry of the stream "short", and so one block. Each key is its offset in that block.
func (f *fixture) finishWithRetentions(retentions ...time.Duration) {
	entry := &wire.LogEntry{}
	for index, retention := range retentions {
		f.sequence++
		id := &pb.RequestID{Term: 1, Sequence: f.sequence}
		request := &pb.Request{Stream: "short", Key: strconv.Itoa(index)}
		entry.Accepts = append(entry.Accepts, &wire.Accept{Id: id, Request: request, MinRetentionUs: retention.Microseconds()})
		entry.Completions = append(entry.Completions, &wire.Completion{Id: id, Outcome: &wire.PackedOutcome{}})
	}
	f.commit(entry)
}

func TestOutcomesThatShareABlockWithExpiredOnesAreKept(t *testing.T) {
	f := newMemoryFixture(t)
	f.setRetention(time.Second, earlyExpiryFormat)
	f.finishWithRetentions(time.Hour, 0, time.Hour, 10*time.Minute, time.Hour, 0)
	for _, expected := range [][]string{{"0", "2", "3", "4"}, {"0", "2", "4"}} {
		f.advanceClock(6 * time.Minute)
		page, err := f.ReadFeed("short", 0, math.MaxInt)
		require.NoError(t, err)
		require.Len(t, page, 1, "a page ends at an expired range")
		require.NoError(t, f.Flush())
		require.Equal(t, expected, f.listOutcomeKeys())
		f.restart()
		require.NoError(t, f.Flush())
		require.Equal(t, expected, f.listOutcomeKeys())
	}
}

func TestOutcomesThatAnEarlierReleaseHasDeletedAreReadAsExpired(t *testing.T) {
	f := newMemoryFixture(t)
	f.setRetention(time.Second, earlyExpiryFormat)
	f.finishWithRetentions(time.Hour)
	f.finishWithRetentions(time.Hour, 0)
	f.finishWithRetentions(time.Hour)
	require.NoError(t, f.Flush())
	require.NoError(t, f.read(func(e *engine) error { return e.db.Delete(makeFeedKey("short", 2), pebble.NoSync) }))
	f.advanceClock(time.Minute)

	page, err := f.ReadFeed("short", 0, math.MaxInt)
	require.NoError(t, err)
	require.Len(t, page, 1)
	_, err = f.ReadFeed("short", 1, math.MaxInt)
	require.ErrorIs(t, err, ErrOffsetOutOfRange)
	var deleted *DeletedRangeError
	require.ErrorAs(t, err, &deleted)
	require.Equal(t, DeletedRangeError{StartOffset: 1, EndOffset: 2}, *deleted)
}

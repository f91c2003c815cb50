package ledger

import (
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

// setRetention changes the stream "short", which has an outcome feed.
func (f *fixture) setRetention(retention time.Duration, diskFormat uint32) {
	chain := makeChain(1, retention)
	chain.Version = f.Chain().Version + 1
	f.commit(&wire.LogEntry{Chain: chain, DiskFormat: diskFormat})
}

// finishWithObjects logs one entry without effects, in which each key is also the name of its result object.
func (f *fixture) finishWithObjects(keys ...string) {
	entry := &wire.LogEntry{}
	for _, key := range keys {
		f.sequence++
		id := &pb.RequestID{Term: 1, Sequence: f.sequence}
		entry.Accepts = append(entry.Accepts, &wire.Accept{Id: id, Request: &pb.Request{Stream: "short", Key: key}})
		entry.Completions = append(entry.Completions, &wire.Completion{Id: id, Outcome: &wire.PackedOutcome{ResultObject: &pb.Object{Name: "object-" + key[:4]}}})
	}
	f.commit(entry)
}

func (f *fixture) changeOutcomeSink(kind wire.SinkChange_Kind, name string, offset uint64) {
	f.commit(&wire.LogEntry{SinkChanges: []*wire.SinkChange{{Kind: kind, Stream: "short", Name: name, Offset: offset}}})
}

// listOutcomeKeys also checks that every other offset fails to read.
func (f *fixture) listOutcomeKeys() (keys []string) {
	status := f.GetFeedStatus("short")
	for offset := range status.EndOffset {
		outcomes, err := f.ReadFeed("short", offset, math.MaxInt)
		if status.SkipExpired(offset) != offset {
			require.ErrorIs(f.t, err, ErrOffsetOutOfRange)
			continue
		}
		require.NoError(f.t, err)
		keys = append(keys, outcomes[0].Key)
	}
	require.EqualValues(f.t, len(keys), status.CountFrom(status.StartOffset))
	return keys
}

func TestOutcomesLeaveTheMiddleOfAFeedAfterItsRetentionIsLowered(t *testing.T) {
	f := newMemoryFixture(t)
	f.changeOutcomeSink(wire.SinkChange_KIND_REGISTER, "first", 0)
	for _, step := range []struct {
		retention time.Duration
		keys      []string
	}{{24 * time.Hour, []string{"day"}}, {time.Hour, []string{"hour"}}, {time.Second, []string{"a", "b"}}, {24 * time.Hour, []string{"last"}}} {
		f.setRetention(step.retention, earlyExpiryFormat)
		f.finish("short", "result", step.keys...)
	}
	f.advanceClock(time.Minute)
	require.Equal(t, []string{"day", "hour", "a", "b", "last"}, f.listOutcomeKeys(), "the sink holds them")

	f.changeOutcomeSink(wire.SinkChange_KIND_ACKNOWLEDGE, "first", 3)
	require.NoError(t, f.Flush())
	f.restart()
	require.Equal(t, []string{"day", "hour", "b", "last"}, f.listOutcomeKeys())

	f.changeOutcomeSink(wire.SinkChange_KIND_REGISTER, "second", 0)
	f.changeOutcomeSink(wire.SinkChange_KIND_ACKNOWLEDGE, "first", 5)
	require.Equal(t, []string{"day", "hour", "b", "last"}, f.listOutcomeKeys(), "a new sink holds what was left")

	f.changeOutcomeSink(wire.SinkChange_KIND_REMOVE, "second", 0)
	f.advanceClock(2 * time.Hour)
	require.Equal(t, []string{"day", "last"}, f.listOutcomeKeys())
	require.Len(t, f.GetFeedStatus("short").ExpiredRanges, 1)
	require.Empty(t, f.GetFeedStatus("short").Gaps, "readers skip gaps without an error")

	f.advanceClock(23 * time.Hour)
	require.Empty(t, f.listOutcomeKeys())
	require.Empty(t, f.GetFeedStatus("short").ExpiredRanges)
}

// A member that replays such entries must agree with one whose older build has applied them.
func TestOutcomesOfAnEarlierDiskFormatExpireInOrder(t *testing.T) {
	f := newMemoryFixture(t)
	f.finish("short", "result", "minute")
	f.setRetention(time.Second, 0)
	f.finish("short", "result", "before")
	f.commit(&wire.LogEntry{DiskFormat: earlyExpiryFormat})
	require.NoError(t, f.Flush())
	f.restart()
	f.finish("short", "result", "after")
	f.advanceClock(10 * time.Second)
	require.Equal(t, []string{"minute", "before"}, f.listOutcomeKeys())
}

func TestStateOfEarlyExpiriesIsBounded(t *testing.T) {
	f := newMemoryFixture(t)
	f.changeOutcomeSink(wire.SinkChange_KIND_REGISTER, "stopped", 0)
	f.finish("short", "result", "minute")
	f.setRetention(time.Second, earlyExpiryFormat)
	for _, key := range makeKeys("k", 2000) {
		f.clock += time.Millisecond
		f.finish("short", "result", key)
	}
	early := f.engine.writer.state.outcomeFeeds["short"].early
	require.LessOrEqual(t, len(early.pending), expiriesPerRetention+1)
	require.Len(t, early.held, 1)
}

func TestSnapshotListsNoObjectOfARestoresGap(t *testing.T) {
	f := newFixture(t, t.TempDir(), Options{PersistInterval: time.Hour})
	f.changeOutcomeSink(wire.SinkChange_KIND_REGISTER, "webhook", 0)
	f.finishWithObjects("kept")
	f.finishWithObjects("lost")
	f.advanceClock(48 * time.Hour)
	snapshot := filepath.Join(t.TempDir(), "snapshot")
	_, err := f.Snapshot(snapshot)
	require.NoError(t, err)
	state, err := ReadSnapshotState(snapshot)
	require.NoError(t, err)
	feed := state.OutcomeFeeds[slices.IndexFunc(state.OutcomeFeeds, func(feed *wire.OutcomeFeed) bool { return feed.Stream == "short" })]
	feed.Gaps, feed.End = []*pb.FeedGap{{StartOffset: 1, EndOffset: 1 << 40}}, 1<<40
	objects, err := ListSnapshotObjects(t.Context(), snapshot, state)
	require.NoError(t, err)
	expectEqualMessages(t, "objects", objects, []*pb.Object{{Name: "object-kept"}})
}

func TestEarlyExpiredOutcomesLeaveTheDiskAndTheBackups(t *testing.T) {
	f := newFixture(t, t.TempDir(), Options{PersistInterval: time.Hour})
	// The keys end differently and share no four bytes, or compression could replace a part of one by a reference to another.
	first, expired, acknowledged, held := "firs2FJDPQGMWDJOFUKA", "expiIYMKLWA6MH5MXNNB", "acknSQ2SJ5WLF5PZF7JC", "heldRIWFWFA46WWSARPD"
	f.changeOutcomeSink(wire.SinkChange_KIND_REGISTER, "webhook", 0)
	f.setRetention(time.Hour, earlyExpiryFormat)
	f.finishWithObjects(first)
	f.setRetention(time.Second, earlyExpiryFormat)
	f.finishWithObjects(expired)
	f.finishWithObjects(acknowledged, held) // one block
	require.NoError(t, f.Flush())
	require.True(t, f.isOnDisk(expired) && f.isOnDisk(acknowledged))

	f.changeOutcomeSink(wire.SinkChange_KIND_ACKNOWLEDGE, "webhook", 3)
	f.advanceClock(time.Minute)
	snapshot := filepath.Join(t.TempDir(), "snapshot")
	_, err := f.Snapshot(snapshot)
	require.NoError(t, err)
	expectErased := func(f *fixture) {
		require.NoError(t, f.Flush())
		testwait.Until(t, "the expired outcomes are erased", func() bool { return !f.isOnDisk(expired) && !f.isOnDisk(acknowledged) })
		require.Equal(t, []string{first, held}, f.listOutcomeKeys())
		hashes, err := f.listResultNameHashes()
		require.NoError(t, err)
		require.Equal(t, map[uint64]bool{hashObjectName("object-firs"): true, hashObjectName("object-held"): true}, hashes)
	}
	expectErased(f)

	state, err := ReadSnapshotState(snapshot)
	require.NoError(t, err)
	objects, err := ListSnapshotObjects(t.Context(), snapshot, state)
	require.NoError(t, err)
	expectEqualMessages(t, "objects", objects, []*pb.Object{{Name: "object-firs"}, {Name: "object-held"}})
	restored := newFixture(t, t.TempDir(), Options{PersistInterval: time.Hour})
	require.NoError(t, restored.Restore(snapshot))
	expectErased(restored)
	expectedHash, err := f.HashState()
	require.NoError(t, err)
	hash, err := restored.HashState()
	require.NoError(t, err)
	require.Equal(t, expectedHash, hash)
}

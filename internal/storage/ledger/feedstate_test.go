package ledger

import (
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/wire"
)

func TestSinkAboveTheLimitIsRegisteredOnlyAfterARemoval(t *testing.T) {
	f := newMemoryFixture(t)
	for number := range MaxSinkCount {
		f.changeSink(wire.SinkChange_KIND_REGISTER, strconv.Itoa(number), 0)
	}
	f.changeSink(wire.SinkChange_KIND_REGISTER, "last", 0)
	require.Len(t, f.GetFeedStatus(EffectFeed).Sinks, MaxSinkCount)

	f.changeSink(wire.SinkChange_KIND_REMOVE, "0", 0)
	f.changeSink(wire.SinkChange_KIND_REGISTER, "last", 0)
	require.Equal(t, "last", f.GetFeedStatus(EffectFeed).Sinks[MaxSinkCount-1].Name)
}

func TestOutcomeFeedIsKeptForItsOwnSinksAndThenDeleted(t *testing.T) {
	f := newMemoryFixture(t)
	changeSink := func(kind wire.SinkChange_Kind, offset uint64) {
		f.commit(&wire.LogEntry{SinkChanges: []*wire.SinkChange{{Kind: kind, Stream: "short", Name: "webhook", Offset: offset}}})
	}
	changeSink(wire.SinkChange_KIND_REGISTER, 0)
	f.finish("short", "result", "a", "b")
	f.advanceClock(2 * time.Minute)
	f.finish("long", "result", "c")
	f.restart()
	require.False(t, f.GetFeedStatus("long").Exists)
	require.EqualValues(t, 2, f.GetFeedStatus(EffectFeed).StartOffset, "the sink holds back no other feed")
	outcomes, err := f.ReadFeed("short", 0, 1<<20)
	require.NoError(t, err)
	require.Len(t, outcomes, 2)

	changeSink(wire.SinkChange_KIND_ACKNOWLEDGE, 2)
	_, err = f.ReadFeed("short", 0, 1<<20)
	require.ErrorIs(t, err, ErrOffsetOutOfRange)
	f.advanceClock(time.Hour)
	_, _, err = f.engine.db.Get(makeFeedKey("short", 1))
	require.ErrorIs(t, err, pebble.ErrNotFound)
}

func TestFeedSkipsTheOffsetsThatLostEntriesMayHaveUsed(t *testing.T) {
	f, now := newMemoryFixture(t), time.Unix(1_800_000_000, 0)
	f.finish("long", "result", "before")
	for range 2 {
		f.commit(NewDataLossEntry(now))
	}
	f.finish("long", "result", "after")
	require.NoError(t, f.Flush())
	f.restart()

	const resumedOffset = 1_800_000_000_000_000 + fallbackGapLength
	status := f.GetFeedStatus(EffectFeed)
	require.EqualValues(t, resumedOffset+1, status.EndOffset)
	for offset, expected := range map[uint64]string{0: "before", resumedOffset: "after"} {
		effects, err := f.ReadFeed(EffectFeed, offset, 1<<20)
		require.NoError(t, err)
		require.Len(t, effects, 1)
		require.Equal(t, expected, effects[0].Key)
	}
	for _, offset := range []uint64{1, 2, resumedOffset - fallbackGapLength, resumedOffset - 1} {
		_, err := f.ReadFeed(EffectFeed, offset, 1<<20)
		require.ErrorIs(t, err, ErrOffsetOutOfRange, offset)
		require.EqualValues(t, 1, status.CountFrom(offset), offset)
	}
	require.EqualValues(t, 2, status.CountFrom(0))
}

func (f *fixture) commitChain(featureLevel uint32, hasSecondFeed bool) {
	chain := makeChain(1, time.Minute)
	chain.Version = f.Chain().Version + 1
	chain.FeatureLevel = featureLevel
	chain.Streams[1].OutcomeFeed = hasSecondFeed
	f.commit(&wire.LogEntry{Chain: chain})
}

func TestRestoresOfOneBackupShareNoOffset(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for name, earlierRestores := range map[string][]time.Time{
		"never restored before":           nil,
		"restored an hour before":         {now.Add(-time.Hour)},
		"restored before by a fast clock": {now.Add(time.Hour)},
	} {
		usedEnds := map[string]uint64{EffectFeed: 1000, "short": 1000, "long": 1000}
		for _, restoredAt := range []time.Time{now, now.Add(time.Minute)} {
			f := newMemoryFixture(t)
			f.commitChain(feature.Base, false)
			for _, lostAt := range append(earlierRestores, restoredAt) {
				f.commit(NewDataLossEntry(lostAt))
			}
			require.NoError(t, f.Flush())
			f.restart()
			f.commitChain(feature.Base, true)
			for feed, usedEnd := range usedEnds {
				require.Greater(t, f.GetFeedStatus(feed).EndOffset, usedEnd, "%s: feed %q", name, feed)
				usedEnds[feed] = f.GetFeedStatus(feed).EndOffset + 1000
			}

			f.finish("long", "result", "first")
			_, err := f.ReadFeed("long", 0, 1<<20)
			require.ErrorIs(t, err, ErrOffsetOutOfRange)
			outcomes, err := f.ReadFeed("long", f.GetFeedStatus("long").Gaps[0].EndOffset, 1<<20)
			require.NoError(t, err)
			require.Len(t, outcomes, 1)
		}
	}
}

// A member that replays such entries must agree with one whose older build has applied them.
func TestFeedThatWasCreatedAtFeatureLevel0KeepsItsOffsets(t *testing.T) {
	f := newMemoryFixture(t)
	f.commit(NewDataLossEntry(time.Now()))
	f.commitChain(0, true)
	require.Equal(t, FeedStatus{Exists: true}, f.GetFeedStatus("long"))
}

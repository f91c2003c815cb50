package ledger

import (
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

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

	const resumedOffset = 1_800_000_000_000_000 + minGapLength
	status := f.GetFeedStatus(EffectFeed)
	require.EqualValues(t, resumedOffset+1, status.EndOffset)
	for offset, expected := range map[uint64]string{0: "before", resumedOffset: "after"} {
		effects, err := f.ReadFeed(EffectFeed, offset, 1<<20)
		require.NoError(t, err)
		require.Len(t, effects, 1)
		require.Equal(t, expected, effects[0].Key)
	}
	for _, offset := range []uint64{1, 2, resumedOffset - minGapLength, resumedOffset - 1} {
		_, err := f.ReadFeed(EffectFeed, offset, 1<<20)
		require.ErrorIs(t, err, ErrOffsetOutOfRange, offset)
		require.EqualValues(t, 1, status.CountFrom(offset), offset)
	}
	require.EqualValues(t, 2, status.CountFrom(0))
}

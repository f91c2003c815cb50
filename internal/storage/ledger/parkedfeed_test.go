package ledger

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestParkedRecordIsStoredOnceAndOutlivesItsFeedUntilItsSinkIsRemoved(t *testing.T) {
	f, parkedName := newMemoryFixture(t), pb.FormatParkedFeedName("short", "webhook")
	changeSink := func(kind wire.SinkChange_Kind, parked ...*pb.Effect) {
		f.commit(&wire.LogEntry{SinkChanges: []*wire.SinkChange{{Kind: kind, Stream: "short", Name: "webhook", Offset: 2, Parked: parked}}})
	}
	changeSink(wire.SinkChange_KIND_REGISTER)
	f.finish("short", "result", "a", "b")
	outcomes, err := f.ReadFeed("short", 0, 1<<20)
	require.NoError(t, err)
	for range 2 {
		changeSink(wire.SinkChange_KIND_ACKNOWLEDGE, outcomes[1])
	}
	f.advanceClock(time.Hour)
	f.restart()
	require.EqualValues(t, 2, f.GetFeedStatus("short").StartOffset)
	parked, err := f.ReadFeed(parkedName, 0, 1<<20)
	require.NoError(t, err)
	require.Len(t, parked, 1)
	require.Equal(t, "b", parked[0].Key)

	changeSink(wire.SinkChange_KIND_REMOVE)
	f.advanceClock(time.Hour)
	_, _, err = f.engine.db.Get(makeFeedKey(parkedName, 0))
	require.ErrorIs(t, err, pebble.ErrNotFound)
}

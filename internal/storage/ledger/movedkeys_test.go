package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
)

func TestExpiryOfMovedKeysSurvivesARestartAndAShorterRetention(t *testing.T) {
	f := newMemoryFixture(t)
	f.finish("short", "before", "old")
	logged := &wire.MovedKeys{FinishedCellCount: 3, ExpiryClockUs: 7, ExpiredCellCount: 2}
	f.commit(&wire.LogEntry{Chain: makeChain(2, time.Second), MovedKeys: logged})
	f.restart()
	require.True(t, proto.Equal(logged, f.GetMovedKeys()))
	f.finish("short", "after", "new")
	expiry, isKnown, err := f.FindExpiry(slot.Fence{OriginalCellCount: 1, CellCount: 2})
	require.NoError(t, err)
	require.True(t, isKnown)
	require.Equal(t, f.clock+time.Minute, expiry)
}

func TestMovedKeysAreHeldWhileAResendCanPrecedeARetentionIncrease(t *testing.T) {
	f := newMemoryFixture(t)
	f.finish("short", "result", "k")
	f.commit(&wire.LogEntry{Chain: makeChain(2, time.Hour)})
	f.restart()
	expiry, _, err := f.FindExpiry(slot.Fence{OriginalCellCount: 1, CellCount: 2})
	require.NoError(t, err)
	require.Equal(t, f.clock+time.Hour, expiry)
}

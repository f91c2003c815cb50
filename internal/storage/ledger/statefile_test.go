package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog"
)

func TestEntriesAndStateOfAHigherFeatureLevelAreRefused(t *testing.T) {
	const expected = "this build supports feature level"
	f, chain := newMemoryFixture(t), makeChain(2, time.Minute)
	chain.FeatureLevel = feature.Supported + 1
	require.ErrorContains(t, f.Apply([]raftlog.Entry{encodeEntry(t, 2, &wire.LogEntry{Chain: chain})}), expected)
	require.EqualValues(t, 1, f.Chain().Version)

	content, err := encodeState(&wire.LedgerState{Chain: chain})
	require.NoError(t, err)
	_, err = decodeState(content)
	require.ErrorContains(t, err, expected)
}

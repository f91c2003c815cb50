package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestRetentionDecreaseIsListedOnlyFromTheFormatWithFirstSentTimes(t *testing.T) {
	for diskFormat, expected := range map[uint32][]time.Duration{firstSentFormat - 1: {time.Second}, firstSentFormat: {time.Hour, time.Second}} {
		f := newMemoryFixture(t)
		firstVersion, firstRetentionUS := f.Chain().Version+1, f.Chain().Streams[0].RetentionUs
		for index, retention := range []time.Duration{time.Hour, time.Second, time.Hour, time.Second, time.Hour} {
			f.commit(&wire.LogEntry{Chain: makeChain(firstVersion+uint64(index), retention), DiskFormat: diskFormat})
		}
		var previous []time.Duration
		for _, increase := range f.ListRetentionIncreases() {
			if increase.Stream == f.Chain().Streams[0].Name && increase.PreviousRetentionUs != firstRetentionUS {
				previous = append(previous, wire.FromMicroseconds(increase.PreviousRetentionUs))
			}
		}
		require.Equal(t, expected, previous, "disk format %d", diskFormat)
	}
}

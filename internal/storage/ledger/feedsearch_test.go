package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutcomeOffsetIsFoundByClockAndShowsAPossibleLoss(t *testing.T) {
	f := newMemoryFixture(t)
	f.setRetention(time.Minute, earlyExpiryFormat)
	var clocksUS []int64
	for _, keys := range [][]string{{"a"}, {"b", "c"}, {"d"}} {
		f.advanceClock(10 * time.Second)
		clocksUS = append(clocksUS, f.progress.stored.Load().clockUS)
		f.finish("short", "result", keys...)
	}
	expectOffset := func(expected uint64, clockUS int64, endOffset uint64) {
		t.Helper()
		offset, err := f.FindOutcomeOffset("short", clockUS, endOffset)
		require.NoError(t, err)
		require.Equal(t, expected, offset)
	}
	laterClockUS := clocksUS[2] + time.Second.Microseconds()
	expectOffset(0, clocksUS[0], 4)
	expectOffset(1, clocksUS[1], 4)
	expectOffset(3, clocksUS[2], 4)
	expectOffset(4, laterClockUS, 4)
	expectOffset(2, laterClockUS, 2)

	f.advanceClock(55 * time.Second)
	require.EqualValues(t, 3, f.GetFeedStatus("short").StartOffset)
	expectOffset(3, clocksUS[2], 4)
	expectOffset(2, clocksUS[1], 4)
}

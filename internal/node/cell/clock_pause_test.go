package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/ledger"
)

func TestLagIsAPauseOnlyIfNoOtherTermHasEntriesAfterItsOwn(t *testing.T) {
	const clock = 100 * time.Second
	anchor := clockAnchor{term: 2, clock: clock + 12*time.Second}
	require.Empty(t, computeClockLags(ledger.ClockState{MaxClock: clock, MaxTerm: 3}, clock, 0, anchor).listPauses())

	lags := computeClockLags(ledger.ClockState{MaxClock: clock, MaxTerm: 2}, clock, 0, anchor)
	lags = computeClockLags(ledger.ClockState{MaxClock: 2 * clock, MaxTerm: 3, Lags: lags}, 2*clock-time.Second, 0, clockAnchor{term: 3, clock: 2 * clock})
	pauses := lags.listPauses()
	require.Len(t, pauses, 2)
	require.Equal(t, []int64{100e6 + 1, 13e6}, []int64{pauses[0].EndClockUs, pauses[0].MinLagUs})
	require.Equal(t, []int64{200e6, 1e6}, []int64{pauses[1].EndClockUs, pauses[1].MinLagUs}, "the ledger's clock is not set back")
}

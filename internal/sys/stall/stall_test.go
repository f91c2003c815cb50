package stall

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *Monitor) recordSleeps(duration, lateness time.Duration) {
	const requested = 5 * time.Millisecond
	for range duration / (requested + lateness) {
		m.recordSleep(requested, requested+lateness)
	}
}

func TestRatioIgnoresTimerSlackAndOnePause(t *testing.T) {
	var m Monitor
	m.recordSleeps(time.Second, time.Millisecond)
	m.recordSleep(0, 2*time.Second)
	require.Zero(t, m.GetRatio())
}

func TestRatioFollowsLastingStallsWithinHalfASecond(t *testing.T) {
	var m Monitor
	m.recordSleeps(400*time.Millisecond, 5*time.Millisecond)
	require.InDelta(t, 0.35, m.GetRatio(), 0.01)
	m.recordSleeps(400*time.Millisecond, 0)
	require.Zero(t, m.GetRatio())
}

func TestTicksKeepTheirMeanIntervalAndAreNotRepeatedAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Second)
		defer cancel()
		tickCount := 0
		new(Monitor).Run(ctx, 10*time.Millisecond, func() {
			tickCount++
			if tickCount == 1 {
				time.Sleep(100 * time.Second)
			}
		})
		require.InEpsilon(t, 10_000, tickCount, 0.03)
	})
}

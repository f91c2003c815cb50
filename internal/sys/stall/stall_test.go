package stall

import (
	"testing"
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

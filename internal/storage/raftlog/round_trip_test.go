package raftlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundTripIgnoresClockOffsetAndShortBacklogs(t *testing.T) {
	now := time.Now()
	local, remote := roundTripMeter{origin: now}, roundTripMeter{origin: now.Add(-time.Hour)}
	exchangeProbes := func(count int, outgoingDelay time.Duration) (time.Duration, bool) {
		for range count {
			remote.recordProbe(now.Add(outgoingDelay), local.buildProbe(now))
			now = now.Add(100 * time.Millisecond)
			local.recordProbe(now.Add(time.Millisecond), remote.buildProbe(now))
		}
		return local.getMedian(now)
	}
	_, isKnown := exchangeProbes(3, 2*time.Millisecond)
	require.False(t, isKnown)
	roundTrip, isKnown := exchangeProbes(roundTripSampleCount, 2*time.Millisecond)
	require.True(t, isKnown)
	require.Equal(t, 3*time.Millisecond, roundTrip)
	roundTrip, _ = exchangeProbes(4, 80*time.Millisecond)
	require.Equal(t, 3*time.Millisecond, roundTrip)
	roundTrip, _ = exchangeProbes(2, 80*time.Millisecond)
	require.Equal(t, 81*time.Millisecond, roundTrip)
	_, isKnown = local.getMedian(now.Add(2 * probeTimeout))
	require.False(t, isKnown)
}

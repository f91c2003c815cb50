package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatewayClockKeepsTheTightestBounds(t *testing.T) {
	const offset = time.Hour
	var clock gatewayClock
	expectBounds := func(now, expected time.Duration) {
		t.Helper()
		bounds := clock.convertTime(now)
		require.LessOrEqual(t, bounds.EarliestUs, expected.Microseconds())
		require.GreaterOrEqual(t, bounds.LatestUs, expected.Microseconds())
		require.Less(t, bounds.LatestUs-bounds.EarliestUs, int64(4000))
	}
	require.Nil(t, clock.convertTime(0))
	clock.observePong(0, offset+time.Millisecond, 2*time.Millisecond)
	clock.observePong(time.Second, offset+2*time.Second, 3*time.Second)
	expectBounds(4*time.Second, offset+4*time.Second)

	const steppedOffset = 2 * offset
	clock.observePong(5*time.Second, steppedOffset+5*time.Second, 5*time.Second+time.Millisecond)
	expectBounds(6*time.Second, steppedOffset+6*time.Second)
}

package linger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStretchGrowsWithTheRootOfTheCellCountUpToAPartition(t *testing.T) {
	for cellCount, expected := range map[int]float64{0: 1, 1: 1, 2: 1.41, 4: 2, 16: 2} {
		require.InDelta(t, expected, Stretch(time.Second, cellCount).Seconds(), 0.01, "%d cells", cellCount)
		require.Zero(t, Stretch(0, cellCount))
		require.Positive(t, Stretch(Never, cellCount))
	}
}

func TestSlowNetworkShortensOnlyTightDurations(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct{ duration, minRoundTrip, expected time.Duration }{
		{150 * ms, 0, 150 * ms}, {150 * ms, ms / 5, 150 * ms}, {160 * ms, ms, 40 * ms}, {150 * ms, 20 * ms, 25 * ms}, {2000 * ms, ms, 2000 * ms}, {-150 * ms, ms, -150 * ms},
	} {
		require.InDelta(t, test.expected/2, Shorten(test.duration/2, test.duration, test.minRoundTrip), 1, "%+v", test)
	}
}

func TestBusyLinksLengthenAnIntervalWithinTheTimeLeft(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		timeLeft  time.Duration
		linkCount int
		expected  time.Duration
	}{{150 * ms, 4, ms}, {150 * ms, 12, 3 * ms}, {150 * ms, 100, maxInterval}, {2 * ms, 100, ms / 2}, {0, 100, 0}} {
		window := Window{hasSent: true, lingerCount: 1}
		var fanOut FanOut
		links := make([]LinkUse, test.linkCount+5)
		for now := time.Duration(0); now <= countingPeriod; now += 5 * ms {
			for index := range links {
				if index < test.linkCount || now == 0 {
					fanOut.CountMessage(now, &links[index])
				}
			}
		}
		window.Add(links[0].ComputeFloor(test.timeLeft))
		require.Equal(t, test.expected, window.GetDueTime(0), "%+v", test)
	}
}

package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryWindowKeepsAStageBusyAndItsQueueInsideTheDeadline(t *testing.T) {
	const deadline, runTime = 2 * time.Second, 4 * time.Millisecond
	var window retryWindow
	for now := time.Duration(0); now < time.Minute; now += runTime {
		window.unfinishedCount += window.countAvailable(now)
		require.GreaterOrEqual(t, window.unfinishedCount, minRetryWindow)
		require.Less(t, time.Duration(window.unfinishedCount)*runTime, deadline*2/3)
		window.recordOutcome(now, deadline, true)
	}
	require.Greater(t, window.unfinishedCount, 10*minRetryWindow, "successes open the window")

	for window.unfinishedCount > 0 {
		window.recordOutcome(2*time.Minute, deadline, false)
	}
	require.Equal(t, minRetryWindow, window.countAvailable(2*time.Minute), "failures do not")
}

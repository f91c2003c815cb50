package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A class whose deadline is below FixedTime adds nothing to the histogram, so that alone must not keep FixedTime high.
func TestFixedTimeFallsOnceOutcomesAreFastAgain(t *testing.T) {
	c := newBusyCell(t)
	planner := c.scheduler.Planner
	planner.outcomeDelays, planner.outcomeDelay = delayHistogram{}, newMovingAverage(c.now, 2*ms, 0)
	for range minDelayWeight - 1 {
		planner.outcomeDelays.add(time.Second)
	}
	planner.planItemTimes()
	require.Less(t, planner.entry.budget.FixedTime, 100*ms)
}

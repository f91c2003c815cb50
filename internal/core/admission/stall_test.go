package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/scheduler"
)

func TestQueueBesideASpareWorkerIsNoStall(t *testing.T) {
	for runningCount, expectedStall := range []bool{true, false, false, false, true} {
		var queue stageQueue
		for _, now := range []time.Duration{0, time.Minute} {
			queue.observeLoad(now, scheduler.StageLoad{Workers: 4, Running: runningCount, Queued: 2}, 1)
		}
		require.Equal(t, expectedStall, queue.getStallTime(time.Minute, 1) > 0, "runningCount = %d", runningCount)
	}
}

package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/scheduler"
)

// The scheduler keeps long requests off the spare worker, so they wait for the running ones.
func TestQueueBesideASpareWorkerIsAStall(t *testing.T) {
	for runningCount := range 5 {
		var queue stageQueue
		for _, now := range []time.Duration{0, time.Minute} {
			queue.observeLoad(now, scheduler.StageLoad{Workers: 4, Running: runningCount, Queued: 2})
		}
		require.Positive(t, queue.getStallTime(time.Minute, 1), "runningCount = %d", runningCount)
	}
}

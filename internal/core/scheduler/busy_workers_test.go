package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkerWithALongBatchCountsAsBusy(t *testing.T) {
	stage := testStage{workers: 4, setup: 8 * time.Second, itemCost: ms, effect: effectNone}
	chain := newTestChain("", []testStage{stage})
	chain.Stages[0].TimeoutUs = time.Minute.Microseconds()
	c := newColdCell(t, chain, nil, stage)
	for range 60 {
		c.enqueue(9*time.Second, 100<<10)
		c.advance(10 * time.Second)
	}
	c.enqueue(9*time.Second, 100<<10)
	for second := range 10 {
		c.advance(time.Second)
		busy := c.scheduler.stages[0].Summarize(c.now).record.Queue.Busy
		require.Zero(t, busy.CountBeyond(time.Minute))
		if second < 5 || second == 9 {
			require.Equal(t, second < 5, busy.CountBeyond(2*time.Second) == 1, "after %d s", second+1)
		}
	}
}

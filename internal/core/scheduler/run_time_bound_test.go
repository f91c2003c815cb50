package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const burstDeadline = 10 * time.Minute

// newSetupFreeCell has an at_most_once stage whose items cost only their hiddenCost.
func newSetupFreeCell(t *testing.T, model []byte) *testCell {
	stage := testStage{workers: 8, setup: ms, itemCost: ms / 10, effect: effectAtMostOnce}
	return newColdCell(t, newTestChain("", []testStage{stage}), model, stage)
}

// runRounds drains itemCount requests at a time, whose streams alternate.
func (c *testCell) runRounds(roundCount, itemCount int, itemCost time.Duration, streams ...int) {
	for range roundCount {
		for index := range itemCount {
			request := c.enqueueOnStream(streams[index%len(streams)], burstDeadline, 100<<10)
			request.hiddenCost, request.History.TotalTime = itemCost, burstDeadline
		}
		c.drain()
	}
}

func TestAtMostOnceBurstFitsTheTimeoutWithoutAMeasuredSetup(t *testing.T) {
	for name, test := range map[string]struct {
		warmUp   func(*testCell)
		itemCost time.Duration
		streams  []int
	}{
		"after lone requests":               {func(c *testCell) { c.runRounds(120, 1, 400*ms, 0) }, 400 * ms, []int{0}},
		"of two streams":                    {func(c *testCell) { c.runRounds(60, 1, 400*ms, 0); c.runRounds(60, 1, 400*ms, 1) }, 400 * ms, []int{0, 1}},
		"after one cheap document":          {func(c *testCell) { c.runRounds(1, 1, ms, 0); c.runRounds(120, 1, 400*ms, 0) }, 400 * ms, []int{0}},
		"of documents of over half of that": {func(c *testCell) { c.runRounds(120, 1, 2200*ms, 0) }, 2200 * ms, []int{0}},
		"after a cheap neighbour":           {func(c *testCell) { c.runRounds(8, 24, 400*ms, 0); c.runRounds(300, 1, 10*ms, 1) }, 400 * ms, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSetupFreeCell(t, nil)
			test.warmUp(c)
			c.runRounds(1, 500, test.itemCost, test.streams...)
			require.Zero(t, countFailed(c.requests), "batch sizes: %v", c.listBatchSizes())
		})
	}
}

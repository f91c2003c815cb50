package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
)

func TestSpanBatchFitsTheTimeoutOfEachMember(t *testing.T) {
	const cheapCost, highCost, timeout = time.Microsecond, 300 * ms, 2 * time.Second
	for costlyMember := range 2 {
		stages := []testStage{newTestStage(8), newTestStage(8)}
		stages[costlyMember].itemCost, stages[1-costlyMember].itemCost = 10*ms, cheapCost
		c := newWarmCell(t, "", stages...)
		chain := newTestChain("", stages)
		chain.Stages[costlyMember].TimeoutUs, chain.Stages[1-costlyMember].TimeoutUs = timeout.Microseconds(), time.Minute.Microseconds()
		first, later := c.scheduler.Stage(0), c.scheduler.Stage(1)
		later.UpdateChain(chain)
		first.UpdateChain(chain)
		// The costs of most requests lie at the other member.
		c.scheduler.Stage(1 - costlyMember).meanItemCost = c.scheduler.Stage(costlyMember).meanItemCost
		c.scheduler.Stage(costlyMember).meanItemCost = newStageMeters().meanItemCost
		first.SetLaterStages(c.now, []*Stage{later})
		for range 40 {
			c.enqueue(-time.Second, int64(highCost/(10*ms))*100<<10) // only the timeouts limit a late batch
		}
		batch, member := c.scheduleNextBatch(), c.scheduler.Stage(costlyMember)
		var documents []predictor.Document
		for _, item := range batch.Items {
			documents = append(documents, member.describeDocument(item.Request))
		}
		require.Greater(t, len(documents), 1)
		assert.Less(t, member.profile().PredictBatch(documents, &predictor.Replica{}).Mean, timeout)
	}
}

func TestSpanLeavesNoWorkersOfALaterStageWithoutRequests(t *testing.T) {
	const a, b, c = route.Set(1), route.Set(2), route.Set(4)
	for name, test := range map[string]struct {
		slotCounts map[route.Set]int
		isSpanned  bool
	}{
		"only machines":                 {slotCounts: map[route.Set]int{a | b: 6}, isSpanned: true},
		"workers of the later stage":    {slotCounts: map[route.Set]int{a | b: 6, b: 3}},
		"one beside many machines":      {slotCounts: map[route.Set]int{a | b: 60, b: 1}, isSpanned: true},
		"workers of both stages":        {slotCounts: map[route.Set]int{a | b: 6, a: 3, b: 3}, isSpanned: true},
		"machines for the later stages": {slotCounts: map[route.Set]int{a | b: 6, b | c: 6}},
	} {
		chain := newTestChain("", []testStage{newTestStage(0), newTestStage(0), newTestStage(0)})
		planner, err := NewPlanner(chain, nil, nil)
		require.NoError(t, err)
		for stages, slotCount := range test.slotCounts {
			if stages.Len() > 1 {
				planner.slotGroups = append(planner.slotGroups, SlotGroup{Stages: stages, SlotCount: slotCount})
			}
			for index := range stages.All() {
				planner.stages[index].linkedCount += slotCount
			}
		}
		require.Equal(t, test.isSpanned, len(planner.listSpans(time.Hour, []int{0, 1})) > 1, name)
	}
}

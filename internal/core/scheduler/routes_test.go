package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestBudgetFollowsTheRouteOfTheStream(t *testing.T) {
	c := newBusyCell(t)
	first := c.scheduler.stages[0]
	chain := proto.CloneOf(first.Chain())
	chain.Stages[0].Name = "first"
	short := proto.CloneOf(chain.Streams[0])
	short.Name, short.Route = "short", []string{chain.Stages[0].Name}
	chain.Streams = append(chain.Streams, short)
	c.scheduler.UpdateChain(chain)
	first.UpdateChain(chain)

	encoded, err := c.scheduler.Planner.Update(c.now + maxBudgetAge).MarshalBinary()
	require.NoError(t, err)
	plan := new(Plan)
	require.NoError(t, plan.UnmarshalBinary(encoded))
	first.SetPlan(c.now, plan)

	whole, alone := first.selectBudget(&Request{}), first.selectBudget(&Request{Stream: len(chain.Streams) - 1})
	document := first.model.DescribeDocument(0, 100<<10, "")
	require.Positive(t, whole.laterCosts.ItemCost(document))
	require.Zero(t, alone.laterCosts.ItemCost(document))
	require.Less(t, alone.laterFixedTime, whole.laterFixedTime)
	require.Greater(t, alone.allotItemTime(20*time.Millisecond), whole.allotItemTime(20*time.Millisecond))
}

func TestBudgetLeavesOutTheStagesThatATypeAlwaysSkips(t *testing.T) {
	slowStage := testStage{workers: 4, setup: 200 * ms, itemCost: ms, effect: effectNone}
	c := newWarmCell(t, "", newTestStage(4), slowStage, newTestStage(4))
	for range 30 {
		c.scheduler.ObserveVisits(c.now, 0, "pdf", 0b111, 0b101)
		c.scheduler.ObserveVisits(c.now, 0, "png", 0b111, 0b111)
		c.offer(100, 50*ms, time.Second)
	}
	first, decoded := c.scheduler.Stage(0), &Plan{}
	require.NoError(t, decoded.UnmarshalBinary(encode(t, c.scheduler.plan)))
	first.SetPlan(c.now, decoded)
	require.Less(t, first.selectBudget(&Request{Type: "pdf"}).laterFixedTime, 20*ms)
	require.Greater(t, first.selectBudget(&Request{Type: "png"}).laterFixedTime, 190*ms)
	require.Zero(t, c.scheduler.CostModel().VisitProbability(1, 0, "pdf"))
}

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

	whole, alone := first.selectBudget(0), first.selectBudget(len(chain.Streams)-1)
	document := first.model.DescribeDocument(0, 100<<10, "")
	require.Positive(t, whole.laterCosts.ItemCost(document))
	require.Zero(t, alone.laterCosts.ItemCost(document))
	require.Less(t, alone.laterFixedTime, whole.laterFixedTime)
	require.Greater(t, alone.allotItemTime(20*time.Millisecond), whole.allotItemTime(20*time.Millisecond))
}

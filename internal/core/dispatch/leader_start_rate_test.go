package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

// The unheard cell may borrow the idle cell's share through another gateway.
func TestBacklogBorrowsNoRateThroughAGatewayThatMissesACell(t *testing.T) {
	l := startLeader()
	l.config.Partition.OtherCellCount = 1
	l.table.Chain.Streams[0].MaxRate = 30
	l.AddWaiting(l.now, 0, 1000, 1000)
	l.exchangeStartUsages(l.now, []*wire.StartUsage{{CellCount: 1}})
	require.InDelta(t, 10, 1/l.computeStartInterval(l.now, 0).Seconds(), 0.1)

	l.exchangeStartUsages(l.now, []*wire.StartUsage{{CellCount: 2, BacklogCount: 1}})
	l.exchangeStartUsages(l.now, []*wire.StartUsage{{CellCount: 1}})
	require.InDelta(t, 15, 1/l.computeStartInterval(l.now, 0).Seconds(), 0.1, "another gateway hears all cells")
}

func TestBacklogUsesTheMaxRateThatOtherCellsLeave(t *testing.T) {
	for name, test := range map[string]struct {
		other        *wire.StartUsage
		expectedRate float64
	}{
		"the other cell is idle":          {&wire.StartUsage{CellCount: 1}, 100},
		"the other cell starts some":      {&wire.StartUsage{CellCount: 1, Rate: 20}, 80},
		"the other cell had a backlog":    {&wire.StartUsage{CellCount: 1, Rate: 90}, 50},
		"the other cell has a backlog":    {&wire.StartUsage{CellCount: 1, BacklogCount: 1}, 50},
		"the gateway hears no other cell": {&wire.StartUsage{}, 50},
		"a third cell is being added":     {&wire.StartUsage{CellCount: 2, BacklogCount: 1}, 50},
	} {
		l := startLeader()
		l.table.Chain.Streams[0].MaxRate = 100
		l.AddWaiting(l.now, 0, 1000, 1000)
		usages := l.exchangeStartUsages(l.now, []*wire.StartUsage{test.other})
		require.Len(t, usages, 1)
		require.EqualValues(t, 1, usages[0].BacklogCount)
		require.InDelta(t, test.expectedRate, 1/l.computeStartInterval(l.now, 0).Seconds(), 0.1, name)
		require.Equal(t, 20*time.Millisecond, l.computeStartInterval(l.now+borrowedRateLifetime, 0), name)
	}
}

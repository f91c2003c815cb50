package dispatcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestActiveCellIsReportedOnLinksThatAreOpenAlready(t *testing.T) {
	var states AddedCellStates
	var reportedCounts []int
	report := func(active []*pb.AddedCell) { reportedCounts = append(reportedCounts, len(active)) }
	cells := []*pb.AddedCell{{Active: true}, {Active: true}}
	unsubscribe := states.subscribe(report)
	states.recordLeader(0, cells)
	states.recordLeader(0, cells)
	unsubscribe()
	states.recordLeader(1, cells)
	require.Equal(t, []int{1}, reportedCounts)
	states.subscribe(report)
	require.Equal(t, []int{1, 2}, reportedCounts)
}

package workload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkersOfOneStageHoldThatStagesReplicas(t *testing.T) {
	require.Equal(t, []Placement{
		{Stage: 0, Index: 0, SlotCount: 3}, {Stage: 0, Index: 3, SlotCount: 2}, {Stage: 1, Index: 0, SlotCount: 1},
		{Cell: 1, Stage: 0, Index: 5, SlotCount: 4},
	}, Fleet{{{5, 1}}, {{4, 0}}}.ListPlacements(Layout{SlotCount: 4}))
}

func TestMachinesHoldTheTotalAndNameEveryStageWithReplicas(t *testing.T) {
	cell := [][]int{{0, 1, 149, 50}}
	fleet := Fleet{cell, cell, cell, cell}
	machinesByStage, machinesByCell := map[int]int{}, map[int]int{}
	for _, placement := range fleet.ListPlacements(Layout{SlotCount: 16, HostsAllStages: true}) {
		require.Equal(t, Placement{placement.Cell, 0, placement.Stage, 16 * machinesByStage[placement.Stage], 16, true}, placement)
		machinesByStage[placement.Stage]++
		machinesByCell[placement.Cell]++
	}
	require.Equal(t, map[int]int{1: 1, 2: 36, 3: 13}, machinesByStage)
	require.Equal(t, map[int]int{0: 13, 1: 13, 2: 12, 3: 12}, machinesByCell)
}

func TestMachinesStayInTheirPool(t *testing.T) {
	require.Equal(t, []Placement{
		{Pool: 0, SlotCount: 5, HostsAllStages: true}, {Pool: 1, Index: 5, SlotCount: 2, HostsAllStages: true},
	}, Fleet{{{2, 3}, {1, 1}}}.ListPlacements(Layout{SlotCount: 8, HostsAllStages: true}))
}

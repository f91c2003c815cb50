package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/route"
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
		require.Equal(t, Placement{placement.Cell, 0, placement.Stage, 16 * machinesByStage[placement.Stage], 16, 0b1111}, placement)
		machinesByStage[placement.Stage]++
		machinesByCell[placement.Cell]++
	}
	require.Equal(t, map[int]int{1: 1, 2: 36, 3: 13}, machinesByStage)
	require.Equal(t, map[int]int{0: 13, 1: 13, 2: 12, 3: 12}, machinesByCell)
}

func TestMachinesStayInTheirPool(t *testing.T) {
	require.Equal(t, []Placement{
		{Pool: 0, SlotCount: 5, Group: 0b11}, {Pool: 1, Index: 5, SlotCount: 2, Group: 0b11},
	}, Fleet{{{2, 3}, {1, 1}}}.ListPlacements(Layout{SlotCount: 8, HostsAllStages: true}))
}

func TestFusedStagesShareTheirWorkers(t *testing.T) {
	w, err := LoadBuiltin("reference")
	require.NoError(t, err)
	for groups, expected := range map[string][]route.Set{
		"none": {1, 2, 4, 8, 16, 32}, "max": {31, 32}, "scan..extract, redact..index": {1, 6, 8, 48},
	} {
		require.NoError(t, w.Fuse(groups))
		require.Equal(t, expected, w.ListGroups(), groups)
	}
	require.ErrorContains(t, w.Fuse("scan..decode"), "FIRST comes before LAST")
	require.ErrorContains(t, w.Fuse("decode..scan,scan..extract"), `stage "scan" is in both`)
	require.Equal(t, []Placement{{Stage: 0, SlotCount: 1}, {Stage: 1, SlotCount: 4, Group: 6}, {Stage: 2, SlotCount: 3, Group: 6}},
		Fleet{{{1, 2, 5}}}.ListPlacements(Layout{SlotCount: 4, Groups: []route.Set{1, 6}}))
}

package workload

import (
	"fmt"
	"slices"

	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/core/route"
)

// Layout says how the replicas of a Fleet are divided into worker processes. The zero value is one process per replica.
type Layout struct {
	// SlotCount is the most replicas in one worker. 0 means 1.
	SlotCount int `json:"slots,omitempty"`
	// HostsAllStages makes each worker a machine that hosts every stage.
	HostsAllStages bool `json:"hosts_all_stages,omitempty"`
	// Groups otherwise has the sets of stages that share their workers. Only the sum of their replicas in each pool is binding.
	Groups []route.Set `json:"groups,omitempty"`
}

// ListSharedSets returns the sets of stages whose workers are machines, among stageCount stages.
func (l Layout) ListSharedSets(stageCount int) []route.Set {
	if l.HostsAllStages {
		return []route.Set{route.NewFullSet(stageCount)}
	}
	return slices.DeleteFunc(slices.Clone(l.Groups), func(group route.Set) bool { return group.Len() < 2 })
}

// FindGroup returns the Placement.Group of the workers of stage.
func (l Layout) FindGroup(stage, stageCount int) route.Set {
	for _, group := range l.ListSharedSets(stageCount) {
		if group.Contains(stage) {
			return group
		}
	}
	return 0
}

// Placement identifies one worker of a fleet.
type Placement struct {
	// Stage is an index in Workload.Stages. With Group it is the worker's nominal stage, which
	// names it and selects it for faults. The nominal stages divide the workers as the Fleet divides its replicas.
	Cell, Pool, Stage int
	// The worker has SlotCount replicas from Index on. Their indexes are unique within Stage, over all cells and pools.
	Index, SlotCount int
	// Group has the stages that a machine hosts. It is empty for a worker of only Stage.
	Group route.Set
}

// ListPlacements returns the fewest workers of layout that hold every replica.
func (f Fleet) ListPlacements(layout Layout) []Placement {
	placements := f.listStageWorkers(layout.SlotCount)
	for _, group := range layout.ListSharedSets(len(f.CountPerStage())) {
		placements = slices.DeleteFunc(placements, func(placement Placement) bool { return group.Contains(placement.Stage) })
		placements = append(placements, f.listMachines(group, layout.SlotCount)...)
	}
	nextIndex := make(map[int]int)
	for index := range placements {
		placement := &placements[index]
		placement.Index = nextIndex[placement.Stage]
		nextIndex[placement.Stage] += placement.SlotCount
	}
	return placements
}

// CountMachines returns the number of workers that host a group of stages.
func (f Fleet) CountMachines(layout Layout) int {
	return len(slices.DeleteFunc(f.ListPlacements(layout), func(placement Placement) bool { return placement.Group == 0 }))
}

// Describe returns text such as "12 replicas [4 8]".
func (f Fleet) Describe(layout Layout) string {
	if layout.HostsAllStages {
		return fmt.Sprintf("%d replicas on %d machines that host all stages", f.CountReplicas(), f.CountMachines(layout))
	}
	return fmt.Sprintf("%d replicas %v", f.CountReplicas(), f.CountPerStage())
}

// listStageWorkers orders its result by cell, pool and stage.
func (f Fleet) listStageWorkers(maxSlotCount int) (placements []Placement) {
	for cell, pools := range f {
		for pool, stages := range pools {
			for stage, count := range stages {
				for _, slotCount := range replica.DivideSlots(count, maxSlotCount) {
					placements = append(placements, Placement{Cell: cell, Pool: pool, Stage: stage, SlotCount: slotCount})
				}
			}
		}
	}
	return placements
}

// listMachines assigns the machines of each pool to the cells in turn, so that only one machine per pool is a remainder.
func (f Fleet) listMachines(group route.Set, maxSlotCount int) (placements []Placement) {
	for pool := range f.countPools() {
		counts := f.countPoolReplicas(pool)
		demand, assigned := make([]int, len(counts)), make([]int, len(counts))
		for stage := range group.All() {
			demand[stage] = counts[stage]
		}
		for _, slotCount := range replica.DivideSlots(sumCounts(demand), maxSlotCount) {
			stage := findLeastCovered(demand, assigned)
			assigned[stage] += slotCount
			placements = append(placements, Placement{Cell: len(placements) % len(f), Pool: pool, Stage: stage, SlotCount: slotCount, Group: group})
		}
	}
	return placements
}

// findLeastCovered returns the first index with the lowest ratio of assigned to demand. Some demand must be positive.
func findLeastCovered(demand, assigned []int) int {
	lowest := slices.IndexFunc(demand, func(count int) bool { return count > 0 })
	for index := range demand {
		if assigned[index]*demand[lowest] < assigned[lowest]*demand[index] {
			lowest = index
		}
	}
	return lowest
}

package workload

import (
	"fmt"
	"slices"

	"example.com/vireo/internal/core/replica"
)

// Layout says how the replicas of a Fleet are divided into worker processes. The zero value is one process per replica.
type Layout struct {
	// SlotCount is the most replicas in one worker. 0 means 1.
	SlotCount int
	// HostsAllStages makes each worker a machine that hosts every stage. Only each pool's total of the Fleet is then binding.
	HostsAllStages bool
}

// Placement identifies one worker of a fleet.
type Placement struct {
	// Stage is an index in Workload.Stages. With HostsAllStages it is the worker's nominal stage, which
	// names it and selects it for faults. The nominal stages divide the workers as the Fleet divides its replicas.
	Cell, Pool, Stage int
	// The worker has SlotCount replicas from Index on. Their indexes are unique within Stage, over all cells and pools.
	Index, SlotCount int
	HostsAllStages   bool
}

// ListPlacements returns the fewest workers of layout that hold every replica.
func (f Fleet) ListPlacements(layout Layout) []Placement {
	placements := f.listStageWorkers(layout.SlotCount)
	if layout.HostsAllStages {
		placements = f.listMachines(layout.SlotCount)
	}
	nextIndex := make(map[int]int)
	for index := range placements {
		placement := &placements[index]
		placement.Index = nextIndex[placement.Stage]
		nextIndex[placement.Stage] += placement.SlotCount
	}
	return placements
}

// CountMachines returns the number of workers that host all stages.
func (f Fleet) CountMachines(layout Layout) int {
	if !layout.HostsAllStages {
		return 0
	}
	return len(f.ListPlacements(layout))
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
func (f Fleet) listMachines(maxSlotCount int) (placements []Placement) {
	for pool := range f.countPools() {
		demand := f.countPoolReplicas(pool)
		assigned := make([]int, len(demand))
		for _, slotCount := range replica.DivideSlots(sumCounts(demand), maxSlotCount) {
			stage := findLeastCovered(demand, assigned)
			assigned[stage] += slotCount
			placements = append(placements, Placement{Cell: len(placements) % len(f), Pool: pool, Stage: stage, SlotCount: slotCount, HostsAllStages: true})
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

package workload

import "example.com/vireo/internal/core/replica"

// Fleet is the number of replicas in each cell, pool and Unit, indexed in that
// order. Only the policies that partition their workers have more than one pool.
// All cells share the replicas: a replica's cell is only the one that it first connects to.
type Fleet [][][]int

// Placement identifies one worker of a fleet.
type Placement struct {
	// Stage is an index in Workload.ListUnits.
	Cell, Pool, Stage int
	// The worker has SlotCount replicas from Index on. Their indexes are unique within the stage, over all cells and pools.
	Index, SlotCount int
}

// ListPlacements returns the workers of up to maxSlotCount slots that hold every replica, ordered by cell, pool and stage.
func (f Fleet) ListPlacements(maxSlotCount int) []Placement {
	var placements []Placement
	nextIndex := make(map[int]int)
	for cell, pools := range f {
		for pool, stages := range pools {
			for stage, count := range stages {
				for _, slotCount := range replica.DivideSlots(count, maxSlotCount) {
					placements = append(placements, Placement{cell, pool, stage, nextIndex[stage], slotCount})
					nextIndex[stage] += slotCount
				}
			}
		}
	}
	return placements
}

// CountPerStage returns the replicas of each stage, over all cells and pools.
func (f Fleet) CountPerStage() []int {
	if len(f) == 0 {
		return nil
	}
	counts := make([]int, len(f[0][0]))
	for _, placement := range f.ListPlacements(1) {
		counts[placement.Stage]++
	}
	return counts
}

// CountReplicas returns the size of the fleet.
func (f Fleet) CountReplicas() int { return len(f.ListPlacements(1)) }

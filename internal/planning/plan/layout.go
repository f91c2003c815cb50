package plan

import (
	"example.com/vireo/internal/core/partition"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/planning/workload"
)

const (
	// A machine fails as a whole, and one poison document can crash three. Of minMachineCount in a partition, those are 7.5%.
	minMachineCount = 40
	// Larger machines save no more CPU, and one slot saves none; see journal/hosting-stages.md.
	minMachineSlots, maxMachineSlots = 2, 16
)

// ChooseLayout returns the layout for a fleet of which only the total is given: the largest machines that
// are a small share of their partition, or else one worker per replica. partitionCount is chosen from fleet if it is 0.
func ChooseLayout(fleet workload.Fleet, policy string, partitionCount int) workload.Layout {
	replicaCount := fleet.CountReplicas()
	if partitionCount <= 0 {
		partitionCount = partition.ChooseCount(len(fleet), replicaCount)
	}
	slotCount := min(replicaCount/partitionCount/minMachineCount, maxMachineSlots)
	// The baselines stand for schedulers with a fleet per stage.
	if slotCount < minMachineSlots || !scheduler.IsDeadlinePolicy(policy) {
		return workload.Layout{}
	}
	return workload.Layout{SlotCount: slotCount, HostsAllStages: true}
}

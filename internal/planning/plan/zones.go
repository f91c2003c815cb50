package plan

import (
	"fmt"

	"example.com/vireo/internal/planning/workload"
)

// minSurvivableZoneCount leaves each cell a majority.
const minSurvivableZoneCount = 3

// zoneLoss is the number of zones over which each role is spread, if the fleet must survive the loss of one. Otherwise it is 0.
type zoneLoss int

func (o *Options) getZoneLoss() zoneLoss {
	if !o.SurvivesZone {
		return 0
	}
	return zoneLoss(o.Platform.ZoneCount)
}

func (o *Options) validateZones() error {
	if count := o.Platform.ZoneCount; o.SurvivesZone && (count < minSurvivableZoneCount || count > workload.MaxZoneCount) {
		return fmt.Errorf("--survive-zone needs --zones between %d and %d, so that each cell keeps a majority, got %d", minSurvivableZoneCount, workload.MaxZoneCount, count)
	}
	return nil
}

// countSurvivors returns the machines that are left of count without the largest zone.
func (z zoneLoss) countSurvivors(count int) int {
	if z == 0 {
		return count
	}
	return count - divideUp(count, int(z))
}

// addSpares returns the fewest machines of which neededCount survive.
func (z zoneLoss) addSpares(neededCount int) int {
	if z == 0 {
		return neededCount
	}
	return neededCount + divideUp(neededCount, int(z)-1)
}

// countFollowers returns those of each cell that are left.
func (z zoneLoss) countFollowers() int { return z.countSurvivors(1+followersPerCell) - 1 }

// addSpareReplicas extends each partition's workers of sizing, which have up to slotCount slots.
func (z zoneLoss) addSpareReplicas(sizing *Sizing, slotCount, partitionCount int) {
	if z == 0 {
		return
	}
	extend := func(replicas int) int {
		return z.addSpares(divideUp(replicas, slotCount*partitionCount)) * slotCount * partitionCount
	}
	sizing.SurvivingReplicas = sizing.Replicas
	if sizing.Layout.HostsAllStages {
		sizing.ReplicasPerStage = resizeCounts(sizing.ReplicasPerStage, extend(sizing.Replicas))
	} else {
		for stage, count := range sizing.ReplicasPerStage {
			sizing.ReplicasPerStage[stage] = extend(count)
		}
	}
	sizing.Replicas = sumCounts(sizing.ReplicasPerStage)
}

package placement

import "math"

// This file moves shards off machines whose hypervisor withholds their CPUs. The numbers are from journal/shard-steal.md.

const (
	// stealWeight applies to the square of the ratio, since short waits are harmless until they build a queue. A shard leaves for
	// an idle host without steal at a ratio of 0.32, and for one that has another stage at 0.55.
	stealWeight = 10
	// Only the excess over commonStealFactor times the least square counts, so hosts that share a machine are equal.
	commonStealFactor = 2
	// A host's steal counts newRoleStealFactor times for a stage in which it is not active, so that similar hosts exchange no roles.
	newRoleStealFactor = 2
	// Below minStealLoad for all hosts together, steal is the delay of a few wake-ups, and changes by the second.
	minStealLoad = 0.1
)

func setStealCosts(hosts []*Host) {
	leastSquare, totalLoad := math.Inf(1), 0.0
	for _, h := range hosts {
		if !h.IsFaulty && !h.isReserve {
			leastSquare = min(leastSquare, h.StealRatio*h.StealRatio)
		}
		totalLoad += h.Load
	}
	for _, h := range hosts {
		h.stealCost = 0
		if totalLoad >= minStealLoad {
			h.stealCost = stealWeight * max(h.StealRatio*h.StealRatio-commonStealFactor*leastSquare, 0)
		}
	}
}

func (h *Host) computeStealCost(stage int) float64 {
	if h.Roles[stage] == active {
		return h.stealCost
	}
	return newRoleStealFactor * h.stealCost
}

// Package placement decides which hosts are the shards of each stage. It is a pure function of the
// hosts and their present roles, so a new coordinator continues where the last one stopped. Senders
// avoid a slow shard long before it loses its roles.
//
// Every stage has one active shard. A dedicated host beyond one per stage becomes a further one,
// within Limits. A stage with a single active shard also has a standby,
// and so does one whose active shards share a zone.
package placement

import (
	"math"
	"slices"

	"example.com/vireo/internal/protocol/wire"
)

const (
	none, standby, active = wire.ShardRole_SHARD_ROLE_NONE, wire.ShardRole_SHARD_ROLE_STANDBY, wire.ShardRole_SHARD_ROLE_ACTIVE

	// The costs of a host's other work. An idle dedicated host costs 0.
	followerCost, leaderCost, activeCost, standbyCost = 2, 9, 2, 0.01
	// A faulty host has a role only if no other can take it. One that has recovered may still have the fault's cause, so it gets no new one.
	faultyCost, recoveredCost = 1000, 100
	// A log node is the last resort of those that work while there are enough dedicated hosts, so that it needs no links.
	reserveCost = 200
	// A role changes hosts only for minGain.
	minGain = 1
)

// Host is a process that can be a shard. Its slices have an element for each stage.
type Host struct {
	// IsDedicated means that the process is not a log node, and IsLeader that it leads a cell.
	IsDedicated, IsLeader bool
	// IsFaulty means that it is silent or cut off from some nodes, and WasFaulty that it was so recently.
	IsFaulty, WasFaulty bool
	// IsSuspect means that its link is impaired, or has just been slow. It keeps its roles, but is a last resort for a new one.
	IsSuspect bool
	// Zone is empty if it is unknown.
	Zone string
	// Load is 1 at the limit of the host.
	Load float64
	// StealRatio is the share of its machine's CPU demand that the hypervisor withholds.
	StealRatio    float64
	LinkedWorkers []int
	Roles         []wire.ShardRole
	// isReserve is set by assign.
	isReserve bool
}

// assign takes hosts whose slices have an element for each of stages.
func assign(hosts []*Host, stages []Stage, limits Limits) {
	if len(hosts) == 0 {
		return
	}
	hasDedicatedHosts := HasEnoughDedicatedHosts(hosts, len(hosts[0].Roles))
	for _, h := range hosts {
		h.isReserve = hasDedicatedHosts && !h.IsDedicated
	}
	placeNewStages(hosts)
	activeCounts := planActiveCounts(hosts, stages, limits)
	for stage, count := range activeCounts {
		resize(hosts, stage, active, count)
	}
	for stage, count := range activeCounts {
		if isLinked(hosts, stage) && !improve(hosts, stage, active) && !avoidSteal(hosts, stage) {
			improve(hosts, stage, standby)
		}
		standbyCount := max(2-count, 0)
		if needsStandbyZone(hosts, stage) {
			standbyCount = 1
		}
		if !isLinked(hosts, stage) {
			standbyCount = max(standbyCount, countRole(hosts, stage, standby))
		}
		resize(hosts, stage, standby, standbyCount)
	}
}

// HasEnoughDedicatedHosts reports whether those that are not faulty can take all roles, with a standby and at most two stages each.
func HasEnoughDedicatedHosts(hosts []*Host, stageCount int) bool {
	count := 0
	for _, h := range hosts {
		if h.IsDedicated && !h.IsFaulty {
			count++
		}
	}
	return count >= 2 && 2*count >= stageCount
}

// isLinked reports whether the workers have reached the shards of stage. Until then, none loses its role.
func isLinked(hosts []*Host, stage int) bool {
	return !slices.ContainsFunc(hosts, func(h *Host) bool { return h.Roles[stage] != none && !h.IsFaulty && !IsWellLinked(hosts, h, stage) })
}

// IsWellLinked reports whether at least half of the workers of stage have a link to host.
func IsWellLinked(hosts []*Host, host *Host, stage int) bool {
	return host.HasMostWorkers(stage, CountWorkers(hosts, stage))
}

// HasMostWorkers is IsWellLinked for a caller that has the result of CountWorkers.
func (h *Host) HasMostWorkers(stage, workerCount int) bool {
	return 2*h.LinkedWorkers[stage] >= workerCount
}

// CountWorkers returns the most workers of stage that any host has a link to.
func CountWorkers(hosts []*Host, stage int) (count int) {
	for _, h := range hosts {
		count = max(count, h.LinkedWorkers[stage])
	}
	return count
}

func countRole(hosts []*Host, stage int, role wire.ShardRole) (count int) {
	for _, h := range hosts {
		if h.Roles[stage] == role {
			count++
		}
	}
	return count
}

// computeCost returns the work that h has besides stage.
func (h *Host) computeCost(stage int) (cost float64) {
	switch {
	case h.IsFaulty:
		cost = faultyCost
	case h.WasFaulty && h.Roles[stage] != active:
		cost = recoveredCost
	case h.IsLeader:
		cost = leaderCost
	case !h.IsDedicated:
		cost = followerCost
	}
	if h.isReserve {
		cost += reserveCost
	}
	for other, role := range h.Roles {
		switch {
		case other == stage:
		case role == active:
			cost += activeCost
		case role == standby:
			cost += standbyCost
		}
	}
	return cost
}

// findCheapest returns the best host for role among those that have a lower one, or nil. A standby
// is preferred, since the workers have links to it. leaving is nil, or the host that would give the role up.
func findCheapest(hosts []*Host, stage int, role wire.ShardRole, leaving *Host) (cheapest *Host) {
	leastCost := math.Inf(1)
	for _, h := range hosts {
		if h.Roles[stage] >= role {
			continue
		}
		cost := h.computeRoleCost(hosts, stage, role, leaving)
		if h.Roles[stage] == standby {
			cost -= minGain / 2.0
		}
		if h.IsSuspect {
			cost += recoveredCost
		}
		// A worker links to the standbys of its own stage and of the next, so a spare host that has both saves it a link.
		if role == standby && h.IsDedicated && stage > 0 && h.Roles[stage-1] == standby && !slices.Contains(h.Roles, active) {
			cost -= standbyCost * float64(len(h.Roles))
		}
		if cost < leastCost {
			cheapest, leastCost = h, cost
		}
	}
	return cheapest
}

// findCostliest returns nil if no host has role.
func findCostliest(hosts []*Host, stage int, role wire.ShardRole) (costliest *Host) {
	for _, h := range hosts {
		if h.Roles[stage] == role && (costliest == nil || h.computeRoleCost(hosts, stage, role, nil) >= costliest.computeRoleCost(hosts, stage, role, nil)) {
			costliest = h
		}
	}
	return costliest
}

// placeNewStages gives each host a run of adjacent stages, whose outputs then need no message.
func placeNewStages(hosts []*Host) {
	var stages, hostIndexes []int
	for stage := range hosts[0].Roles {
		if countRole(hosts, stage, none) == len(hosts) {
			cheapest := findCheapest(hosts, stage, active, nil)
			cheapest.Roles[stage] = active
			stages, hostIndexes = append(stages, stage), append(hostIndexes, slices.Index(hosts, cheapest))
		}
	}
	for index, sortedIndex := range slices.Sorted(slices.Values(hostIndexes)) {
		hosts[hostIndexes[index]].Roles[stages[index]] = none
		hosts[sortedIndex].Roles[stages[index]] = active
	}
}

// planActiveCounts gives the spare hosts to the stages with the fewest shards. Among equals it prefers
// one that already has the further shard, and then the one with the most workers.
func planActiveCounts(hosts []*Host, stages []Stage, limits Limits) []int {
	counts := slices.Repeat([]int{1}, len(hosts[0].Roles))
	spareCount := -len(counts)
	for _, h := range hosts {
		if h.IsDedicated {
			spareCount++
		}
	}
	for range spareCount {
		bestStage, bestKey := -1, []int(nil)
		for stage, count := range counts {
			workerCount, presentCount := stages[stage].countUsedWorkers(hosts, stage), 0
			if countRole(hosts, stage, active) > count {
				presentCount = 1
			}
			key := []int{-count, presentCount, workerCount}
			isJustified := limits.allowsShards(count+1, workerCount, sumActiveLoad(hosts, stage), presentCount == 1)
			if (isJustified || presentCount == 1 && stages[stage].KeepsShards) && slices.Compare(key, bestKey) > 0 {
				bestStage, bestKey = stage, key
			}
		}
		if bestStage < 0 {
			break
		}
		counts[bestStage]++
	}
	return counts
}

// resize gives role to count hosts, if there are enough.
func resize(hosts []*Host, stage int, role wire.ShardRole, count int) {
	present := countRole(hosts, stage, role)
	for ; present > count; present-- {
		findCostliest(hosts, stage, role).Roles[stage] = role - 1
	}
	for ; present < count; present++ {
		if cheapest := findCheapest(hosts, stage, role, nil); cheapest != nil {
			cheapest.Roles[stage] = role
		}
	}
}

// improve gives role to a host with less other work, and reports whether there was one. A former
// active shard becomes the standby, and so serves the stage until the workers have reached the new one.
func improve(hosts []*Host, stage int, role wire.ShardRole) bool {
	source := findCostliest(hosts, stage, role)
	target := findCheapest(hosts, stage, role, source)
	if source == nil || target == nil || target.IsSuspect && !source.IsFaulty || source.computeRoleCost(hosts, stage, role, nil)-target.computeRoleCost(hosts, stage, role, source) < minGain {
		return false
	}
	source.Roles[stage], target.Roles[stage] = role-1, role
	return true
}

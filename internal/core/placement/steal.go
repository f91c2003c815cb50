package placement

// This file moves shards off machines whose hypervisor withholds their CPUs. The numbers are from journal/shard-steal.md.

const (
	// Ratios count with their squares, since short waits are harmless until they build a queue. A move pays if the source's square
	// is at least stealFactor times the target's, plus stealMargin. That takes a ratio of 0.32, and hosts on one machine are too similar.
	stealFactor, stealMargin = 3, 0.1
	// Below minStealLoad for all hosts together, steal is the delay of a few wake-ups, and changes by the second.
	minStealLoad = 0.1
)

// avoidSteal moves the active shard of stage that has the most steal, and reports whether it has. The target
// has no more other work than the source: two stages on one host delay requests more than the steal does.
func avoidSteal(hosts []*Host, stage int) bool {
	var source, target *Host
	totalLoad := 0.0
	for _, h := range hosts {
		totalLoad += h.Load
		if h.Roles[stage] == active && (source == nil || h.StealRatio > source.StealRatio) {
			source = h
		}
	}
	if source == nil || totalLoad < minStealLoad {
		return false
	}
	maxCost := source.computeRoleCost(hosts, stage, active, nil) + minGain/4.0
	for _, h := range hosts {
		isEligible := h.Roles[stage] != active && !h.IsSuspect && h.computeRoleCost(hosts, stage, active, source) <= maxCost
		if isEligible && (target == nil || h.StealRatio < target.StealRatio) {
			target = h
		}
	}
	if target == nil || source.StealRatio*source.StealRatio < stealFactor*target.StealRatio*target.StealRatio+stealMargin {
		return false
	}
	source.Roles[stage], target.Roles[stage] = standby, active
	return true
}

package checker

import (
	"maps"
	"math/bits"
	"slices"

	"example.com/vireo/internal/bench/history"
)

// Each part of a split request continues its chain of nonces, and the join continues that of part 0. So the effects of
// part 0 are checked with those of the whole request, and those of any other as a branch from the split.

// groupEffectsByPart puts the effects of the whole request at 0.
func groupEffectsByPart(effects []*history.Effect) map[uint32][]*history.Effect {
	groups := map[uint32][]*history.Effect{}
	for _, effect := range effects {
		groups[effect.PartIndex] = append(groups[effect.PartIndex], effect)
	}
	return groups
}

// checkSplitEffects is checkEffects for a request that the workload splits.
func (c *requestCheck) checkSplitEffects(result []byte, completedCount int) {
	partStages, groups := c.submission.PartStages, groupEffectsByPart(c.effects)
	start, end := bits.TrailingZeros32(partStages), bits.Len32(partStages)
	if completedCount < end { // the outcome names the stages of only one part
		completedCount = min(completedCount, start)
	}
	execution := c.checkExecution(groups[0], result, 0, completedCount)
	joinedCount := 0
	if len(execution) > end*wordBytes { // an effect of the join or a later stage
		joinedCount = end
	}
	for index := range c.submission.PartCount {
		effects := groups[index]
		delete(groups, index)
		if index == 0 {
			continue
		}
		if slices.ContainsFunc(effects, func(effect *history.Effect) bool { return partStages>>effect.Stage&1 == 0 }) {
			c.report(ruleWrongEffect, "part %d has an effect outside its stages", index)
		}
		c.checkExecution(effects, execution[:min(len(execution), start*wordBytes)], start, min(max(completedCount, joinedCount), end))
	}
	if len(groups) > 0 {
		c.report(ruleWrongEffect, "the parts %v have effects, but the request has %d", slices.Sorted(maps.Keys(groups)), c.submission.PartCount)
	}
}

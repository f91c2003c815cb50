package plan

import (
	"cmp"
	"math"
	"slices"
)

// maxSimulatedPools bounds the searches for one policy. Further pools are estimated from those.
const maxSimulatedPools = 48

// estimateSize counts at least one replica for each stage in use.
func (p *poolModel) estimateSize() (replicas float64) {
	minima := p.listMinimumReplicas()
	for stage, demand := range p.computeDemand(typicalRunShare, p.estimatePeakFactor()) {
		replicas += max(demand, float64(minima[stage]))
	}
	return replicas
}

// stratifyPools returns at most limit groups of pools of similar size, which have similar sums.
// The middle pool of a group represents it. Within the limit, each pool is a group, in order.
func stratifyPools(pools []*poolModel, limit int) (strata [][]*poolModel) {
	if len(pools) <= limit {
		return slices.Collect(slices.Chunk(pools, 1))
	}
	sizes, remaining := map[*poolModel]float64{}, 0.0
	for _, pool := range pools {
		sizes[pool] = pool.estimateSize()
		remaining += sizes[pool]
	}
	pools = slices.SortedStableFunc(slices.Values(pools), func(a, b *poolModel) int { return cmp.Compare(sizes[b], sizes[a]) })
	for len(pools) > 0 {
		count, stratumCount := 0, limit-len(strata)
		target := remaining - remaining/float64(stratumCount)
		for count < len(pools) && (remaining > target || stratumCount == 1) {
			remaining -= sizes[pools[count]]
			count++
		}
		strata, pools = append(strata, pools[:count]), pools[count:]
	}
	return strata
}

func getRepresentative(stratum []*poolModel) *poolModel { return stratum[len(stratum)/2] }

// extrapolateSizing returns the sum over a stratum, given the sizing of its representative.
func extrapolateSizing(sizing Sizing, stratum []*poolModel) Sizing {
	if len(stratum) == 1 {
		return sizing
	}
	measured := float64(sumCounts(sizing.ReplicasPerStage))
	correction := measured / getRepresentative(stratum).estimateSize()
	sizing.ReplicasPerStage = make([]int, len(sizing.ReplicasPerStage))
	for _, pool := range stratum {
		replicas := math.Round(correction * pool.estimateSize())
		for stage, count := range apportion(int(replicas), pool.listMinimumReplicas(), pool.fitDemand(replicas)) {
			sizing.ReplicasPerStage[stage] += count
		}
	}
	for index := range sizing.Curve {
		point := &sizing.Curve[index]
		point.Replicas = int(float64(point.Replicas*sumCounts(sizing.ReplicasPerStage)) / measured)
	}
	return sizing
}

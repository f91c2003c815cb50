package workload

import "slices"

// Fleet is the number of replicas in each cell, pool and stage, indexed in that
// order. Only the policies that partition their workers have more than one pool.
// All cells share the replicas: a replica's cell is only the one that it first connects to.
type Fleet [][][]int

// CountPerStage returns the replicas of each stage, over all cells and pools.
func (f Fleet) CountPerStage() []int { return sumColumns(slices.Concat(f...)) }

// CountReplicas returns the size of the fleet.
func (f Fleet) CountReplicas() int { return sumCounts(f.CountPerStage()) }

func (f Fleet) countPools() int {
	if len(f) == 0 {
		return 0
	}
	return len(f[0])
}

// countPoolReplicas returns the replicas of each stage in pool, over all cells.
func (f Fleet) countPoolReplicas(pool int) []int {
	var rows [][]int
	for _, pools := range f {
		rows = append(rows, pools[pool])
	}
	return sumColumns(rows)
}

// sumColumns returns nil without rows.
func sumColumns(rows [][]int) []int {
	if len(rows) == 0 {
		return nil
	}
	sums := make([]int, len(rows[0]))
	for _, row := range rows {
		for column, count := range row {
			sums[column] += count
		}
	}
	return sums
}

func sumCounts(counts []int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

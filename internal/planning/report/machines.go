package report

import (
	"math"

	"gonum.org/v1/gonum/floats"

	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/planning/workload"
)

// SetLayout says which stages of the fleet share their workers.
func (c *Collector) SetLayout(layout workload.Layout) { c.layout = layout }

// divideByWork gives each stage of group a part of their replicas in proportion to its busy time, unless none was busy.
func (c *Collector) divideByWork(replicas []float64, group route.Set) {
	var totalMicros, totalReplicas float64
	for stage := range group.All() {
		totalMicros += float64(c.stages[stage].busyMicros)
		totalReplicas += replicas[stage]
	}
	if totalMicros == 0 {
		return
	}
	for stage := range group.All() {
		replicas[stage] = totalReplicas * float64(c.stages[stage].busyMicros) / totalMicros
	}
}

// roundShares keeps the sum of shares, if that is a whole number.
func roundShares(shares []float64) []int {
	counts, previous := make([]int, len(shares)), 0
	for index, sum := range floats.CumSum(make([]float64, len(shares)), shares) {
		counts[index] = int(math.Round(sum)) - previous
		previous += counts[index]
	}
	return counts
}

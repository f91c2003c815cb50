package report

import (
	"math"

	"gonum.org/v1/gonum/floats"
)

// SetMachineCount says that the fleet is that many machines, which host all stages. 0 means workers of one stage.
func (c *Collector) SetMachineCount(count int) { c.machineCount = count }

// divideByWork returns the replicas of each stage if all stages share their sum: a part in proportion to its busy time.
// It returns replicas if no stage was busy.
func (c *Collector) divideByWork(replicas []float64) []float64 {
	shares := make([]float64, len(c.stages))
	for stage := range shares {
		shares[stage] = float64(c.stages[stage].busyMicros)
	}
	totalMicros := floats.Sum(shares)
	if totalMicros == 0 {
		return replicas
	}
	floats.Scale(floats.Sum(replicas)/totalMicros, shares)
	return shares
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

package plan

import (
	"slices"

	"example.com/vireo/internal/planning/report"
)

// bottleneckGrowth is the share of its replicas that a bottleneck gains, beside one.
const bottleneckGrowth = 0.02

// unitMinimum is the fewest replicas that a split gives a unit.
type unitMinimum struct {
	count int
	// fleetSize is that of the run which suggested count, or 0. In a smaller fleet the minimum
	// shrinks in proportion, because that run may have failed for another reason.
	fleetSize int
}

func (m unitMinimum) getCount(replicas int) int {
	if replicas >= m.fleetSize {
		return m.count
	}
	return (m.count*replicas + m.fleetSize - 1) / m.fleetSize
}

func listFixedMinima(counts []int) (minima []unitMinimum) {
	for _, count := range counts {
		minima = append(minima, unitMinimum{count: count})
	}
	return minima
}

// relieveBottleneck takes a run that failed with counts. It raises the minimum of the unit at which the
// requests of the worst stream queued longest, so that the next split takes replicas from the others.
func (s *splitter) relieveBottleneck(run *report.Report, counts [][]int) {
	worstName := run.FindWorstStream().Name
	for pool, model := range s.pools {
		index := slices.IndexFunc(model.streams, func(stream streamModel) bool { return stream.Name == worstName })
		if index < 0 {
			continue
		}
		bottleneck, longestMs := -1, 0.0
		for unit, visitShare := range model.streams[index].visitShares {
			if queueMs := visitShare * run.Stages[unit].MeanQueueMs; queueMs > longestMs {
				bottleneck, longestMs = unit, queueMs
			}
		}
		if bottleneck >= 0 {
			s.minima[pool][bottleneck] = unitMinimum{1 + int((1+bottleneckGrowth)*float64(counts[pool][bottleneck])), run.Replicas}
		}
	}
}

// adoptCounts replaces the minima by the fewest that make counts the split of its total.
func (s *splitter) adoptCounts(counts [][]int) {
	s.resetMinima()
	replicas := sumCounts(slices.Concat(counts...))
	for pool, modelled := range s.divide(replicas) {
		for unit := range modelled {
			if counts[pool][unit] > modelled[unit] {
				s.minima[pool][unit] = unitMinimum{counts[pool][unit], replicas}
			}
		}
	}
}

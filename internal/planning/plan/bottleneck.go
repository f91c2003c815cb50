package plan

import (
	"slices"

	"example.com/vireo/internal/planning/report"
)

// bottleneckGrowth is the share of its replicas that a bottleneck gains, beside one.
const bottleneckGrowth = 0.02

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
			s.minima[pool][bottleneck] = 1 + int((1+bottleneckGrowth)*float64(counts[pool][bottleneck]))
		}
	}
}

// adoptCounts replaces the minima by the fewest that make counts the split of its total.
func (s *splitter) adoptCounts(counts [][]int) {
	s.resetMinima()
	for pool, modelled := range s.divide(sumCounts(slices.Concat(counts...))) {
		for unit := range modelled {
			if counts[pool][unit] > modelled[unit] {
				s.minima[pool][unit] = counts[pool][unit]
			}
		}
	}
}

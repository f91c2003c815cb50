// Package plan sizes fleets: it divides a number of replicas between stages,
// and searches by simulation for the fewest replicas that hold a workload.
//
// A split depends on mean rates, deadlines and cost curves, and between the
// pools of a baseline also on how bursty each pool is. It never depends on a
// run's seed, events or faults. A search corrects it by the queues of the runs that fail.
package plan

import (
	"fmt"
	"math"
	"slices"

	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/planning/baseline"
	"example.com/vireo/internal/planning/workload"
)

// Split divides replicas between cells, the policy's pools and stages.
func Split(w *workload.Workload, policy string, replicas, cellCount int) (workload.Fleet, error) {
	s, err := newSplitter(w, policy, cellCount)
	if err != nil {
		return nil, err
	}
	if minimum := s.sumMinima(replicas); replicas < minimum {
		return nil, fmt.Errorf("%d replicas are too few: %d stages in %d pools need at least %d", replicas, len(w.Stages), len(s.pools), minimum)
	}
	return spreadOverCells(s.divide(replicas), cellCount), nil
}

// splitter divides fleets by the pools' models, within limits that a search may set.
type splitter struct {
	pools []*poolModel
	// estimates is indexed by pool, and minima by pool and stage.
	estimates []float64
	minima    [][]unitMinimum
}

func newSplitter(w *workload.Workload, policy string, cellCount int) (*splitter, error) {
	pools, err := newPoolModels(w, policy, cellCount)
	s := &splitter{pools: pools}
	for _, pool := range pools {
		s.estimates = append(s.estimates, pool.estimateReplicas())
	}
	s.resetMinima()
	return s, err
}

func (s *splitter) resetMinima() {
	s.minima = nil
	for _, pool := range s.pools {
		s.minima = append(s.minima, listFixedMinima(pool.listMinimumReplicas()))
	}
}

// listMinima returns the minima in a fleet of replicas, by pool and stage.
func (s *splitter) listMinima(replicas int) [][]int {
	counts := make([][]int, len(s.pools))
	for pool, minima := range s.minima {
		for _, minimum := range minima {
			counts[pool] = append(counts[pool], minimum.getCount(replicas))
		}
	}
	return counts
}

func (s *splitter) sumMinima(replicas int) int {
	return sumCounts(slices.Concat(s.listMinima(replicas)...))
}

// divide returns the counts by pool and stage. replicas must be at least sumMinima.
func (s *splitter) divide(replicas int) [][]int {
	minima := s.listMinima(replicas)
	poolMinima, counts := make([]int, len(s.pools)), make([][]int, len(s.pools))
	for i := range s.pools {
		poolMinima[i] = sumCounts(minima[i])
	}
	for i, poolReplicas := range apportion(replicas, poolMinima, s.estimates) {
		counts[i] = apportion(poolReplicas, minima[i], s.pools[i].fitDemand(float64(poolReplicas)))
	}
	return counts
}

// SplitStages divides each stage's replicas between cells and the policy's pools.
func SplitStages(w *workload.Workload, policy string, replicasPerStage []int, cellCount int) (workload.Fleet, error) {
	pools, err := newPoolModels(w, policy, cellCount)
	if err != nil {
		return nil, err
	}
	counts, demands := make([][]int, len(pools)), make([][]float64, len(pools))
	for i, pool := range pools {
		demands[i] = pool.fitDemand(pool.estimateReplicas())
	}
	for stage, replicas := range replicasPerStage {
		minima, weights := make([]int, len(pools)), make([]float64, len(pools))
		for i, pool := range pools {
			minima[i], weights[i] = pool.listMinimumReplicas()[stage], demands[i][stage]
		}
		if w.Stages[stage].Group != "" && len(pools) == 1 {
			clear(minima) // it can use the replicas of the others
		}
		if minimum := sumCounts(minima); replicas < minimum {
			return nil, fmt.Errorf("stage %q has %d replicas, but needs at least %d, one in each pool", w.Stages[stage].Name, replicas, minimum)
		}
		for i, count := range apportion(replicas, minima, weights) {
			counts[i] = append(counts[i], count)
		}
	}
	return spreadOverCells(counts, cellCount), nil
}

// EstimateReplicas returns, without simulating, a fleet size that is likely to
// hold the workload with room to spare.
func EstimateReplicas(w *workload.Workload, policy string, cellCount int) (int, error) {
	pools, err := newPoolModels(w, policy, cellCount)
	total := 0
	for _, pool := range pools {
		total += max(int(math.Ceil(pool.estimateReplicas())), pool.countUsedStages())
	}
	if total > maxReplicas {
		return 0, fmt.Errorf("the workload needs about %d replicas, above the limit of %d", total, maxReplicas)
	}
	return total, err
}

func newPoolModels(w *workload.Workload, policy string, cellCount int) ([]*poolModel, error) {
	if cellCount < 1 {
		return nil, fmt.Errorf("cells must be at least 1, got %d", cellCount)
	}
	poolOfStream, err := baseline.AssignPools(w.Chain(policy))
	if err != nil {
		return nil, err
	}
	var pools []*poolModel
	for stream, pool := range poolOfStream {
		for len(pools) <= pool {
			pools = append(pools, &poolModel{workload: w, isDeadlinePolicy: scheduler.IsDeadlinePolicy(policy)})
		}
		pools[pool].addStream(stream)
	}
	return pools, nil
}

// spreadOverCells deals out the replicas of each pool and stage in turn. A replica serves all
// cells, and only asks its own for the dispatcher.
func spreadOverCells(counts [][]int, cellCount int) workload.Fleet {
	fleet := make(workload.Fleet, cellCount)
	for cell := range fleet {
		for _, stages := range counts {
			fleet[cell] = append(fleet[cell], make([]int, len(stages)))
		}
	}
	assignedCount := 0
	for pool, stages := range counts {
		for stage, count := range stages {
			for range count {
				fleet[assignedCount%cellCount][pool][stage]++
				assignedCount++
			}
		}
	}
	return fleet
}

// apportion divides total in proportion to weights, with at least minima. Every further
// count goes where the weight per count is highest, which minimizes the highest load.
func apportion(total int, minima []int, weights []float64) []int {
	counts := slices.Clone(minima)
	for range total - sumCounts(minima) {
		highest := 0
		for i := range weights {
			if counts[highest] == 0 || weights[i]*float64(counts[highest]) > weights[highest]*float64(counts[i]) {
				highest = i
			}
		}
		counts[highest]++
	}
	return counts
}

func sumCounts(counts []int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

package scheduler

import (
	"slices"
	"time"
)

// SetLinkedWorkers reports the Pool, the Version and the Machine of every worker that could join the stage, whichever
// shard it serves. The streams of a pool without any use the first pool that has one.
func (s *Stage) SetLinkedWorkers(now time.Duration, workers []WorkerOptions) {
	s.linkedWorkers = workers
	if servingPools := s.computeServingPools(); !slices.Equal(servingPools, s.servingPools) {
		s.servingPools = servingPools
		s.reassignRequests(now, s.pools...)
	}
}

func (s *Stage) computeServingPools() []int {
	poolCount := 1
	for _, index := range s.poolOfStream {
		poolCount = max(poolCount, index+1)
	}
	hasWorkers := make([]bool, poolCount)
	for _, worker := range s.linkedWorkers {
		hasWorkers[resolvePoolIndex(worker.Pool, poolCount)] = true
	}
	servingPools, fallback := make([]int, poolCount), slices.Index(hasWorkers, true)
	for index := range servingPools {
		servingPools[index] = index
		if !hasWorkers[index] && fallback >= 0 {
			servingPools[index] = fallback
		}
	}
	return servingPools
}

// resolvePoolIndex puts a worker in pool 0 if the policy has no pool with its index.
func resolvePoolIndex(index, poolCount int) int {
	if index < 0 || index >= poolCount {
		return 0
	}
	return index
}

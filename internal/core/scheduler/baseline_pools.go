package scheduler

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// AssignPools returns, for each stream of chain, the worker pool that serves it
// under the chain's policy. Pools are numbered from 0, without gaps.
func AssignPools(chain *pb.Chain) ([]int, error) {
	s, err := New(Config{Chain: chain})
	if err != nil {
		return nil, err
	}
	pools := make([]int, len(chain.GetStreams()))
	for stream := range pools {
		pools[stream] = s.policy.selectPool(stream)
	}
	return pools, nil
}

func assignSilos(chain *pb.Chain) []int {
	pools := make([]int, len(chain.GetStreams()))
	for stream := range pools {
		pools[stream] = stream
	}
	return pools
}

// assignTiers groups streams by the first limit that their deadline does not
// exceed. A tier without streams gets no pool.
func assignTiers(chain *pb.Chain, limitsMs ...float64) []int {
	slices.Sort(limitsMs)
	pools := make([]int, len(chain.GetStreams()))
	for index, stream := range chain.GetStreams() {
		pools[index], _ = slices.BinarySearch(limitsMs, float64(stream.GetDeadlineUs())/1000)
	}
	usedTiers := slices.Compact(slices.Sorted(slices.Values(pools)))
	for index, tier := range pools {
		pools[index] = slices.Index(usedTiers, tier)
	}
	return pools
}

package scheduler

import pb "example.com/vireo/api/vireov1"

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

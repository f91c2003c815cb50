package baseline

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
)

func assignSilos(chain *pb.Chain) []int {
	pools := make([]int, len(chain.GetStreams()))
	for stream := range pools {
		pools[stream] = stream
	}
	return pools
}

// assignTiers groups streams by the first of the ascending limits that their deadline does not
// exceed. A tier without streams gets no pool.
func assignTiers(chain *pb.Chain, limitsMs []float64) []int {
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

package plan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSampledPoolsAddUpToAllPools(t *testing.T) {
	w := loadSmallWorkload(t)
	template := w.Streams[0]
	w.Streams = nil
	for index := range 1000 {
		template.Name, template.Rate = fmt.Sprint("team-", index), 100_000/float64(index+1)
		w.Streams = append(w.Streams, template)
	}
	pools, err := newPoolModels(w, "silo", 1)
	require.NoError(t, err)
	// This stands for a search, whose result is not proportional to the estimate.
	sizePool := func(pool *poolModel) []int { return []int{1 + int(pool.streams[0].Rate/200), 2} }
	var expected, actual int
	for _, pool := range pools {
		expected += sumCounts(sizePool(pool))
	}
	strata := stratifyPools(pools, maxSimulatedPools)
	require.LessOrEqual(t, len(strata), maxSimulatedPools)
	require.Len(t, slices.Concat(strata...), len(pools))
	for _, stratum := range strata {
		actual += sumCounts(extrapolateSizing(Sizing{ReplicasPerStage: sizePool(getRepresentative(stratum))}, stratum).ReplicasPerStage)
	}
	require.InEpsilon(t, expected, actual, 0.02)
}

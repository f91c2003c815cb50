package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

func TestPlanningSeedsHaveHigherPeaksThanMostOthers(t *testing.T) {
	t.Parallel()
	w, err := workload.LoadBuiltin("noisy")
	require.NoError(t, err)
	w = selectPeak(w, chooseRunSeconds(w, 1))
	seeds, err := selectSeeds(sim.Config{Workload: w}, 1, 3)
	require.NoError(t, err)
	require.Len(t, seeds, 3)

	w.Seed = seeds[0]
	selectedPeak, higherCount := computePeakBacklog(w), 0
	for w.Seed = range uint64(20) {
		if computePeakBacklog(w) > selectedPeak {
			higherCount++
		}
	}
	require.LessOrEqual(t, higherCount, 2, "of 20 other seeds have a higher peak")
}

func TestPlanningSeedsHaveTheContentionOfAMedianRun(t *testing.T) {
	config := sim.Config{Workload: loadWorkload(t, "demo"), Platform: sim.NewSharedPlatform()}
	seeds, err := selectSeeds(config, 4, 3)
	require.NoError(t, err)

	others := make([]float64, 2000)
	for seed := range others {
		config.Workload.Seed = uint64(seed)
		others[seed] = config.ComputeContention(4)
	}
	slices.Sort(others)
	for _, config.Workload.Seed = range seeds {
		require.InEpsilon(t, others[len(others)/2], config.ComputeContention(4), 0.1)
	}
}

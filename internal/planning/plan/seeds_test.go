package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

func TestPlanningSeedsHaveHigherPeaksThanMostOthers(t *testing.T) {
	t.Parallel()
	w, err := workload.LoadBuiltin("noisy")
	require.NoError(t, err)
	w = selectPeak(w, chooseRunSeconds(w, 1))
	seeds, err := selectSeeds(w, 3)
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

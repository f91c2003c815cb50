package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

func TestReachableSizesCoverEveryPathOfABisection(t *testing.T) {
	for threshold := 6; threshold <= 400; threshold++ {
		sizes := bracket{failing: 5, current: 50, limit: 400, step: firstStep}
		reachable := sizes.listReachable(lookaheadDepth, 0)
		require.LessOrEqual(t, len(reachable), 1<<lookaheadDepth-1)
		for range lookaheadDepth {
			require.Contains(t, reachable, sizes.current)
			if sizes.advance(sizes.current >= threshold, 0) {
				break
			}
		}
	}
}

func TestLookaheadFindsTheFleetOfASequentialSearch(t *testing.T) {
	t.Parallel()
	config := sim.Config{Workload: loadSmallWorkload(t), Platform: sim.NewLocalPlatform(), StopsAtFailure: true}
	config.Layout = workload.Layout{SlotCount: 2, HostsAllStages: true}
	listSteps := func(stepsAtOnce int) (steps []string) {
		splitter, err := newSplitter(config.Workload, "", 1)
		require.NoError(t, err)
		search := Search{Config: config, CellCount: 1, Seeds: []uint64{1}, Start: 3, trials: new(trialRunner)}
		search.OnTrial = func(trial Trial) { steps = append(steps, trial.String()) }
		state := &searchState{Search: search, splitter: splitter, stepsAtOnce: stepsAtOnce}
		require.NoError(t, state.searchFromEstimate(t.Context()))
		return steps
	}
	expected := listSteps(1)
	require.Greater(t, len(expected), 1)
	require.Equal(t, expected, listSteps(lookaheadDepth))
}

package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/sim"
)

func TestTuningNeverNeedsMoreReplicas(t *testing.T) {
	t.Parallel()
	search := Search{Config: sim.Config{Workload: loadSmallWorkload(t), Policy: "fifo", Platform: sim.NewLocalPlatform()}, CellCount: 1, Seeds: []uint64{1}}
	untuned, err := search.FindMinimum(t.Context())
	require.NoError(t, err)
	triedPolicies := map[string]bool{}
	search.TunesBaseline, search.OnTrial = NewOptions().TunesBaseline, func(trial Trial) { triedPolicies[trial[0].Policy] = true }
	tuned, err := search.FindMinimum(t.Context())
	require.NoError(t, err)
	require.True(t, tuned.Holds())
	require.LessOrEqual(t, tuned[0].Replicas, untuned[0].Replicas)
	require.Len(t, triedPolicies, len(ListParameterSets("fifo")))
}

func TestTiersGetLimitsThatFitTheDeadlines(t *testing.T) {
	w := loadSmallWorkload(t)
	w.Streams[0].DeadlineMs, w.Streams[1].DeadlineMs = 1000, 8000
	poolings, err := listPoolings(w, "tiers")
	require.NoError(t, err)
	require.Equal(t, []string{"tiers", "tiers:tight_ms=2000,medium_ms=4000"}, poolings)
	require.Contains(t, ListParameterSets(poolings[1]), poolings[1]+",share=0.68")
	require.Len(t, ListParameterSets("tiers:share=0.5"), 1)

	w.Streams[0].DeadlineMs = 100
	poolings, err = listPoolings(w, "tiers")
	require.NoError(t, err)
	require.Equal(t, []string{"tiers"}, poolings, "the default limits separate these streams too")
}

package plan

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

func TestGroupsEndAtEffectsAndAtSmallBatchLimits(t *testing.T) {
	options := NewOptions()
	options.Platform.RoundTrip = 3 * time.Millisecond
	for expected, modify := range map[string]func(stages []workload.Stage){
		"decode..redact":                func([]workload.Stage) {},
		"decode..scan,classify..redact": func(stages []workload.Stage) { stages[2].MaxBatch = 2 },
		"extract..redact":               func(stages []workload.Stage) { stages[1].Effect = "at_most_once" },
		"": func(stages []workload.Stage) {
			for index := range stages {
				stages[index].Effect = "idempotent"
			}
		},
	} {
		w := loadWorkload(t, "reference")
		modify(w.Stages)
		groups, err := chooseGroups(w, &options)
		require.NoError(t, err)
		require.Equal(t, expected, groups)
		require.Len(t, w.ListUnits(), len(w.Stages))
	}
}

func newFusionOptions() Options {
	options := NewOptions()
	options.Policies, options.RunCount, options.RequestsPerRun, options.AdvisesFusion = options.Policies[:1], 1, 1000, true
	return options
}

// loadSparseWorkload returns six stages that one replica could serve.
func loadSparseWorkload(t *testing.T) *workload.Workload {
	t.Helper()
	w := loadWorkload(t, "demo")
	w.Streams, w.DurationSeconds = w.Streams[1:2], 30
	w.Streams[0].Rate, w.Streams[0].DeadlineMs = 3, 1500
	return w
}

func TestFusionIsAdvisedOnlyWhereItSavesReplicas(t *testing.T) {
	t.Parallel()
	unbatchable := loadSmallWorkload(t)
	unbatchable.Stages[1].MaxBatch = 1
	for expected, w := range map[string]*workload.Workload{
		"2 replicas hold with --fuse decode..redact, split as 1,1": loadSparseWorkload(t),
		"Fusing stages saves little or nothing":                    unbatchable,
	} {
		plan, err := Build(t.Context(), w, newFusionOptions())
		require.NoError(t, err)
		var text strings.Builder
		require.NoError(t, plan.WriteText(&text))
		require.Contains(t, text.String(), expected)
	}
}

func TestInfeasibleChainNamesTheGroupsThatWouldHold(t *testing.T) {
	t.Parallel()
	options := newFusionOptions()
	options.Platform.RoundTrip, options.Platform.Jitter = 50*time.Millisecond, 0
	w := loadSparseWorkload(t)
	w.Streams[0].DeadlineMs = 400
	_, err := Build(t.Context(), w, options)
	require.ErrorIs(t, err, ErrInfeasible)
	require.ErrorContains(t, err, "replicas hold with --fuse decode..redact")
}

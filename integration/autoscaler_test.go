package integration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/planning/workload"
)

// The fleet that results depends on the machine's speed, so the test asserts only that resizing it breaks no promise.
func TestBenchUnderAnAutoscalerKeepsThePromises(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	w := loadWorkload(t, 3)
	result, err := bench.RunLocal(t.Context(), bench.Options{Workload: w}, bench.Local{
		Fleet: workload.Fleet{{{6, 1, 6, 1}}}, Binary: clustertest.BuildBinary(t), MaxOvertime: time.Minute,
		Autoscaler: workload.Autoscaler{Interval: time.Second, StartDelay: 500 * time.Millisecond},
	})
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.Positive(t, result.OnTime+result.Late)
	require.Positive(t, result.ReplicaHours)
}

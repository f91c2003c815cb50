package calibration

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/sim"
)

func TestSolveNonNegative(t *testing.T) {
	require.InDeltaSlice(t, []float64{2, 3}, solveNonNegative([][]float64{{0.5, 0}, {0.2, 0.2}, {0.05, 0.3}}), 1e-9)
	// Without the bound, the factors would be 2 and -1.
	require.InDeltaSlice(t, []float64{0.6, 0}, solveNonNegative([][]float64{{1, 1}, {2, 3}}), 1e-9)
}

func TestFitRecoversTheCostsOfItsMeasurements(t *testing.T) {
	expected := sim.NewMeasuredCosts()
	var samples []Sample
	for index, divisor := range []int{2, 3, 5, 8, 12} {
		sample := Sample{Case: Case{"demo", divisor, 256 << (index * index % 5), newMachines(1 + index), 1 + index%2, 2 + index%2, index < 4}}
		config, err := sample.buildConfig()
		require.NoError(t, err)
		config.Platform.Costs = expected
		_, usage, err := sim.Measure(t.Context(), config)
		require.NoError(t, err)
		m, activities := &sample.Measured, usage.ListRoles()
		for role, cores := range []*float64{&m.LeaderCores, &m.FollowerCores, &m.DispatcherCores, &m.GatewayCores, &m.WorkerCores} {
			*cores = expected.ListRoles()[role].ComputeCores(activities[role])
		}
		samples = append(samples, sample)
	}
	samples[4].Measured.LeaderCores *= 10 // it is not fitted
	actual, err := Fit(t.Context(), samples, expected)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestMeasureKeepsAStoredResult(t *testing.T) {
	directory, selected, expected := t.TempDir(), ListCases()[0], Measurement{LeaderCores: 7}
	require.NoError(t, report.WriteJSON(filepath.Join(directory, selected.String()+".json"), expected))
	actual, err := selected.Measure(t.Context(), directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestEveryCaseIsValid(t *testing.T) {
	for _, listed := range ListCases() {
		config, err := listed.buildConfig()
		require.NoError(t, err, listed)
		require.NoError(t, config.Workload.Validate(), listed)
	}
}

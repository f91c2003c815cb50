package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

func newShortConfig(t *testing.T) Config {
	t.Helper()
	config := newDemoConfig(t)
	config.Workload.WarmupSeconds, config.Workload.DurationSeconds = 2, 3
	config.Platform.Costs = NewMeasuredCosts()
	return config
}

// The expected sizes are those of real clusters, from `vireo bench calibrate`.
func TestBytesPerRequestAreThoseOfARealCluster(t *testing.T) {
	t.Parallel()
	for expectedBytes, layout := range map[float64]workload.Layout{11_200: {}, 7100: {SlotCount: 4, HostsAllStages: true}} {
		config := newShortConfig(t)
		config.Layout = layout
		result, usage, err := Measure(t.Context(), config)
		require.NoError(t, err)
		require.InEpsilon(t, expectedBytes, usage.SumBytesBetweenNodes()*result.DurationSeconds/float64(result.Offered), 0.15)
		require.Positive(t, result.CPUMicrosPerRequest.Log)
	}
}

func TestCostsOfLeadersDispatchersAndWorkersLimitTheThroughput(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"none", "leader", "dispatcher", "worker"} {
		config := newShortConfig(t)
		costs := &config.Platform.Costs
		if cost := map[string]*Cost{"leader": &costs.Leader, "dispatcher": &costs.Dispatcher, "worker": &costs.Worker}[role]; cost != nil {
			cost.KiBMicros = 10_000
		}
		config.StopsAtFailure = true
		result, err := Run(t.Context(), config)
		require.NoError(t, err)
		require.Equal(t, role == "none", result.Holds, role)
	}
}

func TestParseCostsNamesAnInvalidValue(t *testing.T) {
	for encoded, expected := range map[string]string{
		`{"leader": {"item_us": -1}}`: "cost is -1", `{"leader": {"loop_share": 2}}`: "loop_share is 2", `{"leaders": {}}`: `unknown field "leaders"`,
	} {
		_, err := ParseCosts([]byte(encoded))
		require.ErrorContains(t, err, expected)
	}
}

package testbed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

func TestWorkersGetTheWorkloadWithoutItsRateSeries(t *testing.T) {
	ramp, err := workload.LoadBuiltin("demo")
	require.NoError(t, err)
	require.NoError(t, ramp.RampUp(0.2))
	_, simulation, err := NewOptions(ramp, "", workload.Fleet{{{1, 1, 1, 1, 1, 1}}}, "")
	require.NoError(t, err)
	parsed, err := workload.Parse(simulation.workloadJSON)
	require.NoError(t, err)
	require.Nil(t, parsed.Streams[0].RateSeries)
	require.NotNil(t, ramp.Streams[0].RateSeries)
}

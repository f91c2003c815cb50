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
	_, simulation, err := NewOptions(ramp, "", workload.Fleet{{{1, 1, 1, 1, 1, 1}}}, workload.Layout{}, "")
	require.NoError(t, err)
	parsed, err := workload.Parse(simulation.workloadJSON)
	require.NoError(t, err)
	require.Nil(t, parsed.Streams[0].RateSeries)
	require.NotNil(t, ramp.Streams[0].RateSeries)
}

func TestMachinesHostEveryStageUnderTheirNominalOne(t *testing.T) {
	w, err := workload.LoadBuiltin("demo")
	require.NoError(t, err)
	options, _, err := NewOptions(w, "", workload.Fleet{{{2, 2, 2, 2, 2, 2}}}, workload.Layout{SlotCount: 8, HostsAllStages: true}, "")
	require.NoError(t, err)
	require.Len(t, options.Workers, 2)
	for index, worker := range options.Workers {
		require.Equal(t, w.Stages[index].Name, worker.Stage)
		require.Equal(t, 6, worker.SlotCount)
		require.Len(t, worker.Members, len(w.Stages))
	}
}

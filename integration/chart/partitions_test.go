package chart

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachPartitionGetsItsDispatchers(t *testing.T) {
	values := "{log: {cells: 5, members: 3}, dispatcher: {replicas: 2}}"
	objects := renderObjects(t, values)
	require.Contains(t, objects["Deployment/vireo-dispatcher"], "--partition=0")
	require.Contains(t, objects["Deployment/vireo-dispatcher-1"], "--partition=1")
	require.NotContains(t, objects, "Deployment/vireo-dispatcher-2")
	require.Contains(t, objects["Job/vireo-cells"], "add-cells")
	output, err := renderChart(t, values)
	require.NoError(t, err)
	require.Regexp(t, `partition: 0\s+members:\s+- {name: vireo-log-3-0`, output)
	require.Regexp(t, `partition: 1\s+members:\s+- {name: vireo-log-4-0`, output)

	objects = renderObjects(t, "{log: {cells: 5, cellsPerPartition: null}, dispatcher: {replicas: 2}}")
	require.NotContains(t, objects, "Deployment/vireo-dispatcher-1", "the values of an earlier chart")
}

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

func newPartsConfig(t *testing.T, ocrReplicas int) Config {
	config := newDemoConfig(t)
	config.Workload, config.Fleet = loadWorkload(t, "parts"), workload.Fleet{{{2, ocrReplicas, 2, 2, 2, 2}}}
	return config
}

func TestPartsBringTheirWorkToTheStagesBeforeTheJoin(t *testing.T) {
	config := newPartsConfig(t, 14)
	w, result := config.Workload, runAndCheck(t, config)
	require.Zero(t, result.Failed+result.Late+result.Refused)
	for index, stage := range w.Stages {
		expectedReplicas := 0.0
		for _, stream := range w.Streams {
			expectedReplicas += stream.Rate * w.ComputeStageLoads(&stream)[index].ItemMs / 1000
		}
		require.InEpsilon(t, expectedReplicas, result.Stages[index].ReplicaTime.Items, 0.2, stage.Name)
	}
}

func TestPartsThatDoNotFitAreRefusedAtEntry(t *testing.T) {
	result := runAndCheck(t, newPartsConfig(t, 5))
	require.Positive(t, result.Refused)
	require.Less(t, result.Late, result.Accepted/100)
}

func TestPartsOutliveTheirLeader(t *testing.T) {
	config := newPartsConfig(t, 14)
	config.Workload.Faults = loadWorkload(t, "failover").Faults[:1]
	result := runAndCheck(t, config)
	require.Equal(t, result.Accepted, result.OnTime+result.Late+result.Failed)
	require.Less(t, result.Failed, result.Accepted/100)
}

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

func TestSkippedStagesGetOnlyTheRemainingWork(t *testing.T) {
	config := newDemoConfig(t)
	w := config.Workload
	w.Stages[0].Skips = []workload.Skip{
		{Selector: workload.Selector{Probability: 0.5}, SkipTo: "classify"}, {Selector: workload.Selector{Probability: 0.25}, IsFinal: true},
	}
	config.Fleet = workload.Fleet{{{7, 4, 4, 6, 6, 7}}}
	result := runAndCheck(t, config)
	require.Zero(t, result.Failed)
	for index, stage := range w.Stages {
		expectedReplicas := 0.0
		for _, stream := range w.Streams {
			expectedReplicas += stream.Rate * w.ComputeStageLoads(&stream)[index].ItemMs / 1000
		}
		require.InEpsilon(t, expectedReplicas, result.Stages[index].ReplicaTime.Items, 0.2, stage.Name)
	}
}

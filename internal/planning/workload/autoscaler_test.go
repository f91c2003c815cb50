package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScaledStageDelaysStartsAndHoldsThePeak(t *testing.T) {
	autoscaler := Autoscaler{Interval: time.Second, StartDelay: 2 * time.Second, StabilizationWindow: 2 * time.Second}
	stages, runningSlots := make([]ScaledStage, 1), []int{2}
	var workerCounts []int
	for second, desiredCount := range []int{5, 1, 1, 1, 1} {
		now := time.Duration(second) * time.Second
		runningSlots = runningSlots[:stages[0].Decide(autoscaler, now, desiredCount, runningSlots, 2)]
		for stages[0].TakeReadyWorker(now) {
			runningSlots = append(runningSlots, 2)
		}
		stages[0].AddReplicaTime(time.Second, 2*len(runningSlots), 2)
		workerCounts = append(workerCounts, len(runningSlots))
	}
	require.Equal(t, []int{1, 1, 3, 1, 1}, workerCounts)
	require.InDelta(t, 3*6+2*2, 3600*SumReplicaHours(stages), 1e-9, "a worker counts while it starts")
	require.Equal(t, Fleet{{{5}}}, ComputeMeanFleet(stages, 1, 5*time.Second))
}

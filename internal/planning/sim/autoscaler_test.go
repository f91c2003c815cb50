package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

func TestFleetThatFollowsDesiredReplicasHoldsARamp(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	config := newDemoConfig(t)
	config.Workload.WarmupSeconds, config.Workload.DurationSeconds, config.Autoscaler.Interval = 10, 120, 2*time.Second
	require.NoError(t, config.Workload.RampUp(0.2))
	if result := runAndCheck(t, config); !result.Holds {
		t.Errorf("the fleet does not hold: %+v", result.Counts)
	}
}

func TestRefusedRequestsRaiseDesiredReplicas(t *testing.T) {
	t.Parallel()
	config := newDemoConfig(t)
	config.Fleet, config.Autoscaler.Interval = workload.Fleet{{{1, 1, 1, 1, 1, 1}}}, 2*time.Second
	config.Workload.DurationSeconds = 12
	for index := range config.Workload.Streams {
		config.Workload.Streams[index].Rate *= 4
	}
	result := runAndCheck(t, config)
	var lastSeconds report.Counts
	for _, entry := range result.Timeline[len(result.Timeline)*2/3:] {
		lastSeconds.Add(entry.Counts)
	}
	if result.Refused == 0 || lastSeconds.OnTimeShare() < report.RequiredOnTime {
		t.Errorf("whole run: %+v, last third: %+v; expected refusals, and then a fleet that holds", result.Counts, lastSeconds)
	}
}

func TestAutoscalerReplacesDeadWorkers(t *testing.T) {
	t.Parallel()
	config := newDemoConfig(t)
	config.Fleet, config.Autoscaler.Interval = workload.Fleet{{{6, 6, 6, 6, 6, 6}}}, 2*time.Second
	config.Workload.DurationSeconds = 12
	for index := range config.Workload.Streams {
		config.Workload.Streams[index].Rate /= 5
	}
	config.Workload.Faults = []workload.Fault{{Kind: workload.FaultKill, Target: "worker:extract", Count: 6, Window: workload.Window{AtSeconds: 0.5}}}
	result := runAndCheck(t, config)
	var lastSeconds report.Counts
	for _, entry := range result.Timeline[len(result.Timeline)*2/3:] {
		lastSeconds.Add(entry.Counts)
	}
	require.Greater(t, lastSeconds.OnTimeShare(), 0.9)
}

func TestDesiredReplicasOfASmallFleetStayNearWhatHolds(t *testing.T) {
	t.Parallel()
	const holdingReplicas = 25
	config := newDemoConfig(t)
	config.Workload.DurationSeconds = 40
	simulated := newCluster(&config)
	require.NoError(t, simulated.run(t.Context()))
	desired := 0
	for _, status := range simulated.listStageStatus() {
		desired += int(status.DesiredReplicas)
	}
	if desired < holdingReplicas || desired > holdingReplicas*5/4 {
		t.Errorf("%d replicas are desired, expected %d to %d", desired, holdingReplicas, holdingReplicas*5/4)
	}
}

// The work of this chain fits 102 replicas, but one stage's long batches then make a tight stream 8% late.
func TestWaitsThatCauseMissesRaiseDesiredReplicas(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for offset := range uint64(4) {
		t.Run(fmt.Sprint("seed-", 308+offset), func(t *testing.T) {
			t.Parallel()
			w := workload.Generate(308)
			w.Seed, w.WarmupSeconds, w.DurationSeconds = w.Seed+offset, 16, 100
			fleet := workload.Fleet{{{5, 4, 5, 8, 3, 20, 12, 34, 6, 24}}}
			result := runAndCheck(t, Config{Workload: w, Fleet: fleet, Platform: NewLocalPlatform(), Autoscaler: workload.Autoscaler{Interval: 2 * time.Second}})
			if worst := result.FindWorstStream(); worst.OnTimeShare() < 0.97 {
				t.Errorf("stream %s has %+v, expected 97%% on time", worst.Name, worst.Counts)
			}
		})
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/report"
	"example.com/vireo/internal/workload"
)

func TestFleetThatFollowsDesiredReplicasHoldsARamp(t *testing.T) {
	skipIfShort(t)
	config := newDemoConfig(t)
	config.Workload.WarmupSeconds, config.Workload.DurationSeconds, config.ScalingInterval = 10, 120, 2*time.Second
	require.NoError(t, config.Workload.RampUp(0.2))
	if result := runAndCheck(t, config); !result.Holds {
		t.Errorf("the fleet does not hold: %+v", result.Counts)
	}
}

func TestRefusedRequestsRaiseDesiredReplicas(t *testing.T) {
	config := newDemoConfig(t)
	config.Fleet, config.ScalingInterval = workload.Fleet{{{1, 1, 1, 1, 1, 1}}}, 2*time.Second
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

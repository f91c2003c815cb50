package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/planning/workload"
)

func TestFitRecoversThePlatformFromTheLeadersMeasurements(t *testing.T) {
	// The fit has no FixedShare.
	shared := NewLocalPlatform()
	shared.RoundTrip, shared.Commit = 2100*time.Microsecond, 3500*time.Microsecond
	shared.Jitter, shared.HostSpread, shared.SlowShare = 0.25, 0.3, 0.12
	busy := shared
	busy.RoundTrip, busy.Commit, busy.SlowShare = 4*time.Millisecond, 9*time.Millisecond, 0.25
	for name, expected := range map[string]Platform{"local": NewLocalPlatform(), "shared": shared, "busy": busy} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, replicas := newDemoConfig(t), [][]int{{1, 1, 1, 1, 1, 1}}
			config.Platform, config.Fleet = expected, workload.Fleet{replicas, replicas, replicas}
			config.Platform.DispatcherCount, config.Workload.DurationSeconds = 6, 20
			for index := range config.Workload.Streams {
				config.Workload.Streams[index].Rate /= 10
			}
			simulated := newCluster(&config)
			require.NoError(t, simulated.run(t.Context()))
			var cells []*pb.CellStatus
			for _, cell := range simulated.cells {
				commitDelay, roundTrips := cell.leader.core.DescribeDelays()
				cells = append(cells, &pb.CellStatus{CommitDelay: commitDelay, RoundTrips: roundTrips})
			}
			var logFactors []float64
			for index := range config.Platform.DispatcherCount {
				logFactors = append(logFactors, math.Log(config.newContention(roleDispatcher, index).baseFactor))
			}

			fitted, err := FitPlatform(cells)
			require.NoError(t, err)
			require.InEpsilon(t, expected.RoundTrip, fitted.RoundTrip, 0.2)
			require.InEpsilon(t, expected.Commit, fitted.Commit, 0.2)
			require.InDelta(t, expected.Jitter, fitted.Jitter, 0.11)
			require.InDelta(t, stat.StdDev(logFactors, nil), fitted.HostSpread, 0.1, "the spread of these six hosts")
			require.InDelta(t, expected.SlowShare, fitted.SlowShare, 0.08)
		})
	}
}

func TestFitNeedsSamplesOfCommitsAndRoundTrips(t *testing.T) {
	few, many := &pb.DelayQuantiles{Samples: minFitSamples - 1}, &pb.DelayQuantiles{Samples: minFitSamples}
	for _, cell := range []*pb.CellStatus{
		{},
		{CommitDelay: few, RoundTrips: []*pb.DelayQuantiles{many}},
		{CommitDelay: many, RoundTrips: []*pb.DelayQuantiles{few}},
	} {
		_, err := FitPlatform([]*pb.CellStatus{cell})
		require.ErrorContains(t, err, "no leader has measured")
	}
}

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

// measureDelays returns what the leaders of three lightly loaded cells measure on platform.
func measureDelays(t *testing.T, platform Platform) (config Config, cells []*pb.CellStatus) {
	config, replicas := newDemoConfig(t), [][]int{{1, 1, 1, 1, 1, 1}}
	config.Platform, config.Fleet = platform, workload.Fleet{replicas, replicas, replicas}
	config.Platform.DispatcherCount, config.Workload.DurationSeconds = 6, 20
	for index := range config.Workload.Streams {
		config.Workload.Streams[index].Rate /= 10
	}
	simulated := newCluster(&config)
	require.NoError(t, simulated.run(t.Context()))
	for _, cell := range simulated.cells {
		commitDelay, roundTrips := cell.leader.core.DescribeDelays()
		cells = append(cells, &pb.CellStatus{CommitDelay: commitDelay, RoundTrips: roundTrips})
	}
	return config, cells
}

// The recorded values are those of journal/simulator-calibration.md.
func TestSharedPlatformReproducesTheRecordedCommits(t *testing.T) {
	t.Parallel()
	_, cells := measureDelays(t, NewSharedPlatform())
	for index, recordedUs := range []float64{1820, 2690, 5020} {
		var logs []float64
		for _, cell := range cells {
			logs = append(logs, convertQuantiles(cell.CommitDelay)[index])
		}
		require.InEpsilon(t, recordedUs, math.Exp(stat.Mean(logs, nil)), 0.15, "quantile %d of p10, p50 and p90", index)
	}
}

func TestFitRecoversThePlatformFromTheLeadersMeasurements(t *testing.T) {
	busy := newConstantHostPlatform()
	busy.RoundTrip, busy.Commit, busy.SlowShare = 4*time.Millisecond, 9*time.Millisecond, 0.25
	for name, expected := range map[string]Platform{"local": NewLocalPlatform(), "shared": newConstantHostPlatform(), "busy": busy} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, cells := measureDelays(t, expected)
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

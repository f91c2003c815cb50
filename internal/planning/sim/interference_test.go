package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

func TestInterferenceCostsOnlyTightDeadlines(t *testing.T) {
	t.Parallel()
	calm := runAndCheck(t, newDemoConfig(t))
	for name, interfere := range map[string]func(*Platform){
		"pauses":     func(p *Platform) { p.MaxPause = 200 * time.Millisecond },
		"congestion": func(p *Platform) { p.Congestion = 5 },
	} {
		config := newDemoConfig(t)
		config.Platform.InterferenceInterval = time.Second
		interfere(&config.Platform)
		result := runAndCheck(t, config)
		if missCount := result.Late + result.Refused; missCount < calm.Late+50 {
			t.Errorf("%s: %d requests are late or refused, expected well above the %d of a calm run", name, missCount, calm.Late)
		}
		for _, stream := range result.Streams {
			if stream.DeadlineMs >= 500 && stream.Late+stream.Refused > stream.Offered/100 {
				t.Errorf("%s: stream %s with %v ms has %+v, expected at most 1%% late or refused", name, stream.Name, stream.DeadlineMs, stream.Counts)
			}
		}
	}
}

func TestHeavyTailedDelaysDoNotOverloadTheFleet(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	w := loadWorkload(t, "reference")
	w.WarmupSeconds, w.DurationSeconds = 5, 10
	for index := range w.Streams {
		w.Streams[index].Rate /= 4
	}
	config := Config{Workload: w, Fleet: workload.Fleet{{{22, 28, 39, 27, 27, 23}}}, Platform: NewLocalPlatform()}
	config.Platform.Jitter = 1.1
	result := runAndCheck(t, config)
	var tightest, loose report.Counts
	for _, stream := range result.Streams {
		if stream.DeadlineMs <= 150 {
			tightest.Add(stream.Counts)
		} else {
			loose.Add(stream.Counts)
		}
	}
	config.AdmitAll = true
	control := runAndCheck(t, config)
	require.LessOrEqual(t, loose.Refused, loose.Offered/1000, "refusals of the streams that can be on time")
	require.LessOrEqual(t, tightest.Refused, tightest.Offered/500, "refusals that cannot cure the delays")
	require.LessOrEqual(t, result.Late, control.Late*11/10, "late requests, against a run without admission")
	require.Greater(t, result.OnTimeShare(), 0.95)
	require.Greater(t, loose.OnTimeShare(), report.RequiredOnTime)
	require.Greater(t, tightest.OnTimeShare(), 0.8, "on-time share of the streams that the delays make late")
}

// Probes wait behind the items on a saturated link. Its host must not be taken for dead,
// since each move would repeat the work in its queue.
func TestSaturatedLinksCauseNoRepeatedWork(t *testing.T) {
	t.Parallel()
	config := newDemoConfig(t)
	config.Workload.PayloadBytes, config.AdmitAll = 32<<10, true
	config.Platform.DispatcherCount, config.Platform.LinkBytesPerSecond = 8, 20e6
	simulated := newCluster(&config)
	require.NoError(t, simulated.run(t.Context()))
	require.Zero(t, simulated.requests.countLive())
	for _, status := range simulated.listStageStatus() {
		require.Less(t, status.Items, simulated.requests.lastSequence*11/10, status.Name)
	}
}

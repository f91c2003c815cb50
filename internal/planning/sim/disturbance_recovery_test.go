package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// The fleet barely holds the workload. For 6 s the host steals CPU from the workers, or from the platform too.
func TestRefusalsEndSoonAfterADisturbance(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const disturbedSeconds, recoverySeconds, checkedSeconds = 6, 8, 5
	for name, test := range map[string]struct{ costFactor, delayFactor float64 }{"workers": {2, 1}, "both": {1.5, 40}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, window := loadWorkload(t, "reference"), workload.Window{ForSeconds: disturbedSeconds}
			w.WarmupSeconds, w.DurationSeconds = 1, disturbedSeconds+recoverySeconds+checkedSeconds
			for index := range w.Streams {
				w.Streams[index].Rate /= 4
			}
			for _, stage := range w.Stages {
				w.Events = append(w.Events, workload.Event{Kind: workload.EventCost, Target: stage.Name, Window: window, Factor: test.costFactor})
			}
			config := Config{Workload: w, Fleet: workload.Fleet{{{22, 28, 39, 27, 27, 23}}}, Platform: NewLocalPlatform()}
			cost := Cost{ItemMicros: 5, LoopShare: 1}
			config.Platform.Costs, config.SlowNetwork = Costs{Leader: cost, Dispatcher: cost}, SlowNetwork{Window: window, Factor: test.delayFactor}
			var disturbed, later report.Counts
			for _, stream := range runAndCheck(t, config).Streams {
				for second, offered := range stream.OfferedBySecond[:int(w.DurationSeconds)] {
					counts := report.Counts{Offered: offered, OnTime: stream.OnTimeBySecond[second]}
					if second < disturbedSeconds {
						disturbed.Add(counts)
					} else if second >= disturbedSeconds+recoverySeconds {
						later.Add(counts)
					}
				}
			}
			require.Less(t, disturbed.OnTimeShare(), 0.7)
			require.Greater(t, later.OnTimeShare(), report.RequiredOnTime)
		})
	}
}

package stall

import (
	"testing"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/stretchr/testify/require"
)

func TestStealRatio(t *testing.T) {
	for name, test := range map[string]struct {
		busySeconds  float64
		stealSeconds []float64
		expected     float64
	}{
		"a leader's load":      {1.2, []float64{0.4, 0.4, 0.4}, 0.25},
		"a follower's load":    {0.3, []float64{0.1, 0.1, 0.1}, 0.25},
		"rounding when idle":   {0.01, []float64{0.01, 0.01, 0.01}, 0.1},
		"a burst of 0.4 s":     {1.2, []float64{0, 0, 0, 2, 2}, 0},
		"steal that has ended": {1.2, []float64{1, 1, 1, 1, 1, 0, 0, 0}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var m StealMonitor
			m.recordTimes(&cpu.TimesStat{User: 5000, Steal: 900})
			for _, stealSeconds := range test.stealSeconds {
				m.recordTimes(&cpu.TimesStat{
					User: m.previous.User + test.busySeconds, Steal: m.previous.Steal + stealSeconds, Idle: m.previous.Idle + 2,
				})
			}
			require.InDelta(t, test.expected, m.GetRatio(), 0.001)
		})
	}
}

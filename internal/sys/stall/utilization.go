package stall

import (
	"context"
	"strconv"
	"strings"

	"github.com/shirou/gopsutil/v4/cpu"
)

// UtilizationMeter measures the CPUs that the process may run on. Its zero value is ready for use.
type UtilizationMeter struct {
	busySeconds, totalSeconds float64
}

// Sample returns the share of their time since the last call that was used, or 0 if that is unknown. Stolen
// time counts as neither used nor available. Work of a lower priority delays nothing, and counts as idle.
func (m *UtilizationMeter) Sample(ctx context.Context) float64 {
	processors, err := cpu.TimesWithContext(ctx, true)
	if err != nil {
		return 0
	}
	previous, isAllowed := *m, readAffinity()
	*m = UtilizationMeter{}
	for _, times := range processors {
		if index, err := strconv.Atoi(strings.TrimPrefix(times.CPU, "cpu")); err == nil && isAllowed(index) {
			m.busySeconds += sumDemandSeconds(&times) - times.Nice - times.Steal
			m.totalSeconds += sumDemandSeconds(&times) - times.Steal + times.Idle + times.Iowait
		}
	}
	if previous.totalSeconds == 0 || m.totalSeconds <= previous.totalSeconds {
		return 0
	}
	return (m.busySeconds - previous.busySeconds) / (m.totalSeconds - previous.totalSeconds)
}

package stall

import (
	"context"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
)

const (
	stealWindowDuration = 200 * time.Millisecond
	// minDemandSeconds keeps the ratio of an idle machine from following the kernel's
	// rounding, which counts in steps of 10 ms.
	minDemandSeconds = 0.1
)

// StealMonitor samples the time for which a virtual machine's CPUs wait for its host. That
// comes as many short waits, which Monitor does not see. Its zero value is ready for Run.
type StealMonitor struct {
	ratio medianFilter
	// previous belongs to Run.
	previous *cpu.TimesStat
}

// GetRatio returns steal / (steal + busy time) in the last second. Dividing by the demand
// makes machines with different loads comparable. It is 0 where steal is not reported.
func (m *StealMonitor) GetRatio() float64 { return m.ratio.getMedian() }

// Run measures until ctx ends.
func (m *StealMonitor) Run(ctx context.Context) {
	ticker := time.NewTicker(stealWindowDuration)
	defer ticker.Stop()
	for {
		totals, err := cpu.TimesWithContext(ctx, false)
		if err == nil && len(totals) > 0 {
			m.recordTimes(&totals[0])
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (m *StealMonitor) recordTimes(current *cpu.TimesStat) {
	if m.previous != nil {
		demandSeconds := sumDemandSeconds(current) - sumDemandSeconds(m.previous)
		m.ratio.addWindow(max(current.Steal-m.previous.Steal, 0) / max(demandSeconds, minDemandSeconds))
	}
	m.previous = current
}

func sumDemandSeconds(times *cpu.TimesStat) float64 {
	return times.User + times.Nice + times.System + times.Irq + times.Softirq + times.Steal
}

package testbed

import (
	"math"

	"example.com/vireo/internal/planning/workload"
)

// The measurements behind these constants are in journal/dispatch-cost.md.
const (
	// maxVisitsPerSecond keeps a host's event loop below about 40% of a core. Above that, a
	// burst or a short stall of the machine delays every request.
	maxVisitsPerSecond = 100_000
	// maxInputBytesPerSecond does the same for its links and its collector.
	maxInputBytesPerSecond = 400e6
	followersPerCell       = 2
)

// ChooseDispatcherCount returns how many `vireo dispatcher` processes w needs on one
// machine, beside the followers of cellCount cells.
func ChooseDispatcherCount(w *workload.Workload, cellCount int) int {
	units, rate, inputBytes := w.ListUnits(), w.ComputeTotalRate(), 0
	for stage := range w.Stages {
		inputBytes += w.GetOutputBytes(stage)
	}
	hostCount := math.Ceil(rate * max(float64(len(units))/maxVisitsPerSecond, float64(inputBytes)/maxInputBytesPerSecond))
	return max(min(int(hostCount), len(units))-followersPerCell*cellCount, 0)
}

package testbed

import "example.com/vireo/internal/planning/workload"

// A follower dispatches at most maxVisitsPerSecond, which keeps its event loop below about
// 40% of a core, and maxInputBytesPerSecond. Above that, a burst or a short stall of the
// machine delays every request. The measurements are in journal/dispatch-cost.md.
const (
	maxVisitsPerSecond     = 100_000
	maxInputBytesPerSecond = 200e6
	followersPerCell       = 2
)

// ChooseDispatcherCount returns how many `vireo dispatcher` processes w needs on one
// machine: none if the followers of cellCount cells are enough, and otherwise one for each
// stage or group and a spare, so that no move puts two stages on one host.
func ChooseDispatcherCount(w *workload.Workload, cellCount int) int {
	unitCount, inputBytes := len(w.ListUnits()), 0
	for stage := range w.Stages {
		inputBytes += w.GetOutputBytes(stage)
	}
	hostCount := w.ComputeTotalRate() * max(float64(unitCount)/maxVisitsPerSecond, float64(inputBytes)/maxInputBytesPerSecond)
	if hostCount <= float64(followersPerCell*cellCount) {
		return 0
	}
	return unitCount + 1
}

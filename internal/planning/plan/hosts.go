package plan

import (
	"math"

	"example.com/vireo/internal/planning/workload"
)

const (
	// A follower dispatches at most maxVisitsPerSecond, which keeps its event loop below about
	// 40% of a core, and on one machine maxLocalBytesPerSecond of outputs. Above that, a burst or a short
	// stall of the machine delays every request. The measurements are in journal/dispatch-cost.md.
	maxVisitsPerSecond     = 100_000
	maxLocalBytesPerSecond = 200e6
	followersPerCell       = 2
	// With spareHostCount, the loss of a host puts no two stages on one.
	spareHostCount = 1
	// Stages that share a host need no message between them, which saves CPU where the workers take most of it.
	coresPerLocalDispatcher = 8
	// maxRatePerLocalCell keeps a leader's event loop below about 85% of a core; see journal/throughput.md.
	maxRatePerLocalCell = 160_000
)

// ChooseLocalCellCount returns how many cells w needs on one machine.
func ChooseLocalCellCount(w *workload.Workload) int {
	return max(int(math.Ceil(w.ComputeTotalRate()/maxRatePerLocalCell)), 1)
}

// ChooseLocalDispatcherCount returns how many `vireo dispatcher` processes w needs on one
// machine: none if the followers of cellCount cells are enough, and otherwise one for each
// stage and a spare, as far as coreCount allows.
func ChooseLocalDispatcherCount(w *workload.Workload, cellCount, coreCount int) int {
	var visits, outputBytes float64
	for index := range w.Streams {
		stream := &w.Streams[index]
		for stage := range w.Stages {
			if stream.UsesStage(w.Stages[stage].Name) {
				visits += stream.ComputeMeanRate()
				outputBytes += stream.ComputeMeanRate() * float64(w.GetOutputBytes(stage))
			}
		}
	}
	if max(visits/maxVisitsPerSecond, outputBytes/maxLocalBytesPerSecond) <= float64(followersPerCell*cellCount) {
		return 0
	}
	return min(len(w.Stages)+spareHostCount, max(coreCount/coresPerLocalDispatcher, 1+spareHostCount))
}

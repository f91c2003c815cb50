package plan

import (
	"math"

	"example.com/vireo/internal/planning/workload"
)

// CountDispatchersForMachines returns how many dispatchers w needs on one machine if every worker hosts all stages.
// A request then visits a dispatcher only where its batch cannot continue. Each further dispatcher
// adds a link to every worker and makes the messages smaller; see journal/full-rate-profile.md.
func CountDispatchersForMachines(w *workload.Workload) int {
	var rate, load float64
	for index := range w.Streams {
		rate += w.Streams[index].ComputeMeanRate()
	}
	for _, stages := range w.ListContinuingStages() {
		outputBytes := 0
		for stage := range stages.All() {
			outputBytes = max(outputBytes, w.GetOutputBytes(stage))
		}
		load += rate * max(1.0/maxVisitsPerSecond, float64(outputBytes)/maxLocalBytesPerSecond)
	}
	return max(int(math.Ceil(load)), 1+spareHostCount)
}

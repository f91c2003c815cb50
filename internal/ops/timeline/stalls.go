package timeline

import (
	"cmp"
	"math"

	pb "example.com/vireo/api/vireov1"
)

// A stage is hung once it has had workers, requests and no hold, but completed no batch, for
// minStallSeconds and for stallRunTimes times its mean run time.
const (
	minStallSeconds = 3
	stallRunTimes   = 5
)

// stall holds how long a stage was hung, or zeros.
type stall struct {
	// longestSeconds covers a window, and currentSeconds its end.
	longestSeconds, currentSeconds int
}

// findStalls returns each stage's stalls that last into the window that starts at fromSecond. intervals include the baseline.
func (d diagnosis) findStalls(intervals []*pb.Interval, fromSecond int64) []stall {
	stageCount := len(d.windowStages)
	stalls, idleSeconds, limits := make([]stall, stageCount), map[uint32][]int{}, d.listStallLimits()
	for _, second := range groupBySecond(intervals) {
		// A stage is stalled if it is so in any partition.
		var longestSeconds []int
		for partition, stages := range readPartitionStages(second, stageCount) {
			idle := grow(idleSeconds[partition], stageCount)
			idleSeconds[partition], longestSeconds = idle, grow(longestSeconds, len(stages))
			for id, stage := range stages {
				idle[id]++
				// A batch that times out adds no busy time. Overdue workers are not counted, but their requests are.
				if stage.Held || stage.BusyUs > 0 || stage.Running == 0 && (stage.Queued == 0 || stage.Workers == 0) {
					idle[id] = 0
				}
				longestSeconds[id] = max(longestSeconds[id], idle[id])
			}
		}
		for id, seconds := range longestSeconds {
			stalls[id].currentSeconds = 0
			if second[0].UnixS >= fromSecond && float64(seconds) >= limits[id] {
				stalls[id] = stall{max(stalls[id].longestSeconds, seconds), seconds}
			}
		}
	}
	return stalls
}

// listStallLimits returns seconds by stage. Without a recent batch, the limit is the tightest deadline of the id's streams.
func (d diagnosis) listStallLimits() []float64 {
	limits := make([]float64, len(d.windowStages))
	for index, stream := range d.chain.Streams {
		for _, id := range listRoute(d.chain, index) {
			limits[id] = min(cmp.Or(limits[id], math.Inf(1)), float64(stream.DeadlineUs)/1e6, BaselineSeconds)
		}
	}
	for id, deadlineSeconds := range limits {
		runSeconds := max(d.windowStages[id].RunMs, d.baselineStages[id].RunMs) / 1000
		limits[id] = max(cmp.Or(stallRunTimes*runSeconds, deadlineSeconds), minStallSeconds)
	}
	return limits
}

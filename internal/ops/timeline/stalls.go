package timeline

import (
	"cmp"
	"math"

	pb "example.com/vireo/api/vireov1"
)

// A stage is hung once it has had workers and requests, but completed no batch, for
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

// findStalls returns each unit's stalls that last into the window that starts at fromSecond. intervals include the baseline.
func (d diagnosis) findStalls(intervals []*pb.Interval, fromSecond int64) []stall {
	unitCount := len(d.windowStages)
	stalls, idleSeconds, limits := make([]stall, unitCount), map[uint32][]int{}, d.listStallLimits()
	for _, second := range groupBySecond(intervals) {
		// A stage is stalled if it is so in any partition.
		var longestSeconds []int
		for partition, stages := range readPartitionStages(second, unitCount) {
			idle := grow(idleSeconds[partition], unitCount)
			idleSeconds[partition], longestSeconds = idle, grow(longestSeconds, len(stages))
			for unit, stage := range stages {
				idle[unit]++
				// A batch that times out adds no busy time. Overdue workers are not counted, but their requests are.
				if stage.BusyUs > 0 || stage.Running == 0 && (stage.Queued == 0 || stage.Workers == 0) {
					idle[unit] = 0
				}
				longestSeconds[unit] = max(longestSeconds[unit], idle[unit])
			}
		}
		for unit, seconds := range longestSeconds {
			stalls[unit].currentSeconds = 0
			if second[0].UnixS >= fromSecond && float64(seconds) >= limits[unit] {
				stalls[unit] = stall{max(stalls[unit].longestSeconds, seconds), seconds}
			}
		}
	}
	return stalls
}

// listStallLimits returns seconds by unit. Without a recent batch, the limit is the tightest deadline of the unit's streams.
func (d diagnosis) listStallLimits() []float64 {
	limits := make([]float64, len(d.windowStages))
	for index, stream := range d.chain.Streams {
		for _, unit := range d.listRouteUnits(index) {
			limits[unit] = min(cmp.Or(limits[unit], math.Inf(1)), float64(stream.DeadlineUs)/1e6, BaselineSeconds)
		}
	}
	for unit, deadlineSeconds := range limits {
		runSeconds := max(d.windowStages[unit].RunMs, d.baselineStages[unit].RunMs) / 1000
		limits[unit] = max(cmp.Or(stallRunTimes*runSeconds, deadlineSeconds), minStallSeconds)
	}
	return limits
}

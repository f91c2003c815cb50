package plan

import (
	"math"

	"example.com/vireo/internal/planning/workload"
)

// This file counts the cells, dispatchers and gateways that carry a workload's traffic.

const (
	// A follower dispatches at most maxVisitsPerSecond, which keeps its event loop below about
	// 40% of a core, and on one machine maxLocalBytesPerSecond of outputs. Above that, a burst or a short
	// stall of the machine delays every request. The measurements are in journal/dispatch-cost.md.
	maxVisitsPerSecond     = 100_000
	maxLocalBytesPerSecond = 200e6
	followersPerCell       = 2
	// followerBandwidthShare of a follower's machine is for its stages, and the rest for the log.
	followerBandwidthShare = 0.5
	// maxStageRate takes 70% of a dedicated host's event loop at 3.5 µs per item, and
	// maxCellRate 40% of a leader's at 6.6 µs per request. maxGatewayRate takes under two cores.
	maxStageRate, maxCellRate, maxGatewayRate = 200_000, 60_000, 20_000
	// With spareHostCount, the loss of a host puts no two stages on one.
	spareHostCount  = 1
	minGatewayCount = 2
	// Stages that share a host need no message between them, which saves CPU where the workers take most of it.
	coresPerLocalDispatcher = 8
)

// ChooseLocalDispatcherCount returns how many `vireo dispatcher` processes w needs on one
// machine: none if the followers of cellCount cells are enough, and otherwise one for each
// stage and a spare, as far as coreCount allows.
func ChooseLocalDispatcherCount(w *workload.Workload, cellCount, coreCount int) int {
	stages := computeTraffic(w).stages
	total, _ := computeFollowerLoad(stages, func(stage stageTraffic) float64 { return stage.outputBytes / maxLocalBytesPerSecond })
	if total <= float64(followersPerCell*cellCount) {
		return 0
	}
	return min(len(stages)+spareHostCount, max(coreCount/coresPerLocalDispatcher, 1+spareHostCount))
}

// computeFollowerLoad returns how many followers all stages would fill, and the largest of
// them. getByteLoad returns that figure for a stage's bytes.
func computeFollowerLoad(stages []stageTraffic, getByteLoad func(stageTraffic) float64) (total, largest float64) {
	var loopLoad, byteLoad float64
	for _, stage := range stages {
		loopLoad, byteLoad = loopLoad+stage.items/maxVisitsPerSecond, byteLoad+getByteLoad(stage)
		largest = max(largest, stage.items/maxVisitsPerSecond, getByteLoad(stage))
	}
	return max(loopLoad, byteLoad), largest
}

// needsDedicatedHosts is for separate machines that can each send machineBytes per second.
func (t *traffic) needsDedicatedHosts(cellCount int, machineBytes float64) bool {
	total, largest := computeFollowerLoad(t.stages, func(stage stageTraffic) float64 {
		return stage.dispatchedBytes / (followerBandwidthShare * machineBytes)
	})
	return largest > 1 || total > float64(followersPerCell*cellCount)
}

func (t *traffic) countCells(memberCount int, machineBytes float64) int {
	return countMachines(t.requests/maxCellRate, t.sumLeaderBytes(memberCount)/machineBytes)
}

func (t *traffic) countGateways(machineBytes float64) int {
	return max(countMachines(t.requests/maxGatewayRate, t.gatewayBytes/machineBytes), minGatewayCount)
}

// countMachines rounds the higher load up. The limits are too rough for an excess of 1% to add a machine.
func countMachines(loopLoad, byteLoad float64) int {
	return int(math.Ceil(0.99 * max(loopLoad, byteLoad)))
}

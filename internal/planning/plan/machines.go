package plan

import (
	"math"

	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/goruntime"
)

const (
	// coreHeadroom is a machine's cores over those in use. With 1.4, a leader's hops took 2.5 times as long as
	// with 2.1, because its threads waited for a core; see journal/separate-machines.md.
	coreHeadroom = 2.5
	// A log node's index takes indexBytesPerOutcome and indexMergeBytes, and causes a warning
	// above indexMemoryShare of the memory; see docs/storage.md.
	indexBytesPerOutcome, indexMergeBytes, indexMemoryShare = 2, 2 << 30, 0.8 * 2 / 3
)

// Machines are those of one role. On them, its nodes need no settings beyond their defaults.
type Machines struct {
	Role  string `json:"role"`
	Count int    `json:"count"`
	// Cores and MemoryGiB are those of each machine.
	Cores     int `json:"cores"`
	MemoryGiB int `json:"memory_gib"`
}

// newMachines rounds the cores and the memory up to even numbers.
func newMachines(role string, count int, usedCores, memoryBytes float64) Machines {
	roundUp := func(value float64) int { return 2 * max(int(math.Ceil(value/2)), 1) }
	return Machines{Role: role, Count: count, Cores: roundUp(coreHeadroom * usedCores), MemoryGiB: roundUp(memoryBytes / (1 << 30))}
}

// sizeMachines lets any log node lead, and any dispatcher carry a shard of the busiest stage after the loss of another.
func (r *Resources) sizeMachines(peak *traffic, meanRate float64, shardCount int) []Machines {
	cellCount := float64(r.Cells)
	leaderCores := estimateCores(peak.requests/cellCount, leaderBaseCores, leaderMicrosPerRequest)
	indexBytes := meanRate/cellCount*workload.Retention.Seconds()*indexBytesPerOutcome + indexMergeBytes
	logBytes := max(indexBytes/indexMemoryShare, goruntime.NewLogProfile().ComputeNeededMemory(meanRate/cellCount))
	machines := []Machines{newMachines("log", r.Cells*(1+followersPerCell), leaderCores, logBytes)}
	if r.Dispatchers > 0 {
		shardRate := 0.0
		for _, stage := range peak.stages {
			shardRate = max(shardRate, stage.items/float64(max(shardCount-1, 1)))
		}
		shardCores := estimateCores(shardRate, hostBaseCores, dispatcherMicrosPerItem)
		shardBytes := goruntime.NewDispatcherProfile().ComputeNeededMemory(meanRate)
		machines = append(machines, newMachines("dispatcher", r.Dispatchers, shardCores, shardBytes))
	}
	gatewayBytes := goruntime.NewGatewayProfile().ComputeNeededMemory(meanRate)
	return append(machines, newMachines("gateway", r.Gateways, r.GatewayCores/float64(r.Gateways), gatewayBytes))
}

func (r *Resources) listMachineRows() [][]string {
	rows := [][]string{{"role", "machines", "cores each", "GiB each"}}
	for _, machines := range r.Machines {
		rows = append(rows, append([]string{machines.Role}, formatCounts([]int{machines.Count, machines.Cores, machines.MemoryGiB})...))
	}
	return rows
}

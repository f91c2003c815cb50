package plan

import (
	"math"

	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/goruntime"
)

const (
	// coreHeadroom is a machine's cores over those in use. With 1.4, a leader's hops took 2.5 times as long as
	// with 2.1, because its threads waited for a core; see journal/separate-machines.md.
	coreHeadroom = 2.1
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

// sizeMachines makes each machine as large as the busiest one of its role needs, since any log node can lead.
func (p *probe) sizeMachines(meanRate float64) []Machines {
	costs, loss := &p.options.Platform.Costs, p.options.getZoneLoss()
	var logCores, dispatcherCores float64
	for _, node := range p.usage.Nodes {
		cores := node.ComputeCores(costs) * p.getExtrapolation(node)
		if node.IsDedicated {
			dispatcherCores = max(dispatcherCores, cores)
		} else {
			logCores = max(logCores, cores)
		}
	}
	cellCount := p.partitions * p.cells
	cellRate := meanRate / float64(cellCount)
	indexBytes := cellRate*workload.Retention.Seconds()*indexBytesPerOutcome + indexMergeBytes
	logBytes := max(indexBytes/indexMemoryShare, goruntime.NewLogProfile().ComputeNeededMemory(cellRate))
	machines := []Machines{newMachines("log", cellCount*(1+followersPerCell), logCores, logBytes)}
	if p.dispatchers > 0 {
		dispatcherBytes := goruntime.NewDispatcherProfile().ComputeNeededMemory(meanRate)
		machines = append(machines, newMachines("dispatcher", p.partitions*loss.addSpares(p.dispatchers), dispatcherCores, dispatcherBytes))
	}
	gatewayCores := costs.Gateway.ComputeCores(p.sumGatewayActivity()) / float64(p.gateways)
	return append(machines, newMachines("gateway", loss.addSpares(p.gateways), gatewayCores, goruntime.NewGatewayProfile().ComputeNeededMemory(meanRate)))
}

func (r *Resources) listMachineRows() [][]string {
	rows := [][]string{{"role", "machines", "cores each", "GiB each"}}
	for _, machines := range r.Machines {
		rows = append(rows, append([]string{machines.Role}, formatCounts([]int{machines.Count, machines.Cores, machines.MemoryGiB})...))
	}
	return rows
}

package plan

import (
	"fmt"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

const (
	// defaultMachineBytesPerSecond is half of a link of 10 Gbit/s.
	defaultMachineBytesPerSecond = 600e6
	// SharedMachineBytesPerSecond is two thirds of what leaders on the VMs of sim.NewSharedPlatform failed at.
	SharedMachineBytesPerSecond = 60e6
	// retainedOverheadBytes is the size of a retained outcome without its result.
	retainedOverheadBytes, retainedBytesPerStage = 72, 12
)

// Resources is the platform on separate machines. Its counts are for all partitions together.
type Resources struct {
	Partitions int `json:"partitions"`
	// Cells have three log nodes each, and are no fewer than Options.CellCount. With five each, CellsOfFive are needed.
	Cells       int `json:"cells"`
	CellsOfFive int `json:"cells_of_five"`
	// Dispatchers counts the `vireo dispatcher` machines. It is 0 if the followers are enough.
	Dispatchers int `json:"dispatchers"`
	Gateways    int `json:"gateways"`
	// Machines has an element for each role that needs any, and Cores is their sum.
	Machines []Machines `json:"machines"`
	Cores    int        `json:"cores"`

	// These cores are those in use. DispatcherCores are the followers' if Dispatchers is 0, and WorkerCores are a part of the slots' time.
	LogCores        float64 `json:"log_cores"`
	DispatcherCores float64 `json:"dispatcher_cores"`
	GatewayCores    float64 `json:"gateway_cores"`
	WorkerCores     float64 `json:"worker_overhead_cores"`

	// MachineBytesPerSecond is as in Options. LeaderBytesPerSecond is what one leader
	// sends, and DispatcherBytesPerSecond the most that one dispatcher does.
	MachineBytesPerSecond    float64 `json:"machine_bytes_per_second"`
	LeaderBytesPerSecond     float64 `json:"leader_bytes_per_second"`
	DispatcherBytesPerSecond float64 `json:"dispatcher_bytes_per_second"`

	// LogDiskBytes is the size of one copy of the retained outcomes at the mean rate, without
	// effects. Each member of a cell stores that cell's share.
	LogDiskBytes   float64 `json:"log_disk_bytes"`
	RetentionHours float64 `json:"retention_hours"`
}

// buildResources takes the whole workload that p was sized for.
func (p *probe) buildResources(w *workload.Workload) Resources {
	costs, partitionCount := &p.options.Platform.Costs, float64(p.partitions)
	roles, loss := p.usage.SumRoles(), p.options.getZoneLoss()
	r := Resources{
		Partitions: p.partitions, Cells: p.partitions * p.cells, Dispatchers: p.partitions * loss.addSpares(p.dispatchers), Gateways: loss.addSpares(p.gateways),
		LogCores:              partitionCount * (costs.Leader.ComputeCores(roles.Leader) + costs.Follower.ComputeCores(roles.Follower)),
		DispatcherCores:       partitionCount * costs.Dispatcher.ComputeCores(roles.Dispatcher),
		GatewayCores:          costs.Gateway.ComputeCores(p.sumGatewayActivity()),
		WorkerCores:           partitionCount * costs.Worker.ComputeCores(p.usage.Workers),
		MachineBytesPerSecond: p.options.MachineBytesPerSecond, LeaderBytesPerSecond: roles.Leader.SentBytes / float64(p.cells),
		RetentionHours: workload.Retention.Hours(),
		LogDiskBytes: w.ComputeTotalRate() * workload.Retention.Seconds() *
			float64(retainedOverheadBytes+retainedBytesPerStage*len(w.Stages)+w.GetOutputBytes(len(w.Stages)-1)),
	}
	// Two more followers get what two get now.
	leaderOfFive := roles.Leader
	leaderOfFive.Add(sim.Activity{SentBytes: roles.Follower.Bytes - roles.Follower.SentBytes}, 1)
	r.CellsOfFive = p.partitions * max(p.cells, countNodes(leaderOfFive.SentBytes/r.MachineBytesPerSecond))
	for _, node := range p.usage.Nodes {
		r.DispatcherBytesPerSecond = max(r.DispatcherBytesPerSecond, node.Dispatcher.SentBytes*p.getExtrapolation(node))
	}
	r.Machines = p.sizeMachines(w.ComputeTotalRate())
	for _, machines := range r.Machines {
		r.Cores += machines.Count * machines.Cores
	}
	return r
}

// getExtrapolation returns the load of a real node over that of the simulated one.
func (p *probe) getExtrapolation(node sim.NodeUsage) float64 {
	simulated := p.limitToSimulation(p.options)
	if node.IsDedicated {
		return float64(simulated.dispatchers) / float64(p.dispatchers)
	}
	return float64(simulated.cells) / float64(p.cells)
}

func (r *Resources) formatCounts() string {
	cells, dispatchers := fmt.Sprintf("%d cells", r.Cells), "no dedicated dispatcher"
	if r.Cells == 1 {
		cells = "1 cell"
	}
	cells += " of three log nodes"
	if r.CellsOfFive > r.Cells {
		cells += fmt.Sprintf(" (or %d of five)", r.CellsOfFive)
	}
	if r.Dispatchers > 0 {
		dispatchers = fmt.Sprintf("%d dispatchers", r.Dispatchers)
	}
	if r.Partitions > 1 {
		dispatchers += fmt.Sprintf(" in %d partitions,", r.Partitions)
	}
	return fmt.Sprintf("%s, %s and %d gateways", cells, dispatchers, r.Gateways)
}

// listLines describes r for the text and the page.
func (r *Resources) listLines() []string {
	lines := []string{
		fmt.Sprintf("Platform, on separate machines that can send %.4g MB/s each: %s.", r.MachineBytesPerSecond/1e6, r.formatCounts()),
		fmt.Sprintf("It uses about %.1f cores for the log, %.1f for dispatching and %.1f for gateways, and %.1f GB of disk per log node for %g h of outcomes.",
			r.LogCores, r.DispatcherCores, r.GatewayCores, r.LogDiskBytes/float64(r.Cells)/1e9, r.RetentionHours),
		fmt.Sprintf("The workers use %.1f cores beside their handlers. The replicas include that time.", r.WorkerCores),
	}
	if r.DispatcherBytesPerSecond > r.MachineBytesPerSecond {
		lines = append(lines, fmt.Sprintf("The busiest dispatcher sends %.0f MB/s, and more dispatchers do not lower that. Give them a faster network.",
			r.DispatcherBytesPerSecond/1e6))
	}
	return lines
}

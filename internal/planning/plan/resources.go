package plan

import (
	"fmt"
	"math"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

// The platform's CPU, fitted to the reference on shared VMs with round trips of 2 ms, their
// network's own CPU included. A process's base is per log entry and per message, and their
// rate stops rising at busyRate. See journal/platform-sizing.md.
const (
	leaderBaseCores, leaderMicrosPerRequest = 1.8, 80
	followerCores                           = 1
	hostBaseCores                           = 0.5
	dispatcherMicrosPerItem                 = 27
	gatewayMicrosPerRequest                 = 85
	// busyRate is in requests/s per process.
	busyRate = 1500
)

const (
	// defaultMachineBytesPerSecond is two thirds of what leaders on those VMs failed at.
	defaultMachineBytesPerSecond = 60e6
	// sizingSeconds is the busiest period of a trace or a rate series that the platform is sized for.
	sizingSeconds = 10
	// retainedOverheadBytes is the size of a retained outcome without its result.
	retainedOverheadBytes, retainedBytesPerStage = 72, 12
)

// Resources is the platform on separate machines.
type Resources struct {
	// Cells have three log nodes each, and are no fewer than Options.CellCount. With five each, CellsOfFive are needed.
	Cells       int `json:"cells"`
	CellsOfFive int `json:"cells_of_five"`
	// Dispatchers counts the `vireo dispatcher` machines. It is 0 if the followers are enough.
	Dispatchers int `json:"dispatchers"`
	Gateways    int `json:"gateways"`
	// Machines has an element for each role that needs any.
	Machines []Machines `json:"machines"`

	// The cores are those in use. DispatcherCores are the followers' if Dispatchers is 0.
	LogCores        float64 `json:"log_cores"`
	DispatcherCores float64 `json:"dispatcher_cores"`
	GatewayCores    float64 `json:"gateway_cores"`

	// MachineBytesPerSecond is as in Options. LeaderBytesPerSecond is what one leader
	// sends, and DispatcherBytesPerSecond the most that one shard does.
	MachineBytesPerSecond    float64 `json:"machine_bytes_per_second"`
	LeaderBytesPerSecond     float64 `json:"leader_bytes_per_second"`
	DispatcherBytesPerSecond float64 `json:"dispatcher_bytes_per_second"`

	// LogDiskBytes is the size of one copy of the retained outcomes at the mean rate, without
	// effects. Each member of a cell stores that cell's share.
	LogDiskBytes   float64 `json:"log_disk_bytes"`
	RetentionHours float64 `json:"retention_hours"`
}

func estimateResources(w *workload.Workload, options *Options) Resources {
	minCellCount, machineBytes := options.CellCount, options.MachineBytesPerSecond
	peak := computeTraffic(selectPeak(w, sizingSeconds))
	r := Resources{
		Cells: max(peak.countCells(3, machineBytes), minCellCount), CellsOfFive: max(peak.countCells(5, machineBytes), minCellCount),
		Gateways: max(peak.countGateways(machineBytes), options.Platform.GatewayCount), GatewayCores: peak.requests * gatewayMicrosPerRequest / 1e6,
		MachineBytesPerSecond: machineBytes, RetentionHours: workload.Retention.Hours(),
		LogDiskBytes: w.ComputeTotalRate() * workload.Retention.Seconds() *
			float64(retainedOverheadBytes+retainedBytesPerStage*len(w.Stages)+w.GetOutputBytes(len(w.Stages)-1)),
	}
	r.LeaderBytesPerSecond = peak.sumLeaderBytes(3) / float64(r.Cells)
	r.LogCores = float64(r.Cells) * estimateCores(peak.requests/float64(r.Cells), leaderBaseCores+followersPerCell*followerCores, leaderMicrosPerRequest)
	r.Dispatchers = options.Platform.DispatcherCount
	if peak.needsDedicatedHosts(r.Cells, machineBytes) {
		r.Dispatchers = max(r.Dispatchers, len(peak.stages)*peak.countShards(machineBytes))
	}
	shardCount := max(r.Dispatchers/len(peak.stages), 1)
	for _, stage := range peak.stages {
		r.DispatcherBytesPerSecond = max(r.DispatcherBytesPerSecond, stage.dispatchedBytes/float64(shardCount))
		r.DispatcherCores += float64(shardCount) * estimateCores(stage.items/float64(shardCount), hostBaseCores, dispatcherMicrosPerItem)
	}
	// Further shards make no machine smaller, since traffic gathers at the fastest ones.
	r.Machines = r.sizeMachines(&peak, w.ComputeTotalRate(), min(shardCount, peak.countShards(machineBytes)))
	return r
}

// countShards returns the shards per stage with which the busiest stage can lose one.
func (t *traffic) countShards(machineBytes float64) (count int) {
	for _, stage := range t.stages {
		count = max(count, 1+int(math.Ceil(max(stage.dispatchedBytes/machineBytes, stage.items/maxStageRate))))
	}
	return count
}

func estimateCores(rate, baseCores, microsPerRequest float64) float64 {
	return min(rate/busyRate, 1)*baseCores + rate*microsPerRequest/1e6
}

// buildSimulatedPlatform returns the delays of options with the nodes of r. Beyond the
// limits, which options can raise, further nodes would mostly slow the simulator.
func (r *Resources) buildSimulatedPlatform(options *Options) (platform sim.Platform, cellCount int) {
	const maxCells, maxDispatchers, maxGateways = 16, 48, 16
	platform = options.Platform
	platform.DispatcherCount = max(min(r.Dispatchers, maxDispatchers), platform.DispatcherCount)
	platform.GatewayCount = max(min(r.Gateways, maxGateways), platform.GatewayCount)
	return platform, max(min(r.Cells, maxCells), options.CellCount)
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
	return fmt.Sprintf("%s, %s and %d gateways", cells, dispatchers, r.Gateways)
}

// listLines describes r for the text and the page.
func (r *Resources) listLines() []string {
	return []string{
		fmt.Sprintf("Platform, on separate machines that can send %.4g MB/s each: %s.", r.MachineBytesPerSecond/1e6, r.formatCounts()),
		fmt.Sprintf("It uses about %.1f cores for the log, %.1f for dispatching and %.1f for gateways, and %.1f GB of disk per log node for %g h of outcomes.",
			r.LogCores, r.DispatcherCores, r.GatewayCores, r.LogDiskBytes/float64(r.Cells)/1e9, r.RetentionHours),
	}
}

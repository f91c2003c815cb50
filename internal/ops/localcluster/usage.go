package localcluster

import (
	"time"

	osprocess "github.com/shirou/gopsutil/v4/process"
)

// Usage is what the operating system reports for the processes of one role.
type Usage struct {
	// CPU is user and system time since Start, including processes that have exited.
	CPU           time.Duration
	ResidentBytes uint64
}

// MeasureUsage samples every process.
func (cluster *Cluster) MeasureUsage() map[Role]Usage {
	usageByRole := make(map[Role]Usage)
	// Read first, so that a process that exits meanwhile is not counted twice.
	cluster.mutex.Lock()
	for role, cpu := range cluster.exitedCPU {
		usageByRole[role] = Usage{CPU: cpu}
	}
	cluster.mutex.Unlock()
	for _, node := range cluster.ListNodes() {
		total, usage := usageByRole[node.Role], node.MeasureUsage()
		usageByRole[node.Role] = Usage{CPU: total.CPU + usage.CPU, ResidentBytes: total.ResidentBytes + usage.ResidentBytes}
	}
	return usageByRole
}

// MeasureUsage samples the node's current process. It is zero while the node is down.
func (node *Node) MeasureUsage() Usage {
	process := osprocess.Process{Pid: int32(node.PID())}
	if process.Pid == 0 {
		return Usage{}
	}
	times, timesErr := process.Times()
	memory, memoryErr := process.MemoryInfo()
	if timesErr != nil || memoryErr != nil {
		return Usage{} // the process has just exited
	}
	return Usage{CPU: time.Duration((times.User + times.System) * float64(time.Second)), ResidentBytes: memory.RSS}
}

func (cluster *Cluster) addExitedCPU(role Role, cpu time.Duration) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.exitedCPU[role] += cpu
}

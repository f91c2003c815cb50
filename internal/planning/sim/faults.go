package sim

import (
	"slices"
	"time"

	"example.com/vireo/internal/planning/workload"
)

// silenceTimeout is how long a host waits before it closes a silent connection.
const silenceTimeout = 5 * time.Second

// scheduleFaults arranges the workload's faults. A partition acts as a pause, and the
// loss of a minority of followers delays no commit.
func (c *cluster) scheduleFaults() {
	for index, fault := range c.workload.Faults {
		start, end := fault.Bounds(c.workload.Warmup())
		c.schedule(start, func() {
			switch role, stageName := fault.SplitTarget(); role {
			case workload.TargetWorker:
				for _, w := range c.drawWorkers(index, stageName) {
					w.injectFault(fault, end)
				}
			case workload.TargetGateway:
				// Clients move to another gateway at once, and resend what was in flight.
				for _, id := range c.workload.DrawFaultTargets(index, c.config.Platform.GatewayCount) {
					c.gatewaysDownUntil[id] = max(c.gatewaysDownUntil[id], end)
				}
			default:
				for _, n := range drawTargets(c, index, c.listNodes(role, stageName)) {
					c.injectNodeFault(n, fault, end)
				}
			}
		})
	}
}

func drawTargets[T any](c *cluster, faultIndex int, candidates []T) (targets []T) {
	for _, drawn := range c.workload.DrawFaultTargets(faultIndex, len(candidates)) {
		targets = append(targets, candidates[drawn])
	}
	return targets
}

// drawWorkers returns whole workers, until they have as many slots as the fault's count.
func (c *cluster) drawWorkers(faultIndex int, stageName string) (targets []*worker) {
	for _, drawn := range drawTargets(c, faultIndex, c.listWorkers(stageName)) {
		if countSlots(targets) < max(c.workload.Faults[faultIndex].Count, 1) {
			targets = append(targets, drawn)
		}
	}
	return targets
}

// listWorkers returns those that are named after the stage, or else those that host it.
func (c *cluster) listWorkers(stageName string) []*worker {
	stage := c.workload.FindStage(stageName)
	named := slices.DeleteFunc(slices.Clone(c.workers), func(w *worker) bool { return stageName != workload.AnyTarget && w.placement.Stage != stage })
	if len(named) > 0 || stage < 0 {
		return named
	}
	return slices.DeleteFunc(slices.Clone(c.workers), func(w *worker) bool { return !w.placement.Group.Contains(stage) })
}

// listNodes returns the running nodes that have role at present.
func (c *cluster) listNodes(role, stageName string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
		switch {
		case n.host == nil:
			return true
		case role == workload.TargetDispatcher:
			first := c.cells[slices.Index(c.partitions, n.partition)].leader
			return first == nil || first.core.ListStageStatus()[c.workload.FindStage(stageName)].Dispatcher != n.name
		}
		return n.cell == nil || n.isLeader() != (role == workload.TargetLeader)
	})
}

func (n *node) isLeader() bool {
	return n.cell != nil && n.cell.leader != nil && n.cell.leader.node == n
}

func (c *cluster) injectNodeFault(n *node, fault workload.Fault, end time.Duration) {
	switch fault.Kind {
	case workload.FaultSlow:
		return
	case workload.FaultThrottle:
		n.throttledUntil, n.throttleFactor = end, fault.Factor
		return
	case workload.FaultPause, workload.FaultPartition:
		n.stoppedUntil = max(n.stoppedUntil, end)
	case workload.FaultKill, workload.FaultWipe, workload.FaultRollback:
		n.host.exit()
		c.schedule(end, func() { c.startHost(n) })
	}
	if n.isLeader() {
		n.cell.loseLeader()
	}
}

func (w *worker) injectFault(fault workload.Fault, end time.Duration) {
	switch c := w.cluster; fault.Kind {
	case workload.FaultSlow:
		w.slowDown(fault.Factor, end)
	case workload.FaultThrottle:
		w.slowDown(1/(1-fault.Factor), end)
	case workload.FaultPause, workload.FaultPartition:
		w.stoppedUntil = max(w.stoppedUntil, end)
		if timeoutAt := c.now + silenceTimeout; end > timeoutAt {
			c.schedule(timeoutAt, w.exit)
			c.schedule(end, w.restart)
		}
	case workload.FaultKill, workload.FaultWipe, workload.FaultRollback:
		w.exit()
		c.schedule(end, w.restart)
	}
}

func (w *worker) slowDown(factor float64, end time.Duration) {
	for _, slowed := range w.slots {
		for _, replica := range slowed.replicas {
			replica.Slowdown *= factor
			w.cluster.schedule(end, func() { replica.Slowdown /= factor })
		}
	}
}

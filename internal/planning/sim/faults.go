package sim

import (
	"slices"
	"time"

	"example.com/vireo/internal/planning/workload"
)

// silenceTimeout is how long a host waits before it closes a silent connection.
const silenceTimeout = 5 * time.Second

// faultTargets are the processes that one fault hits.
type faultTargets struct {
	workers    []*worker
	nodes      []*node
	gatewayIDs []int
}

// scheduleFaults arranges the workload's faults. A partition acts as a pause, and the
// loss of a minority of followers delays no commit.
func (c *cluster) scheduleFaults() {
	for index, fault := range c.workload.Faults {
		faultStart, _ := fault.Bounds(c.workload.Warmup())
		c.schedule(faultStart, func() {
			targets := c.selectTargets(index)
			for start, end := range fault.ListEpisodes {
				if end != workload.Never {
					end += faultStart
				}
				if start == 0 {
					c.injectFault(targets, fault, end)
				} else if faultStart+start < c.workload.End() {
					c.schedule(faultStart+start, func() { c.injectFault(targets, fault, end) })
				}
			}
		})
	}
}

func (c *cluster) selectTargets(faultIndex int) faultTargets {
	switch role, name := c.workload.Faults[faultIndex].SplitTarget(); role {
	case workload.TargetWorker:
		return faultTargets{workers: c.drawWorkers(faultIndex, name)}
	case workload.TargetGateway:
		return faultTargets{gatewayIDs: c.workload.DrawFaultTargets(faultIndex, c.config.Platform.GatewayCount)}
	case workload.TargetZone:
		return c.listZoneTargets(name)
	default:
		return faultTargets{nodes: drawTargets(c, faultIndex, c.listNodes(role, name))}
	}
}

func (c *cluster) listZoneTargets(zone string) faultTargets {
	targets := faultTargets{
		workers: slices.DeleteFunc(slices.Clone(c.workers), func(w *worker) bool { return w.contention.zone != zone }),
		nodes:   slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.contention.zone != zone }),
	}
	for id, machine := range c.gatewayMachines {
		if machine.zone == zone {
			targets.gatewayIDs = append(targets.gatewayIDs, id)
		}
	}
	return targets
}

func (c *cluster) injectFault(targets faultTargets, fault workload.Fault, end time.Duration) {
	if fault.Kind == workload.FaultDelay {
		c.injectDelay(targets, fault, end)
		return
	}
	for _, w := range targets.workers {
		w.injectFault(fault, end)
	}
	for _, n := range targets.nodes {
		c.injectNodeFault(n, fault, end)
	}
	// Clients move to another gateway at once, and resend what was in flight.
	for _, id := range targets.gatewayIDs {
		c.gatewaysDownUntil[id] = max(c.gatewaysDownUntil[id], end)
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
	case workload.FaultSlow, workload.FaultDelay:
		return
	case workload.FaultThrottle:
		n.throttledUntil, n.throttleFactor = end, fault.Factor
		return
	case workload.FaultPause, workload.FaultPartition:
		n.stoppedUntil = max(n.stoppedUntil, end)
	case workload.FaultKill, workload.FaultWipe, workload.FaultRollback:
		if n.host == nil {
			return // another fault has ended the process
		}
		n.host.exit()
		c.schedule(end, func() { c.startHost(n) })
	}
	if n.isLeader() {
		n.cell.loseLeader(c.config.Platform.Failover)
	}
}

func (w *worker) injectFault(fault workload.Fault, end time.Duration) {
	switch c := w.cluster; fault.Kind {
	case workload.FaultDelay:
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
	w.scaleHandlers(factor)
	w.cluster.schedule(end, func() { w.scaleHandlers(1 / factor) })
}

func (w *worker) scaleHandlers(factor float64) {
	for _, slowed := range w.slots {
		for _, replica := range slowed.replicas {
			replica.Slowdown *= factor
		}
	}
}

package sim

import (
	"slices"
	"time"

	"example.com/vireo/internal/planning/workload"
)

// silenceTimeout is how long a leader waits before it closes a silent connection.
const silenceTimeout = 5 * time.Second

// scheduleFaults arranges the faults whose targets are in this cell. The loss
// of a minority of followers delays no commit, so it has no effect.
func (c *cell) scheduleFaults() {
	for index, fault := range c.workload.Faults {
		if fault.Kind == workload.FaultThrottle {
			continue
		}
		start, end := fault.Bounds(c.workload.Warmup())
		switch role, stageName := fault.SplitTarget(); role {
		case workload.TargetWorker:
			for _, w := range c.drawWorkers(index, stageName) {
				c.schedule(start, func() { w.injectFault(fault, end) })
			}
		case workload.TargetLeader:
			if slices.Contains(c.workload.DrawFaultTargets(index, len(c.config.Fleet)), c.index) {
				c.schedule(start, c.loseLeader)
			}
		case workload.TargetGateway:
			// Clients move to another gateway at once, and resend what was in flight.
			for _, id := range c.workload.DrawFaultTargets(index, gatewayCount) {
				c.schedule(start, func() { c.gateways[id].downUntil = max(c.gateways[id].downUntil, end) })
			}
		}
	}
}

// drawWorkers draws a fault's targets from the whole fleet, and returns those of this cell.
func (c *cell) drawWorkers(faultIndex int, stageName string) []*worker {
	candidates := slices.DeleteFunc(c.config.Fleet.ListPlacements(), func(placement workload.Placement) bool {
		return stageName != workload.AnyTarget && placement.Stage != c.workload.FindUnit(stageName)
	})
	var targets []*worker
	for _, drawn := range c.workload.DrawFaultTargets(faultIndex, len(candidates)) {
		if index := slices.IndexFunc(c.workers, func(w *worker) bool { return w.placement == candidates[drawn] }); index >= 0 {
			targets = append(targets, c.workers[index])
		}
	}
	return targets
}

// loseLeader drops everything that has not committed.
func (c *cell) loseLeader() {
	if c.leader == nil {
		return
	}
	c.leader = nil
	for _, w := range c.workers {
		w.disconnect()
	}
	c.schedule(c.now+c.config.Platform.Failover, c.electLeader)
}

func (w *worker) injectFault(fault workload.Fault, end time.Duration) {
	switch fault.Kind {
	case workload.FaultSlow:
		w.replica.Slowdown *= fault.Factor
		w.cell.schedule(end, func() { w.replica.Slowdown /= fault.Factor })
		return
	case workload.FaultPause, workload.FaultPartition:
		w.silence(end)
	case workload.FaultKill, workload.FaultWipe, workload.FaultRollback:
		w.exit()
	}
	w.cell.schedule(end, w.restart)
}

// silence holds back the worker's traffic until end, and must be matched by restart.
func (w *worker) silence(end time.Duration) {
	w.outageCount++
	s, timeoutAt := w.session, w.cell.now+silenceTimeout
	if s == nil {
		return
	}
	s.toWorker.blockedUntil = max(s.toWorker.blockedUntil, end)
	s.toLeader.blockedUntil = max(s.toLeader.blockedUntil, end)
	if end > timeoutAt {
		w.cell.schedule(timeoutAt, func() {
			if w.session == s {
				w.disconnect()
			}
			timer := w.cell.newLink()
			s.leader.receive(&timer, s.removeWorker)
		})
	}
}

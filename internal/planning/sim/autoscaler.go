package sim

import (
	"slices"
	"time"

	"example.com/vireo/internal/planning/workload"
)

// drainCheckInterval is how often a worker that is leaving checks whether it can exit.
const drainCheckInterval = 100 * time.Millisecond

// followDesiredReplicas starts and drains workers until each stage has as many
// as the planner asks for. It assumes a policy with one pool.
func (c *cluster) followDesiredReplicas() {
	if c.now < c.workload.Warmup() {
		return
	}
	for stage, status := range c.listStageStatus() {
		workers := slices.DeleteFunc(slices.Clone(c.workers), func(w *worker) bool { return w.placement.Stage != stage })
		desired := int(status.DesiredReplicas)
		for index := len(workers); index < desired; index++ {
			c.addWorker(workload.Placement{Stage: stage, Index: index})
		}
		for _, removed := range workers[min(desired, len(workers)):] {
			c.workers = slices.DeleteFunc(c.workers, func(w *worker) bool { return w == removed })
			if removed.outageCount++; removed.session != nil { // it never restarts
				removed.post(removed.session, removed.session.Leave)
				removed.exitOnceDrained()
			}
		}
	}
}

// exitOnceDrained closes the worker's links, or its stage would keep counting it.
func (w *worker) exitOnceDrained() {
	w.cluster.schedule(w.cluster.now+drainCheckInterval, func() {
		if w.running != nil {
			w.exitOnceDrained()
		} else if w.session != nil {
			w.exit()
		}
	})
}

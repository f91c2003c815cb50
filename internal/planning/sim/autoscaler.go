package sim

import (
	"slices"

	"example.com/vireo/internal/planning/workload"
)

// followDesiredReplicas starts and drains workers until each stage has as many
// as the scheduler asks for. It assumes a policy with one pool.
func (c *cell) followDesiredReplicas() {
	if c.leader == nil || c.now < c.workload.Warmup() {
		return
	}
	for stage, status := range c.leader.scheduler.Stats() {
		workers := slices.DeleteFunc(slices.Clone(c.workers), func(w *worker) bool { return w.placement.Stage != stage })
		desired := int(status.DesiredReplicas)
		for index := len(workers); index < desired; index++ {
			added := newWorker(c, workload.Placement{Cell: c.index, Stage: stage, Index: index*len(c.config.Fleet) + c.index})
			c.workers = append(c.workers, added)
			added.connect()
		}
		for _, removed := range workers[min(desired, len(workers)):] {
			c.workers = slices.DeleteFunc(c.workers, func(w *worker) bool { return w == removed })
			removed.outageCount++ // it never reconnects
			if s := removed.session; s != nil && s.scheduled != nil {
				s.leader.scheduler.Stage(stage).DrainWorker(c.getNodeTime(), s.scheduled)
			}
		}
	}
}

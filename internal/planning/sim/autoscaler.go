package sim

import (
	"slices"
	"time"

	"example.com/vireo/internal/planning/workload"
)

// drainCheckInterval is how often a worker that is leaving checks whether it can exit.
const drainCheckInterval = 100 * time.Millisecond

type scaledStage = workload.ScaledStage

func (c *cluster) startAutoscaler() {
	c.scaledStages = make([]scaledStage, len(c.table.Chain.Stages))
	c.repeat(c.config.Autoscaler.Interval, c.followDesiredReplicas)
	c.repeat(workload.ScalingTick, func() {
		if c.now < c.workload.Warmup() || !c.isMeasuringReplicas() {
			return
		}
		slotCounts := make([]int, len(c.scaledStages))
		for _, running := range c.workers {
			if !running.isDown() {
				slotCounts[running.placement.Stage] += len(running.slots)
			}
		}
		for index, slotCount := range slotCounts {
			c.scaledStages[index].AddReplicaTime(workload.ScalingTick, slotCount, c.getSlotCount())
		}
	})
}

// isMeasuringReplicas holds until the end of the workload, which may be long after its last request.
func (c *cluster) isMeasuringReplicas() bool {
	return c.scaledStages != nil && c.now < c.workload.Warmup()+c.workload.Duration()
}

// computeMeanFleet returns Config.Fleet without an autoscaler.
func (c *cluster) computeMeanFleet() workload.Fleet {
	if c.scaledStages == nil {
		return c.config.Fleet
	}
	return workload.ComputeMeanFleet(c.scaledStages, len(c.cells), c.workload.Duration())
}

func (c *cluster) followDesiredReplicas() {
	if c.now < c.workload.Warmup() {
		return
	}
	statuses := c.listStageStatus()
	counts := make([]int, len(statuses))
	for index, status := range statuses {
		counts[c.findScaledStage(index)] += int(status.DesiredReplicas)
	}
	for index, count := range counts {
		c.resizeStage(index, count)
	}
}

func (c *cluster) findScaledStage(index int) int {
	return c.config.Layout.FindScaledStage(index, len(c.workload.Stages))
}

func (c *cluster) listStageWorkers(index int) []*worker {
	return slices.DeleteFunc(slices.Clone(c.workers), func(w *worker) bool { return c.findScaledStage(w.placement.Stage) != index })
}

func (c *cluster) getSlotCount() int { return max(c.config.Layout.SlotCount, 1) }

func (w *worker) isDown() bool { return w.outageCount > 0 }

// resizeStage replaces the workers that are down, and never removes them.
func (c *cluster) resizeStage(index, desiredCount int) {
	stage, workers := &c.scaledStages[index], slices.DeleteFunc(c.listStageWorkers(index), (*worker).isDown)
	var slotCounts []int
	for _, running := range workers {
		slotCounts = append(slotCounts, len(running.slots))
	}
	keptCount := stage.Decide(c.config.Autoscaler, c.now, desiredCount, slotCounts, c.getSlotCount())
	c.schedule(c.now+c.config.Autoscaler.StartDelay, func() {
		for stage.TakeReadyWorker(c.now) {
			c.addContendedWorker(workload.Placement{
				Cell: len(c.workers) % len(c.cells), Stage: index, Index: countSlots(c.listStageWorkers(index)),
				SlotCount: c.getSlotCount(), Group: c.config.Layout.FindGroup(index, len(c.workload.Stages)),
			})
		}
	})
	for _, removed := range workers[keptCount:] {
		c.workers = slices.DeleteFunc(c.workers, func(w *worker) bool { return w == removed })
		removed.outageCount++ // it never restarts
		if removed.session != nil {
			removed.post(removed.session, removed.session.Leave)
			removed.exitOnceDrained()
		}
	}
}

// exitOnceDrained closes the worker's links, or its stage would keep counting it.
func (w *worker) exitOnceDrained() {
	w.cluster.schedule(w.cluster.now+drainCheckInterval, func() {
		if w.isRunning() {
			w.exitOnceDrained()
		} else if w.session != nil {
			w.exit()
		}
	})
}

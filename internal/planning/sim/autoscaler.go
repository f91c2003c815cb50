package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/planning/workload"
)

// drainCheckInterval is how often a worker that is leaving checks whether it can exit.
const drainCheckInterval = 100 * time.Millisecond

// Autoscaler resizes the fleet after warm-up to the scheduler's desired replicas. It needs a policy with one pool.
type Autoscaler struct {
	// Interval is the time between two decisions. If it is 0, the fleet is fixed.
	Interval time.Duration
	// StartDelay is the time from a decision until its new workers connect.
	StartDelay time.Duration
	// StabilizationWindow is how long the largest desired count prevents a scale-down.
	StabilizationWindow time.Duration
}

func (a Autoscaler) validate(fleet workload.Fleet) error {
	if a.Interval != 0 && a.Interval < drainCheckInterval || min(a.StartDelay, a.StabilizationWindow) < 0 {
		return fmt.Errorf("scaling interval %v must be 0 or at least %v, and start delay %v and stabilization window %v at least 0",
			a.Interval, drainCheckInterval, a.StartDelay, a.StabilizationWindow)
	}
	if a.Interval > 0 && slices.ContainsFunc(fleet.ListPlacements(workload.Layout{}), func(placement workload.Placement) bool { return placement.Pool > 0 }) {
		return fmt.Errorf("scaling interval is %v, expected 0 under a policy with several worker pools", a.Interval)
	}
	return nil
}

// scaledStage is what the Autoscaler knows of one stage.
type scaledStage struct {
	// desiredCounts covers the stabilization window, and readyTimes the workers that are starting. Both are oldest first.
	desiredCounts []int
	readyTimes    []time.Duration
	// replicaTime sums the time of the slots in the measured period, start-up included.
	replicaTime time.Duration
}

func (c *cluster) startAutoscaler() {
	c.scaledStages = make([]scaledStage, len(c.table.Chain.Stages))
	c.repeat(c.config.Autoscaler.Interval, c.followDesiredReplicas)
	c.repeat(drainCheckInterval, func() {
		if c.now < c.workload.Warmup() || !c.isMeasuringReplicas() {
			return
		}
		for index := range c.scaledStages {
			c.scaledStages[index].replicaTime += time.Duration(len(c.scaledStages[index].readyTimes)*c.getSlotCount()) * drainCheckInterval
		}
		for _, running := range c.workers {
			c.scaledStages[running.placement.Stage].replicaTime += time.Duration(len(running.slots)) * drainCheckInterval
		}
	})
}

// isMeasuringReplicas holds until the end of the workload, which may be long after its last request.
func (c *cluster) isMeasuringReplicas() bool {
	return c.scaledStages != nil && c.now < c.workload.Warmup()+c.workload.Duration()
}

func (c *cluster) sumReplicaTime() (sum time.Duration) {
	for _, stage := range c.scaledStages {
		sum += stage.replicaTime
	}
	return sum
}

// computeMeanFleet rounds each stage's mean up. It returns Config.Fleet without an Autoscaler.
func (c *cluster) computeMeanFleet() workload.Fleet {
	if c.scaledStages == nil {
		return c.config.Fleet
	}
	fleet := make(workload.Fleet, len(c.cells))
	for index := range fleet {
		fleet[index] = [][]int{make([]int, len(c.scaledStages))}
	}
	for index, stage := range c.scaledStages {
		fleet[0][0][index] = int(math.Ceil(float64(stage.replicaTime) / float64(c.workload.Duration())))
	}
	return fleet
}

func (c *cluster) followDesiredReplicas() {
	if c.now < c.workload.Warmup() {
		return
	}
	options := c.config.Autoscaler
	statuses := c.listStageStatus()
	counts := make([]int, len(statuses))
	for index, status := range statuses {
		counts[c.findScaledStage(index)] += int(status.DesiredReplicas)
	}
	for index, count := range counts {
		stage := &c.scaledStages[index]
		expiredCount := max(len(stage.desiredCounts)-int(options.StabilizationWindow/options.Interval), 0)
		stage.desiredCounts = append(stage.desiredCounts[expiredCount:], count)
		c.resizeStage(index, slices.Max(stage.desiredCounts))
	}
}

// findScaledStage returns the first of the stages that share their workers with the one at index. They are scaled together.
func (c *cluster) findScaledStage(index int) int {
	return (c.config.Layout.FindGroup(index, len(c.workload.Stages)) | 1<<index).First()
}

func (c *cluster) listStageWorkers(index int) []*worker {
	return slices.DeleteFunc(slices.Clone(c.workers), func(w *worker) bool { return c.findScaledStage(w.placement.Stage) != index })
}

func (c *cluster) getSlotCount() int { return max(c.config.Layout.SlotCount, 1) }

// resizeStage leaves the fewest workers that hold replicaCount slots. It cancels those that are starting before it drains any that run.
func (c *cluster) resizeStage(index, replicaCount int) {
	stage, workers := &c.scaledStages[index], c.listStageWorkers(index)
	keptCount := 0
	for ; keptCount < len(workers) && replicaCount > 0; keptCount++ {
		replicaCount -= len(workers[keptCount].slots)
	}
	missingCount := (max(replicaCount, 0) + c.getSlotCount() - 1) / c.getSlotCount()
	readyAt := c.now + c.config.Autoscaler.StartDelay
	for len(stage.readyTimes) < missingCount {
		stage.readyTimes = append(stage.readyTimes, readyAt)
	}
	stage.readyTimes = stage.readyTimes[:missingCount]
	c.schedule(readyAt, func() {
		for len(stage.readyTimes) > 0 && stage.readyTimes[0] <= c.now {
			stage.readyTimes = stage.readyTimes[1:]
			c.addWorker(workload.Placement{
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

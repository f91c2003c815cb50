package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/vireo/internal/bench/testbed"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/planning/workload"
)

// autoscaler applies the decisions of a workload.Autoscaler to the processes of a local cluster.
type autoscaler struct {
	run     *loadRun
	cluster *localcluster.Cluster
	local   Local
	stages  []workload.ScaledStage
	// workers is indexed like stages, and omits those that are draining.
	workers [][]*localcluster.Node
	drains  sync.WaitGroup
}

func newAutoscaler(run *loadRun, cluster *localcluster.Cluster, local Local) *autoscaler {
	stageCount := len(run.workload.Stages)
	a := &autoscaler{run: run, cluster: cluster, local: local, stages: make([]workload.ScaledStage, stageCount), workers: make([][]*localcluster.Node, stageCount)}
	for _, worker := range cluster.ListNodes(localcluster.RoleWorker) {
		index := a.findScaledStage(worker.Stage)
		a.workers[index] = append(a.workers[index], worker)
	}
	return a
}

func (a *autoscaler) findScaledStage(name string) int {
	stages := a.run.workload.Stages
	return a.local.Layout.FindScaledStage(slices.IndexFunc(stages, func(stage workload.Stage) bool { return stage.Name == name }), len(stages))
}

func (a *autoscaler) getSlotCount() int { return max(a.local.Layout.SlotCount, 1) }

// listLiveWorkers omits those that are down, which the autoscaler replaces and never removes.
func (a *autoscaler) listLiveWorkers(index int) []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(a.workers[index]), func(worker *localcluster.Node) bool { return worker.PID() == 0 })
}

func listSlotCounts(workers []*localcluster.Node) (slotCounts []int, sum int) {
	for _, worker := range workers {
		slotCounts, sum = append(slotCounts, worker.SlotCount), sum+worker.SlotCount
	}
	return slotCounts, sum
}

// scaleFleet continues while the last requests finish, and measures until the end of the workload.
func (a *autoscaler) scaleFleet(ctx context.Context) {
	defer a.drains.Wait()
	w := a.run.workload
	for now, decideAt := w.Warmup(), w.Warmup(); sleepUntil(ctx, a.run.start.Add(now)); now += workload.ScalingTick {
		if now >= decideAt {
			a.resizeStages(ctx, now)
			decideAt = a.run.getElapsed() + a.local.Autoscaler.Interval
		}
		for index := range a.stages {
			for a.stages[index].TakeReadyWorker(now) {
				a.startWorker(index)
			}
			if _, slotCount := listSlotCounts(a.listLiveWorkers(index)); now < w.End() {
				a.stages[index].AddReplicaTime(workload.ScalingTick, slotCount, a.getSlotCount())
			}
		}
	}
}

// resizeStages changes nothing while a cell has no leader.
func (a *autoscaler) resizeStages(ctx context.Context, now time.Duration) {
	statusContext, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	cells, err := control.ReadCells(statusContext, a.run.admin.Admin(), len(a.local.Fleet))
	if err != nil {
		return
	}
	desiredCounts := make([]int, len(a.stages))
	for _, status := range timeline.MergeStages(cells) {
		desiredCounts[a.findScaledStage(status.Name)] += int(status.DesiredReplicas)
	}
	for index, desiredCount := range desiredCounts {
		workers := a.listLiveWorkers(index)
		slotCounts, _ := listSlotCounts(workers)
		keptCount := a.stages[index].Decide(a.local.Autoscaler, now, desiredCount, slotCounts, a.getSlotCount())
		for _, worker := range workers[keptCount:] {
			a.workers[index] = slices.DeleteFunc(a.workers[index], func(other *localcluster.Node) bool { return other == worker })
			a.drains.Go(func() { _ = a.cluster.RemoveNode(ctx, worker) }) // a worker that has not joined yet ends by the signal
		}
	}
}

func (a *autoscaler) startWorker(index int) {
	placement := workload.Placement{
		Cell: len(a.workers[index]) % len(a.local.Fleet), Stage: index, SlotCount: a.getSlotCount(), Group: a.local.Layout.FindGroup(index, len(a.stages)),
	}
	if worker, err := a.cluster.StartWorker(testbed.DescribeWorker(a.run.workload, placement), ""); err != nil {
		a.run.measurements.addWarning("The autoscaler could not start a worker: %v.", err)
	} else {
		a.workers[index] = append(a.workers[index], worker)
	}
}

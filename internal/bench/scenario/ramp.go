package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/bench/testbed"
	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/planning/workload"
)

const (
	initialLoad = 0.2
	// scalingInterval is how often the autoscaler reads desired_replicas.
	scalingInterval = 2 * time.Second
)

func rampLoad(simulated *workload.Workload, local *bench.Local) error {
	if len(local.Fleet[0]) > 1 {
		return errors.New("desired_replicas is per stage, so the policy must use one pool")
	}
	return simulated.RampUp(initialLoad)
}

// followDesiredReplicas is the simplest autoscaler: it has no smoothing and no
// limits of its own. Its first step shrinks the initial fleet to the initial load.
func followDesiredReplicas(ctx context.Context, operator *operator) error {
	for offset := time.Duration(0); offset < operator.workload.Duration(); offset += scalingInterval {
		if err := operator.waitUntil(ctx, offset); err != nil {
			return err
		}
		cells, err := control.ReadCells(ctx, operator.cluster.Admin, len(operator.fleet))
		if err != nil {
			continue // as after a failed scrape, the fleet keeps its size
		}
		// The workers of a stage first connect to the cells in equal numbers.
		desired, total := make([][]int, len(cells)), 0
		for _, stage := range timeline.MergeStages(cells) {
			total += int(stage.GetDesiredReplicas())
			for cell := range desired {
				desired[cell] = append(desired[cell], (int(stage.GetDesiredReplicas())+len(cells)-1-cell)/len(cells))
			}
		}
		err = operator.perform(ctx, offset, fmt.Sprintf("scale to %d replicas %v", total, desired), func() error {
			var stages errgroup.Group
			for cell, counts := range desired {
				for stage, count := range counts {
					stages.Go(func() error { return operator.scaleStage(ctx, cell, stage, count) })
				}
			}
			return stages.Wait()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (operator *operator) scaleStage(ctx context.Context, cell, stage, count int) error {
	workers := operator.listWorkers(func(node *localcluster.Node) bool {
		return node.Cell == cell && node.Stage == operator.workload.Stages[stage].Name
	})
	keptCount := 0
	for ; keptCount < len(workers) && count > 0; keptCount++ {
		count -= workers[keptCount].SlotCount
	}
	for _, slotCount := range replica.DivideSlots(max(count, 0), operator.layout.SlotCount) {
		placement := workload.Placement{Cell: cell, Stage: stage, SlotCount: slotCount, Group: operator.layout.FindGroup(stage, len(operator.workload.Stages))}
		if _, err := operator.cluster.StartWorker(testbed.DescribeWorker(operator.workload, placement), ""); err != nil {
			return err
		}
	}
	var removals errgroup.Group
	for _, worker := range workers[keptCount:] {
		removals.Go(func() error { return operator.cluster.RemoveNode(ctx, worker) })
	}
	return removals.Wait()
}

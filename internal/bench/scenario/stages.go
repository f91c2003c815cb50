package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/bench/testbed"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/workload"
)

// workerStartInterval keeps the starting workers from taking the CPUs that they share with the cluster on one machine.
const workerStartInterval = 20 * time.Millisecond

// checkStagesCanChange refuses the workloads whose expected outcomes depend on the stages that a document passes.
func checkStagesCanChange(simulated *workload.Workload, _ *bench.Local) error {
	if slices.ContainsFunc(simulated.Stages, func(stage workload.Stage) bool { return len(stage.Skips) > 0 }) ||
		slices.ContainsFunc(simulated.Streams, func(stream workload.Stream) bool { return stream.Poison != nil }) {
		return errors.New("the workload has skips or poison documents, expected neither")
	}
	_, remaining := splitMiddleStage(simulated)
	for _, stream := range simulated.Streams {
		if !slices.ContainsFunc(remaining, func(stage workload.Stage) bool { return stream.UsesStage(stage.Name) }) {
			return fmt.Errorf("stream %q uses only the middle stage, expected another one too", stream.Name)
		}
	}
	return nil
}

func checkStageCanStop(simulated *workload.Workload, local *bench.Local) error {
	if count := len(simulated.Stages); local.Layout.FindGroup(count/2, count) != 0 {
		return errors.New("the middle stage shares its workers, expected workers of its own; omit --machine-cores or --fuse")
	}
	return checkStagesCanChange(simulated, local)
}

func splitMiddleStage(simulated *workload.Workload) (middle workload.Stage, remaining []workload.Stage) {
	selected := slices.Clone(simulated.Stages)
	middle = selected[len(selected)/2]
	return middle, slices.Delete(selected, len(selected)/2, len(selected)/2+1)
}

// buildChain returns the workload's chain with only the selected stages, in their order.
func buildChain(simulated *workload.Workload, policy string, selected []workload.Stage) *pb.Chain {
	chain := simulated.Chain(policy)
	var stages []*pb.Stage
	for _, stage := range selected {
		stages = append(stages, chain.Stages[simulated.FindStage(stage.Name)])
	}
	chain.Stages = stages
	for _, stream := range chain.Streams {
		var names []string
		for _, stage := range stages {
			if slices.Contains(stream.Route, stage.Name) {
				names = append(names, stage.Name)
			}
		}
		stream.Route = names
	}
	return chain
}

func (operator *operator) updateChain(ctx context.Context, edit control.Edit) error {
	return operator.repeatCommand(ctx, func() error {
		_, err := control.UpdateChain(ctx, operator.cluster.Admin, false, edit)
		return err
	})
}

// repeatCommand repeats a change that the workload's faults may have prevented: a higher feature level needs an answer from every node.
func (operator *operator) repeatCommand(ctx context.Context, command func() error) error {
	const retryDelay = 100 * time.Millisecond
	for {
		err := command()
		if err == nil || len(operator.workload.Faults) == 0 || ctx.Err() != nil {
			return err
		}
		time.Sleep(retryDelay)
	}
}

func (operator *operator) changeStages(ctx context.Context, description string, selected []workload.Stage) error {
	return operator.perform(ctx, scheduleStep(operator.workload, 0, 1), description, func() error {
		change := bench.StageChange{Chain: buildChain(operator.workload, operator.policy, selected), StartedAt: time.Now()}
		err := operator.updateChain(ctx, control.ApplyFile(change.Chain))
		change.FinishedAt = time.Now()
		operator.stageChanges = append(operator.stageChanges, change)
		return err
	})
}

func omitMiddleStage(simulated *workload.Workload, local *bench.Local) error {
	_, remaining := splitMiddleStage(simulated)
	local.Chain = buildChain(simulated, local.Policy, remaining)
	return checkStageCanStop(simulated, local)
}

func addMiddleStage(ctx context.Context, operator *operator) error {
	middle, _ := splitMiddleStage(operator.workload)
	description := fmt.Sprintf("register stage %s and start its workers", middle.Name)
	err := operator.perform(ctx, scheduleStep(operator.workload, 0, 1), description, func() error {
		err := operator.updateChain(ctx, control.RegisterStages(operator.workload.Chain(operator.policy)))
		if err != nil {
			return err
		}
		return operator.startWorkers(ctx, operator.workload.FindStage(middle.Name))
	})
	if err != nil {
		return err
	}
	return operator.changeStages(ctx, fmt.Sprintf("put stage %s on its routes", middle.Name), operator.workload.Stages)
}

func (operator *operator) startWorkers(ctx context.Context, stageIndex int) error {
	for _, placement := range operator.fleet.ListPlacements(operator.layout) {
		if placement.Stage != stageIndex {
			continue
		}
		if _, err := operator.cluster.StartWorker(testbed.DescribeWorker(operator.workload, placement), ""); err != nil {
			return err
		}
		time.Sleep(workerStartInterval)
	}
	return operator.cluster.WaitUntilServing(ctx)
}

func removeMiddleStage(ctx context.Context, operator *operator) error {
	middle, remaining := splitMiddleStage(operator.workload)
	if err := operator.changeStages(ctx, "remove stage "+middle.Name, remaining); err != nil {
		return err
	}
	err := operator.perform(ctx, 0, "wait until it has drained", func() error {
		return control.WaitUntilDrained(ctx, operator.cluster.Admin, time.Now().Add(maxOvertime))
	})
	if err != nil {
		return err
	}
	return operator.perform(ctx, 0, "stop its workers", func() error {
		for _, worker := range operator.listWorkers(func(node *localcluster.Node) bool { return node.Stage == middle.Name }) {
			if err := operator.cluster.RemoveNode(ctx, worker); err != nil {
				return err
			}
		}
		return nil
	})
}

// findSwappableStages returns the index of the first of two adjacent stages without effects, or -1. Only such simulated stages run in any order.
func findSwappableStages(selected []workload.Stage) int {
	hasEffect := func(stage workload.Stage) bool { return stage.EffectMode() != pb.EffectMode_EFFECT_MODE_NONE }
	for index := range len(selected) - 1 {
		if !slices.ContainsFunc(selected[index:index+2], hasEffect) {
			return index
		}
	}
	return -1
}

func checkStagesCanSwap(simulated *workload.Workload, local *bench.Local) error {
	if findSwappableStages(simulated.Stages) < 0 {
		return errors.New(`the workload has no two adjacent stages with the effect "none"`)
	}
	return checkStagesCanChange(simulated, local)
}

func swapStages(ctx context.Context, operator *operator) error {
	selected := slices.Clone(operator.workload.Stages)
	pair := selected[findSwappableStages(selected):][:2]
	slices.Reverse(pair)
	return operator.changeStages(ctx, fmt.Sprintf("move stage %s before %s", pair[0].Name, pair[1].Name), selected)
}

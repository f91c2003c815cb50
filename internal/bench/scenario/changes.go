package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/workload"
)

const (
	// rolloutShare of a stage is down at once: the spare replicas, with no surge.
	rolloutShare = 0.05
	newVersion   = "v2"
	// streamStartDelay is the least time from adding a stream to its first request.
	streamStartDelay = time.Second
)

func replaceWorkers(ctx context.Context, operator *operator) error {
	counts := operator.fleet.CountPerStage()
	stage := slices.Index(counts, slices.Max(counts))
	workers := operator.listWorkers(func(node *localcluster.Node) bool { return node.Stage == operator.workload.Stages[stage].Name })
	groups := slices.Collect(slices.Chunk(workers, max(1, int(rolloutShare*float64(len(workers))))))
	for index, group := range groups {
		description := fmt.Sprintf("replace %d of %d workers of stage %s", len(group), len(workers), group[0].Stage)
		err := operator.perform(ctx, scheduleStep(operator.workload, index, len(groups)), description, func() error {
			var replacements errgroup.Group
			for _, old := range group {
				replacements.Go(func() error {
					if err := operator.cluster.RemoveNode(ctx, old); err != nil {
						return err
					}
					_, err := operator.cluster.StartWorker(old.DescribeWorker(), newVersion)
					return err
				})
			}
			if err := replacements.Wait(); err != nil {
				return err
			}
			return operator.cluster.WaitUntilServing(ctx)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func restartNodes(ctx context.Context, operator *operator) error {
	nodes := operator.cluster.ListNodes(localcluster.RoleLog, localcluster.RoleGateway)
	for index, node := range nodes {
		offset := scheduleStep(operator.workload, index, len(nodes))
		if err := operator.waitUntil(ctx, offset); err != nil {
			return err
		}
		leader, err := operator.cluster.FindLeader(ctx, node.Cell)
		if err != nil {
			return err
		}
		description := "restart " + node.Name
		if node == leader {
			description += " (leader)"
		}
		if err := operator.perform(ctx, offset, description, func() error { return operator.cluster.RestartGracefully(ctx, node) }); err != nil {
			return err
		}
	}
	return nil
}

func replaceMember(ctx context.Context, operator *operator) error {
	return operator.perform(ctx, scheduleStep(operator.workload, 0, 1), "replace the leader of cell 0", func() error {
		leader, err := operator.cluster.FindLeader(ctx, 0)
		if err != nil {
			return err
		}
		if _, err := operator.cluster.ReplaceLogNode(ctx, leader, "log-0-new"); err != nil {
			return err
		}
		return operator.cluster.WaitUntilServing(ctx)
	})
}

func addCell(ctx context.Context, operator *operator) error { return addCellTo(ctx, operator, nil) }

func addPartition(ctx context.Context, operator *operator) error {
	partitionCount := 0
	for _, node := range operator.cluster.ListNodes(localcluster.RoleLog) {
		partitionCount = max(partitionCount, node.Partition+1)
	}
	return addCellTo(ctx, operator, &partitionCount)
}

func addCellTo(ctx context.Context, operator *operator, partition *int) error {
	startNodes := func() error { return operator.cluster.StartNewCellIn(ctx, partition) }
	if err := operator.perform(ctx, scheduleStep(operator.workload, 0, 4), "start the log nodes of a new cell", startNodes); err != nil {
		return err
	}
	return operator.perform(ctx, scheduleStep(operator.workload, 1, 4), "move keys to the new cell", func() error {
		return operator.repeatCommand(ctx, func() error { return operator.cluster.ActivateNewCell(ctx) })
	})
}

// omitLastStream bootstraps the cluster without the last stream, and keeps that
// stream silent until addLastStream has added it.
func omitLastStream(simulated *workload.Workload, local *bench.Local) error {
	lastIndex := len(simulated.Streams) - 1
	if lastIndex == 0 {
		return errors.New("the workload has one stream, expected two or more")
	}
	local.Chain = simulated.Chain(local.Policy)
	local.Chain.Streams = local.Chain.Streams[:lastIndex]
	local.LastStreamStart = new(bench.Latch)
	return nil
}

func addLastStream(ctx context.Context, operator *operator) error {
	chain := operator.workload.Chain(operator.policy)
	name, offset := chain.GetStreams()[len(chain.GetStreams())-1].GetName(), scheduleStep(operator.workload, 0, 1)
	err := operator.perform(ctx, offset, "add stream "+name, func() error {
		if _, err := control.UpdateChain(ctx, operator.cluster.Admin, false, control.ApplyFile(chain)); err != nil {
			return err
		}
		return operator.cluster.WaitForStream(ctx, name)
	})
	if err != nil {
		return err
	}
	defer operator.lastStreamStart.Release()
	return operator.waitUntil(ctx, offset+streamStartDelay)
}

package bench

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/workload"
)

type nodeAction func(*localcluster.Node) error

// newActions returns what one episode of a fault does to nodes.
func (f *faultInjector) newActions(ctx context.Context, injected *workload.Fault, nodes []*localcluster.Node) (apply, undo func() error) {
	relay := f.cluster.relay
	heal := func() error { relay.Heal(nodes...); return nil }
	if injected.Kind == workload.FaultDelay {
		return func() error { relay.Delay(injected.GetDelay(), nodes...); return nil }, heal
	}
	if injected.Kind == workload.FaultPartition {
		return func() error { relay.Partition(nodes...); return nil }, heal
	}
	applyToNode, undoOnNode := f.newNodeActions(ctx, injected)
	return func() error { return applyToNodes(nodes, applyToNode) }, func() error { return applyToNodes(nodes, undoOnNode) }
}

// newNodeActions covers the faults that act on processes.
func (f *faultInjector) newNodeActions(ctx context.Context, injected *workload.Fault) (apply, undo nodeAction) {
	type node = localcluster.Node
	setSlowdown := func(factor float64) nodeAction {
		return func(n *node) error { return f.cluster.simulation.SetSlowdown(ctx, n, factor) }
	}
	if injected.Kind == workload.FaultThrottle {
		return newThrottleActions(ctx, injected.Factor)
	}
	actions := map[workload.FaultKind][2]nodeAction{
		workload.FaultKill:     {(*node).Kill, (*node).Start},
		workload.FaultWipe:     {fault.Wipe, (*node).Start},
		workload.FaultRollback: {fault.Rollback, (*node).Start},
		workload.FaultPause:    {(*node).Pause, (*node).Resume},
		workload.FaultSlow:     {setSlowdown(injected.Factor), setSlowdown(1)},
	}[injected.Kind]
	return actions[0], actions[1]
}

// newThrottleActions returns actions whose throttles also end with ctx.
func newThrottleActions(ctx context.Context, share float64) (apply, undo nodeAction) {
	ctx, cancel := context.WithCancel(ctx)
	var throttles errgroup.Group
	apply = func(node *localcluster.Node) error {
		throttles.Go(func() error { return fault.Throttle(ctx, node, workload.ThrottlePeriod, share) })
		return nil
	}
	return apply, func(*localcluster.Node) error {
		cancel()
		return throttles.Wait()
	}
}

// applyToNodes acts on all nodes at once, as a correlated failure does.
func applyToNodes(nodes []*localcluster.Node, action nodeAction) error {
	errs := make([]error, len(nodes))
	var actions sync.WaitGroup
	for index, node := range nodes {
		actions.Go(func() { errs[index] = action(node) })
	}
	actions.Wait()
	return errors.Join(errs...)
}

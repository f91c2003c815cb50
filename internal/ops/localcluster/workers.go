package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/pki"
)

// Stages provides the processes that run a cluster's stages.
type Stages interface {
	// DescribeServices returns the processes that all workers share. Start calls it once,
	// before it starts any process.
	DescribeServices(cluster *Cluster) ([]*Node, error)
	// CompleteWorker extends or replaces worker.Command, which is `vireo worker` without a
	// handler. It returns the processes that belong to that worker alone.
	CompleteWorker(cluster *Cluster, worker *Node, replica Replica) (handlers []*Node, err error)
}

// Replica identifies what one worker runs.
type Replica struct {
	Unit route.Unit
	// Index is that of the first slot, and is unique within the unit.
	Index   int
	Version string
}

func (cluster *Cluster) startWorkers(ctx context.Context) error {
	units, initialUnits := route.ListUnits(cluster.options.Chain), route.ListUnits(cluster.getInitialChain())
	for cell, pools := range cluster.options.Replicas {
		for pool, counts := range pools {
			for unit, count := range counts {
				if !slices.ContainsFunc(initialUnits, func(initial route.Unit) bool { return initial.Stage.Name == units[unit].Stage.Name }) {
					continue
				}
				for _, slotCount := range cluster.DivideSlots(unit, count) {
					if _, err := cluster.AddWorkerWithSlots(cell, pool, unit, slotCount, ""); err != nil || ctx.Err() != nil {
						return cmp.Or(err, ctx.Err())
					}
				}
			}
		}
	}
	return nil
}

// DivideSlots returns the slot counts of the workers that hold replicaCount replicas of a unit.
func (cluster *Cluster) DivideSlots(unit, replicaCount int) []int {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return replica.DivideSlots(replicaCount, cluster.options.SlotCounts[route.ListUnits(cluster.options.Chain)[unit].Stage.Name])
}

// AddWorker is AddWorkerWithSlots for one slot.
func (cluster *Cluster) AddWorker(cell, pool, unit int, version string) (*Node, error) {
	return cluster.AddWorkerWithSlots(cell, pool, unit, 1, version)
}

// AddWorkerWithSlots starts one more worker of the stage or group with index unit in
// route.ListUnits. It does not wait for the worker to join.
func (cluster *Cluster) AddWorkerWithSlots(cell, pool, unit, slotCount int, version string) (_ *Node, err error) {
	cluster.mutex.Lock()
	replica := Replica{Unit: route.ListUnits(cluster.options.Chain)[unit], Index: cluster.replicaCounts[unit], Version: version}
	cluster.replicaCounts[unit] += slotCount
	cluster.mutex.Unlock()

	stageName := replica.Unit.Stage.GetName()
	node := &Node{Name: fmt.Sprintf("worker-%s-%d", stageName, replica.Index+1), Role: RoleWorker, Cell: cell, Pool: pool, SlotCount: slotCount, Stage: stageName}
	node.Command = cluster.formatCommand(pki.RoleWorker, node.Name, "--cell", strconv.Itoa(cell), "--stage", stageName, "--pool", strconv.Itoa(pool))
	if slotCount > 1 {
		node.Command = append(node.Command, "--slots", strconv.Itoa(slotCount))
	}
	if version != "" {
		node.Command = append(node.Command, "--version", version)
	}
	if node.handlers, err = cluster.options.Stages.CompleteWorker(cluster, node, replica); err != nil {
		return nil, err
	}
	for _, handler := range node.handlers {
		if err := cluster.addNode(handler); err != nil {
			return nil, err
		}
	}
	return node, cluster.addNode(node)
}

package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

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
	// Index is unique within the unit.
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
				for range count {
					if _, err := cluster.AddWorker(cell, pool, unit, ""); err != nil || ctx.Err() != nil {
						return cmp.Or(err, ctx.Err())
					}
				}
			}
		}
	}
	return nil
}

// AddWorker starts one more replica of the stage or group with index unit in
// route.ListUnits. It does not wait for the worker to join.
func (cluster *Cluster) AddWorker(cell, pool, unit int, version string) (_ *Node, err error) {
	cluster.mutex.Lock()
	replica := Replica{Unit: route.ListUnits(cluster.options.Chain)[unit], Index: cluster.replicaCounts[unit], Version: version}
	cluster.replicaCounts[unit]++
	cluster.mutex.Unlock()

	stageName := replica.Unit.Stage.GetName()
	node := &Node{Name: fmt.Sprintf("worker-%s-%d", stageName, replica.Index+1), Role: RoleWorker, Cell: cell, Pool: pool, Stage: stageName}
	node.Command = cluster.formatCommand(pki.RoleWorker, node.Name, "--cell", strconv.Itoa(cell), "--stage", stageName, "--pool", strconv.Itoa(pool))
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

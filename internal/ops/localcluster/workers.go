package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/pki"
)

// Stages provides the processes that run a cluster's stages.
type Stages interface {
	// DescribeServices returns the processes that all workers share. Start calls it once,
	// before it starts any process.
	DescribeServices(cluster *Cluster) ([]*Node, error)
	// CompleteWorker extends or replaces worker.Command, which is `vireo worker` without
	// members or handlers. It returns the processes that belong to that worker alone.
	CompleteWorker(cluster *Cluster, worker *Node, replica Replica) (handlers []*Node, err error)
}

// Worker describes one worker process.
type Worker struct {
	Cell, Pool, SlotCount int
	// Stage is the stage that the worker hosts. With Members it hosts those, and Stage only names it.
	Stage   string
	Members []string
}

// ListStages returns the stages that the worker hosts.
func (w Worker) ListStages() []string {
	if len(w.Members) > 0 {
		return w.Members
	}
	return []string{w.Stage}
}

// Replica identifies the first slot of a worker.
type Replica struct {
	// Index is unique among the workers with the same Stage.
	Index   int
	Version string
}

func (cluster *Cluster) startWorkers(ctx context.Context) error {
	for _, worker := range cluster.options.Workers {
		isHosted := func(stage *pb.Stage) bool { return slices.Contains(worker.ListStages(), stage.Name) }
		if !slices.ContainsFunc(cluster.getInitialChain().Stages, isHosted) {
			continue
		}
		if _, err := cluster.StartWorker(worker, ""); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	return nil
}

// AddWorker is StartWorker for one slot that hosts the stage with that index in Options.Chain.
func (cluster *Cluster) AddWorker(cell, pool, stage int, version string) (*Node, error) {
	return cluster.StartWorker(Worker{Cell: cell, Pool: pool, SlotCount: 1, Stage: cluster.options.Chain.Stages[stage].Name}, version)
}

// StartWorker starts one more worker. It does not wait for the worker to join.
func (cluster *Cluster) StartWorker(worker Worker, version string) (_ *Node, err error) {
	cluster.mutex.Lock()
	replica := Replica{Index: cluster.replicaCounts[worker.Stage], Version: version}
	cluster.replicaCounts[worker.Stage] += worker.SlotCount
	cluster.mutex.Unlock()

	node := &Node{
		Name: fmt.Sprintf("worker-%s-%d", worker.Stage, replica.Index+1), Role: RoleWorker,
		Cell: worker.Cell, Pool: worker.Pool, SlotCount: worker.SlotCount, Stage: worker.Stage, Members: worker.Members,
	}
	node.Command = cluster.formatCommand(pki.RoleWorker, node.Name, "--cell", strconv.Itoa(node.Cell), "--stage", node.Stage, "--pool", strconv.Itoa(node.Pool))
	if node.SlotCount > 1 {
		node.Command = append(node.Command, "--slots", strconv.Itoa(node.SlotCount))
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

// DescribeWorker returns what starts another worker like node.
func (node *Node) DescribeWorker() Worker {
	return Worker{Cell: node.Cell, Pool: node.Pool, SlotCount: node.SlotCount, Stage: node.Stage, Members: node.Members}
}

// listStages returns the stages that a worker hosts or a handler serves, and otherwise nil.
func (node *Node) listStages() []string {
	if node.Stage == "" {
		return nil
	}
	return node.DescribeWorker().ListStages()
}

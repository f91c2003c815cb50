// Package testbed runs the simulated stages of a workload in a local cluster.
package testbed

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"strconv"
	"sync"
	"time"

	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/protocol/secret"
)

// The files that a Simulation adds to a cluster's data directory.
const (
	workloadFileName   = "workload.json"
	indexTokenFileName = "index.token"
	recordFileName     = "index.records"
)

// Simulation implements localcluster.Stages for one running cluster at a time. Its methods
// are safe for concurrent use.
type Simulation struct {
	// Index and RecordFile belong to the index service, and are set once the cluster has started.
	Index      simstage.Endpoint
	RecordFile string

	workloadJSON []byte
	work         string

	mutex      sync.Mutex
	conditions simstage.Conditions
}

// NewOptions returns the options that run fleet on the stages of w, and their Stages. work is
// "sleep" or "burn"; "" selects "sleep".
func NewOptions(w *workload.Workload, policy string, fleet workload.Fleet, layout workload.Layout, work string) (localcluster.Options, *Simulation, error) {
	// Every worker parses the file when it starts, and needs no arrival rates.
	withoutSeries := w.Clone()
	for index := range withoutSeries.Streams {
		withoutSeries.Streams[index].RateSeries = nil
	}
	content, err := json.Marshal(withoutSeries)
	simulation := &Simulation{workloadJSON: content, work: cmp.Or(work, "sleep")}
	options := localcluster.Options{Chain: w.Chain(policy), CellCount: len(fleet), Stages: simulation}
	for _, placement := range fleet.ListPlacements(layout) {
		options.Workers = append(options.Workers, DescribeWorker(w, placement))
	}
	return options, simulation, err
}

// DescribeWorker returns the worker that placement stands for.
func DescribeWorker(w *workload.Workload, placement workload.Placement) localcluster.Worker {
	worker := localcluster.Worker{Cell: placement.Cell, Pool: placement.Pool, SlotCount: placement.SlotCount, Stage: w.Stages[placement.Stage].Name}
	for stage := range placement.Group.All() {
		worker.Members = append(worker.Members, w.Stages[stage].Name)
	}
	return worker
}

// DescribeServices writes the workers' files, and returns the index service.
func (s *Simulation) DescribeServices(cluster *localcluster.Cluster) (_ []*localcluster.Node, err error) {
	s.Index.Token, s.RecordFile = secret.Generate(), cluster.GetPath(recordFileName)
	tokenPath := cluster.GetPath(indexTokenFileName)
	if err := errors.Join(os.WriteFile(cluster.GetPath(workloadFileName), s.workloadJSON, 0o600), s.Index.Token.Save(tokenPath)); err != nil {
		return nil, err
	}
	const name = "index-service"
	s.Index.Address, err = cluster.ReserveStableAddress(name)
	command := []string{cluster.GetBinary(), name, "--listen", s.Index.Address, "--token-file", tokenPath, "--record-file", s.RecordFile}
	return []*localcluster.Node{{Name: name, Role: localcluster.RoleService, Address: s.Index.Address, Command: command}}, err
}

// CompleteWorker selects the simulated stage.
func (s *Simulation) CompleteWorker(cluster *localcluster.Cluster, worker *localcluster.Node, replica localcluster.Replica) ([]*localcluster.Node, error) {
	worker.Command = append(worker.Command, "--workload", cluster.GetPath(workloadFileName), "--work", s.work, "--replica", strconv.Itoa(replica.Index),
		"--index-address", s.Index.Address, "--index-token-file", cluster.GetPath(indexTokenFileName))
	for _, member := range worker.Members {
		worker.Command = append(worker.Command, "--member", member)
	}
	// The worker chooses its own value; this keeps the runtime of each of a
	// thousand processes from first starting threads for every core.
	worker.Environment = []string{"GOMAXPROCS=1"}
	return nil, nil
}

// SetSlowdown multiplies a worker's batch time. Factor 1 undoes it.
func (s *Simulation) SetSlowdown(ctx context.Context, worker *localcluster.Node, factor float64) error {
	return s.updateConditions(ctx, func(conditions *simstage.Conditions) {
		if conditions.Slowdowns == nil {
			conditions.Slowdowns = make(map[string]float64)
		}
		conditions.Slowdowns[worker.Name] = factor
	})
}

// SetMeasurementStart tells the workers when the warm-up ends, from which they time the
// workload's cost events.
func (s *Simulation) SetMeasurementStart(ctx context.Context, start time.Time) error {
	return s.updateConditions(ctx, func(conditions *simstage.Conditions) { conditions.MeasurementStart = start })
}

func (s *Simulation) updateConditions(ctx context.Context, update func(*simstage.Conditions)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.conditions)
	return simstage.SetConditions(ctx, s.Index, s.conditions)
}

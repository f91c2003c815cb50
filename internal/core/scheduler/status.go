package scheduler

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// Load is the state of the queues, for admission.
type Load struct {
	Stages []StageLoad
}

// StageLoad is the state of one stage.
type StageLoad struct {
	// Workers counts the workers that accept batches.
	Workers int
	// Utilization is the recent share of time that the workers ran batches. It
	// is near 1 at moderate load too, because batches shrink to use idle workers.
	Utilization float64
	Queued      int
	// QueuedWork is the predicted item cost of the queued requests, without setup.
	QueuedWork time.Duration
	// LateWork is the part of QueuedWork that is past its stage budget.
	LateWork time.Duration
	// ShedWork is the part of LateWork that the policy runs only after requests that can be on time.
	ShedWork time.Duration
	// Requests counts the requests that have been queued since NewPlanner, and
	// PlannedBatches the batches that their stage budgets call for.
	Requests, PlannedBatches float64
	// SurgeProtection, in [0, 1], is how far the policy keeps batches small despite
	// a backlog, so that a surge does not make tight requests late.
	SurgeProtection float64
}

// Load returns the state of every stage, for all cells together, as of its last Summary.
func (p *Planner) Load(time.Duration) Load {
	load := Load{Stages: make([]StageLoad, len(p.stages))}
	for index, stage := range p.stages {
		load.Stages[index] = StageLoad{
			Workers: stage.workerCount, Utilization: stage.measured.Utilization,
			Queued: int(stage.queue.Count), QueuedWork: stage.queue.Work, LateWork: stage.queue.LateWork, ShedWork: stage.queue.ShedWork,
			Requests: float64(stage.totals.Requests), PlannedBatches: stage.totals.PlannedBatches, SurgeProtection: p.limit.strength,
		}
	}
	return load
}

// Stats returns the counters of every stage, for all cells together. They never decrease.
func (p *Planner) Stats() []*pb.StageStatus {
	statuses := make([]*pb.StageStatus, len(p.stages))
	for index, stage := range p.stages {
		totals := &stage.totals
		statuses[index] = &pb.StageStatus{
			Name: p.chain.GetStages()[index].GetName(), Workers: stage.queue.Workers, Queued: stage.queue.Count, Running: stage.queue.Running,
			Batches: totals.Batches, Items: totals.Items, BusyUs: totals.BusyTime.Microseconds(),
			PredictionErrorCounts: slices.Clone(totals.PredictionErrors[:]),
			QueueUs:               totals.QueueTime.Microseconds(), RunUs: totals.RunTime.Microseconds(),
			BudgetUs: totals.BudgetTime.Microseconds(), DesiredReplicas: uint32(p.replicas.EstimateReplicas(index)),
		}
	}
	return statuses
}

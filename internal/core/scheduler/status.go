package scheduler

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// Load is the state of the queues, for admission.
type Load struct {
	Stages []StageLoad
	// FixedTime is the shortest time along the route of the tightest stream, without item costs, or 0 if it is unknown.
	FixedTime time.Duration
}

// StageLoad is the state of one stage.
type StageLoad struct {
	// Workers counts the workers that accept batches. A straggler counts by its speed.
	Workers float64
	// Slots is Workers with every slot that other stages share counted in full.
	Slots int
	// Busy describes those slots that run batches of this stage.
	Busy BusyWorkers
	// Utilization is the recent share of time that the workers ran batches. It
	// is near 1 at moderate load too, because batches shrink to use idle workers.
	Utilization float64
	// PlatformLoad is the argument of Stage.SetPlatformLoad.
	PlatformLoad float64
	Queued       int
	// Running counts the requests in batches that workers hold.
	Running int
	// Isolated counts the queued requests that wait for a retry in a small batch, which shares little of its setup.
	Isolated int
	// QueuedWork is the predicted item cost of the queued requests, without setup.
	QueuedWork time.Duration
	// Classes divides Queued and QueuedWork by deadline and tier.
	Classes []ClassLoad
	// BatchOverhead is the worker time that a batch costs beyond its predicted run time.
	BatchOverhead time.Duration
	// LateWork is the part of QueuedWork that is past its stage budget, and ShedWork the part of that which lets all other work go first.
	LateWork, ShedWork time.Duration
	// Requests counts the requests that have been queued since NewPlanner, and InputBytes sums their Request.Bytes.
	Requests, InputBytes uint64
	// CompletedItems counts the items of the batches that have returned a result.
	CompletedItems uint64
	// ExtraWork is the predicted time of their padding and of their retries in isolated batches. It may wrap around.
	ExtraWork time.Duration
	// ItemWork is the predicted item cost of Requests. It may wrap around.
	ItemWork time.Duration
	// BlockedStreams have documents that hang or crash workers, and a backlog on the workers that they
	// may use. The other fields leave out their queued requests, which delay no other stream.
	BlockedStreams []int
}

// Load returns the state of every stage, for all cells together, as of its last Summary.
func (p *Planner) Load(time.Duration) Load {
	load := Load{Stages: make([]StageLoad, len(p.stages)), FixedTime: p.entry.budget.FixedTime}
	for index, stage := range p.stages {
		load.Stages[index] = StageLoad{
			Workers: stage.capacity, Slots: stage.workerCount, Busy: stage.queue.Busy, Utilization: stage.measured.Utilization, PlatformLoad: stage.measured.PlatformLoad,
			Queued: int(stage.queue.Count), Isolated: int(stage.queue.Isolated), QueuedWork: stage.queue.Work, LateWork: stage.queue.LateWork,
			Running: int(stage.queue.Running), Classes: stage.classes, ShedWork: stage.queue.ShedWork,
			BatchOverhead: estimateBatchOverhead(stage.measured.MedianLatency, stage.measured.MeanOverrun),
			Requests:      stage.totals.Requests, InputBytes: stage.totals.InputBytes, CompletedItems: stage.totals.Items, ExtraWork: stage.totals.ExtraWork,
			ItemWork: stage.totals.ItemWork, BlockedStreams: stage.queue.listBlockedStreams(),
		}
	}
	return load
}

// Stats returns the counters of every stage, for all cells together. They start at
// its first Summary and never decrease.
func (p *Planner) Stats() []*pb.StageStatus {
	statuses := make([]*pb.StageStatus, len(p.stages))
	for index, stage := range p.stages {
		totals := &stage.totals
		statuses[index] = &pb.StageStatus{
			Name: p.chain.GetStages()[index].GetName(), Workers: stage.queue.Workers, Queued: stage.queue.Count + stage.queue.BackgroundCount, Running: stage.queue.Running,
			WorkerShare: stage.capacity, Batches: totals.Batches, Items: totals.Items, BusyUs: totals.BusyTime.Microseconds(),
			PredictionErrorCounts: slices.Clone(totals.PredictionErrors[:]),
			QueueUs:               totals.QueueTime.Microseconds(), RunUs: totals.RunTime.Microseconds(),
			BudgetUs: totals.BudgetTime.Microseconds(), DesiredReplicas: uint32(p.replicas.EstimateReplicas(index)),
		}
	}
	return statuses
}

// HasRequests reports whether any stage had a request at its last Summary.
func (p *Planner) HasRequests() bool {
	return slices.ContainsFunc(p.stages, func(stage *plannedStage) bool {
		return stage.queue.Count+stage.queue.BackgroundCount+stage.queue.Running > 0
	})
}

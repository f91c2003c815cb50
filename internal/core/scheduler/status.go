package scheduler

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
)

const (
	// predictionErrorBuckets are 1% wide; the last has no upper limit.
	predictionErrorBuckets = 101
	// utilizationInterval is the shortest time over which utilization is measured.
	utilizationInterval = 200 * time.Millisecond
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
	// Requests counts the requests that have been queued since New, and
	// PlannedBatches the batches that their stage budgets call for.
	Requests, PlannedBatches float64
	// SurgeProtection, in [0, 1], is how far the policy keeps batches small despite
	// a backlog, so that a surge does not make tight requests late.
	SurgeProtection float64
}

type stageCounters struct {
	batches, items           uint64
	busy, queue, run, budget time.Duration
	predictionErrors         [predictionErrorBuckets]uint64

	// utilization covers the interval that ended at sampledAt, when busy was sampledBusy.
	utilization            float64
	sampledAt, sampledBusy time.Duration
}

func (c *stageCounters) recordBatch(batch *Batch, runTime time.Duration) {
	c.batches++
	c.items += uint64(len(batch.Items))
	c.busy += runTime
	c.run += runTime * time.Duration(len(batch.Items))
	for i := range batch.Items {
		c.queue += batch.Items[i].QueueTime
		c.budget += batch.Items[i].Budget
	}
	percent := 100 * float64((runTime - batch.Predicted).Abs()) / float64(batch.Predicted)
	c.predictionErrors[int(min(percent, predictionErrorBuckets-1))]++
}

func (c *stageCounters) sampleUtilization(now time.Duration, workerCount int) float64 {
	if elapsed := now - c.sampledAt; elapsed >= utilizationInterval {
		c.utilization = min(float64(c.busy-c.sampledBusy)/float64(elapsed)/float64(max(workerCount, 1)), 1)
		c.sampledAt, c.sampledBusy = now, c.busy
	}
	return c.utilization
}

// Load returns the state of every stage.
func (s *Scheduler) Load(now time.Duration) Load {
	load := Load{Stages: make([]StageLoad, len(s.stages))}
	var surgeProtection float64
	if policy, hasPrices := s.policy.(*deadlinePolicy); hasPrices {
		surgeProtection = policy.load.limit.strength
	}
	for index, stage := range s.stages {
		workerCount := stage.usableWorkers
		load.Stages[index] = StageLoad{
			Workers: workerCount, Utilization: stage.counters.sampleUtilization(now, workerCount),
			Queued: stage.queuedCount, QueuedWork: stage.queuedWork, LateWork: stage.sumLateWork(now), ShedWork: stage.sumShedWork(),
			Requests: stage.demand.requestCount, PlannedBatches: stage.demand.plannedBatches, SurgeProtection: surgeProtection,
		}
	}
	return load
}

// Stats returns the counters of every stage since New.
func (s *Scheduler) Stats() []*pb.StageStatus {
	statuses := make([]*pb.StageStatus, len(s.stages))
	for index, stage := range s.stages {
		counters := &stage.counters
		statuses[index] = &pb.StageStatus{
			Name: stage.name, Workers: uint32(stage.usableWorkers),
			Queued: uint32(stage.queuedCount), Running: uint32(stage.runningCount),
			Batches: counters.batches, Items: counters.items, BusyUs: counters.busy.Microseconds(),
			PredictionErrorCounts: slices.Clone(counters.predictionErrors[:]),
			QueueUs:               counters.queue.Microseconds(), RunUs: counters.run.Microseconds(),
			BudgetUs: counters.budget.Microseconds(), DesiredReplicas: uint32(stage.demand.estimateReplicas()),
		}
	}
	return statuses
}

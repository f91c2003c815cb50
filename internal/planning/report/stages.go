package report

import (
	"cmp"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/histogram"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/planning/workload"
)

// maxBatchSamples bounds the batches kept per stage for plotting.
const maxBatchSamples = 256

// statusSamples is what remains of the samples of the stages' status.
type statusSamples struct {
	latest [][]*pb.StageStatus
	// queues is indexed by timeline step and stage; nil marks a step without a sample.
	queues [][]queueSample
}

type queueSample struct {
	length     int
	waitMicros int64
}

type stageTotals struct {
	batchCount, itemCount              uint64
	busyMicros, queueMicros, runMicros int64
	errorPercents, batchSizes          histogram.Counts

	trueCost       workload.BatchCost
	trueBatchCount int
	// samples holds every (1<<sampleShift)th batch, so that it spans the whole run.
	samples     []BatchSample
	sampleShift int
}

// RecordStatus takes a sample of the stages, which the caller must not
// modify afterwards. Call it about once per TimelineStep, warm-up included.
// Counters that restart under a new leader are handled.
// partitions has the stages of each, or nil for one that has not answered.
func (c *Collector) RecordStatus(at time.Duration, partitions ...[]*pb.StageStatus) {
	samples, queuedCounts := &c.samples, make([]int, len(c.stages))
	samples.latest = append(samples.latest, make([][]*pb.StageStatus, max(len(partitions)-len(samples.latest), 0))...)
	for partition, stages := range partitions {
		if len(stages) != len(c.stages) {
			continue
		}
		previous := samples.latest[partition]
		samples.latest[partition] = stages
		if previous == nil {
			previous = stages
		}
		if !c.IsMeasured(at) {
			continue
		}
		step := (at - c.warmup) / TimelineStep
		if samples.queues[step] == nil {
			samples.queues[step] = make([]queueSample, len(stages))
		}
		for i, status := range stages {
			queue, earlierMicros := &samples.queues[step][i], c.stages[i].queueMicros
			c.stages[i].addProgress(previous[i], status)
			queuedCounts[i] += int(status.GetQueued())
			queue.length, queue.waitMicros = queuedCounts[i], queue.waitMicros+c.stages[i].queueMicros-earlierMicros
		}
	}
}

// RecordBatchSize counts requestCount requests that ran at a stage in a batch of batchSize.
func (c *Collector) RecordBatchSize(at time.Duration, stage, batchSize, requestCount int) {
	if c.IsMeasured(at) {
		c.stages[stage].batchSizes.Add(batchSize, int64(requestCount))
	}
}

// RecordTrueCost accounts for a simulated batch that started at the given instant.
func (c *Collector) RecordTrueCost(at time.Duration, stage int, predicted time.Duration, cost workload.BatchCost) {
	if !c.IsMeasured(at) {
		return
	}
	totals := &c.stages[stage]
	totals.addTrueCost(cost)
	if totals.trueBatchCount%(1<<totals.sampleShift) == 0 {
		totals.samples = append(totals.samples, BatchSample{float64(predicted.Microseconds()) / 1000, float64(cost.Total().Microseconds()) / 1000})
	}
	totals.trueBatchCount++
	if len(totals.samples) >= maxBatchSamples {
		for i := range maxBatchSamples / 2 {
			totals.samples[i] = totals.samples[2*i]
		}
		totals.samples = totals.samples[:maxBatchSamples/2]
		totals.sampleShift++
	}
}

// listReplicaShares returns the replicas of each stage. Those that were last reported stand in for a nil fleet.
func (c *Collector) listReplicaShares(fleet workload.Fleet) []float64 {
	shares, reportedGroup := make([]float64, len(c.stages)), route.Set(0)
	for stage, count := range fleet.CountPerStage() {
		shares[stage] = float64(count)
	}
	if fleet == nil {
		for _, stages := range c.samples.latest {
			for stage, status := range stages {
				share := cmp.Or(status.GetWorkerShare(), float64(status.GetWorkers()))
				shares[stage] += share
				if share != float64(status.GetWorkers()) {
					reportedGroup |= 1 << stage
				}
			}
		}
	}
	for _, group := range append(c.layout.ListSharedSets(len(shares)), reportedGroup) {
		c.divideByWork(shares, group)
	}
	return shares
}

func (s *stageTotals) addProgress(previous, current *pb.StageStatus) {
	if current.GetBatches() < previous.GetBatches() || current.GetItems() < previous.GetItems() || current.GetBusyUs() < previous.GetBusyUs() {
		previous = nil
	}
	s.batchCount += current.GetBatches() - previous.GetBatches()
	s.itemCount += current.GetItems() - previous.GetItems()
	s.busyMicros += current.GetBusyUs() - previous.GetBusyUs()
	s.queueMicros += current.GetQueueUs() - previous.GetQueueUs()
	s.runMicros += current.GetRunUs() - previous.GetRunUs()
	for percent, count := range current.GetPredictionErrorCounts() {
		s.errorPercents.Add(percent, int64(count))
	}
	for percent, count := range previous.GetPredictionErrorCounts() {
		s.errorPercents.Add(percent, -int64(count))
	}
}

func (s *stageTotals) addTrueCost(cost workload.BatchCost) {
	s.trueCost.Items += cost.Items
	s.trueCost.Setup += cost.Setup
	s.trueCost.Padding += cost.Padding
	s.trueCost.Stall += cost.Stall
}

func (s *stageTotals) summarize(name string, replicas float64, duration time.Duration) Stage {
	stage := Stage{
		Name:        name,
		Utilization: computeMean(float64(s.busyMicros), replicas*float64(duration.Microseconds())),
		MeanBatch:   computeMean(float64(s.itemCount), float64(s.batchCount)),
		MeanQueueMs: computeMean(float64(s.queueMicros)/1000, float64(s.itemCount)),
		MeanRunMs:   computeMean(float64(s.runMicros)/1000, float64(s.itemCount)),
		PredictionError: PredictionError{
			P50:              float64(s.errorPercents.FindQuantile(0.5)+1) / 100,
			P99:              float64(s.errorPercents.FindQuantile(0.99)+1) / 100,
			BatchesByPercent: s.errorPercents,
		},
		RequestsByBatchSize: s.batchSizes,
		BatchSamples:        s.samples,
	}
	if s.trueBatchCount > 0 {
		toReplicas := func(spent time.Duration) float64 { return spent.Seconds() / duration.Seconds() }
		stage.ReplicaTime = &ReplicaTime{
			Items:   toReplicas(s.trueCost.Items),
			Setup:   toReplicas(s.trueCost.Setup),
			Padding: toReplicas(s.trueCost.Padding),
			Stall:   toReplicas(s.trueCost.Stall),
			Idle:    max(0, replicas-toReplicas(s.trueCost.Total())),
		}
	}
	return stage
}

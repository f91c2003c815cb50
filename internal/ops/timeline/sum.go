package timeline

import (
	"slices"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

// total is the sum of some seconds, with an entry for every stream of a chain, and for
// every stage.
type total struct {
	secondCount int
	// sampleCount counts the seconds that have stage records.
	sampleCount int
	streams     []*pb.StreamInterval
	stages      []*pb.StageInterval
	// hadNoWorker is true for the stages that had no worker in some second.
	hadNoWorker []bool
	// heldSeconds is by stage.
	heldSeconds []int
}

// sumIntervals adds intervals, which are in order of time.
func sumIntervals(chain *pb.Chain, intervals []*pb.Interval) total {
	sum := total{stages: newStageSums(len(chain.Stages)), hadNoWorker: make([]bool, len(chain.Stages)), heldSeconds: make([]int, len(chain.Stages))}
	for range chain.Streams {
		sum.streams = append(sum.streams, &pb.StreamInterval{})
	}
	for _, second := range groupBySecond(intervals) {
		sum.secondCount++
		for _, interval := range second {
			for _, stream := range interval.Streams {
				if int(stream.Stream) < len(sum.streams) { // a stream may be newer than chain
					addStream(sum.streams[stream.Stream], stream)
				}
			}
		}
		stages := readStages(second, len(chain.Stages))
		for index, stage := range stages {
			addStage(sum.stages[index], stage)
			sum.hadNoWorker[index] = sum.hadNoWorker[index] || stage.Workers == 0
			if stage.Held {
				sum.heldSeconds[index]++
			}
		}
		if stages != nil {
			sum.sampleCount++
		}
	}
	for _, stream := range sum.streams {
		for _, requests := range []*pb.RequestSums{stream.OnTime, stream.Late} {
			if requests != nil {
				requests.QueueUs, requests.RunUs = grow(requests.QueueUs, len(chain.Stages))[:len(chain.Stages)], grow(requests.RunUs, len(chain.Stages))[:len(chain.Stages)]
			}
		}
	}
	return sum
}

func newStageSums(stageCount int) []*pb.StageInterval {
	sums := make([]*pb.StageInterval, stageCount)
	for index := range sums {
		sums[index] = &pb.StageInterval{}
	}
	return sums
}

// readStages returns the stages in the intervals of one second, summed over the partitions, or nil if none has them.
func readStages(second []*pb.Interval, stageCount int) (sums []*pb.StageInterval) {
	for _, stages := range readPartitionStages(second, stageCount) {
		sums = addStages(sums, stages)
	}
	return sums
}

// readPartitionStages returns the stages in the intervals of one second, by partition. While a coordinator
// changes, two cells can describe the same pool. A record lacks the stages that were added later.
func readPartitionStages(second []*pb.Interval, stageCount int) map[uint32][]*pb.StageInterval {
	partitions, isClosed := map[uint32][]*pb.StageInterval{}, map[uint32]bool{}
	for _, interval := range second {
		stages := interval.Stages[:min(len(interval.Stages), stageCount)]
		switch {
		case len(stages) == 0 || isClosed[interval.Partition]:
		case interval.Closed:
			partitions[interval.Partition], isClosed[interval.Partition] = stages, true
		default:
			partitions[interval.Partition] = addStages(partitions[interval.Partition], stages)
		}
	}
	return partitions
}

func addStages(sums, stages []*pb.StageInterval) []*pb.StageInterval {
	sums = append(sums, newStageSums(max(len(stages)-len(sums), 0))...)
	for index, stage := range stages {
		addStage(sums[index], stage)
	}
	return sums
}

// isLeaderRecord is false for an interval that only reports the refusals of an outage.
func isLeaderRecord(interval *pb.Interval) bool { return interval.Closed || len(interval.Stages) > 0 }

// isComplete reports whether the intervals of one second hold a record of every cell's leader.
func isComplete(second []*pb.Interval, cellCount int) bool {
	for _, interval := range second {
		if interval.CellCount > 0 { // a cell may have been added since
			cellCount = min(cellCount, int(interval.CellCount))
		}
	}
	cells := map[uint32]bool{}
	for _, interval := range second {
		if isLeaderRecord(interval) && int(interval.Cell) < cellCount {
			cells[interval.Cell] = true
		}
	}
	return len(cells) == cellCount
}

// listShownStages returns the stages of chain that are active or still in use, in chain order.
func listShownStages(chain *pb.Chain, isInUse func(id int) bool) []int {
	return slices.DeleteFunc(route.NewOrder(chain).ListAll(), func(id int) bool { return chain.Stages[id].Inactive && !isInUse(id) })
}

// selectStages returns the element of each of stages, with zeros for those that are newer than values, or nil if values is empty.
func selectStages[T any](values []T, ids []int) (selected []T) {
	if len(values) == 0 {
		return nil
	}
	for _, id := range ids {
		selected = append(selected, grow(values, id+1)[id])
	}
	return selected
}

// groupBySecond splits intervals, which are in order of time.
func groupBySecond(intervals []*pb.Interval) (seconds [][]*pb.Interval) {
	start := 0
	for index, interval := range intervals {
		if index+1 == len(intervals) || intervals[index+1].UnixS != interval.UnixS {
			seconds, start = append(seconds, intervals[start:index+1]), index+1
		}
	}
	return seconds
}

func addStream(sum, stream *pb.StreamInterval) {
	sum.Accepted += stream.Accepted
	sum.Failed += stream.Failed
	sum.WorkUs += stream.WorkUs
	sum.OnTime, sum.Late = addRequests(sum.OnTime, stream.OnTime), addRequests(sum.Late, stream.Late)
	sum.DeadlineUseCounts = addElements(sum.DeadlineUseCounts, stream.DeadlineUseCounts)
	for reason, count := range stream.Refused {
		if sum.Refused == nil {
			sum.Refused = map[string]uint64{}
		}
		sum.Refused[reason] += count
	}
	for _, failures := range stream.Failures {
		addFailures(sum, failures.Stage, failures.Code, failures.Count)
	}
}

// addFailures copies code, which may alias a whole message.
func addFailures(sum *pb.StreamInterval, stage uint32, code string, count uint64) {
	index := slices.IndexFunc(sum.Failures, func(other *pb.FailureCount) bool { return other.Stage == stage && other.Code == code })
	if index >= 0 {
		sum.Failures[index].Count += count
		return
	}
	sum.Failures = append(sum.Failures, &pb.FailureCount{Stage: stage, Code: strings.Clone(strings.ToValidUTF8(code, "")), Count: count})
}

func addRequests(sum, requests *pb.RequestSums) *pb.RequestSums {
	if sum == nil {
		sum = &pb.RequestSums{}
	}
	sum.Count += requests.GetCount()
	sum.SizeBytes += requests.GetSizeBytes()
	sum.LatencyUs += requests.GetLatencyUs()
	sum.Retries += requests.GetRetries()
	sum.BacklogUs += requests.GetBacklogUs()
	sum.EnteredCounts = addElements(sum.EnteredCounts, requests.GetEnteredCounts())
	sum.QueueUs, sum.RunUs = addElements(sum.QueueUs, requests.GetQueueUs()), addElements(sum.RunUs, requests.GetRunUs())
	return sum
}

func addElements(sums, values []uint64) []uint64 {
	sums = grow(sums, len(values))
	for index, value := range values {
		sums[index] += value
	}
	return sums
}

func addStage(sum, stage *pb.StageInterval) {
	sum.Workers += stage.Workers - min(stage.GuestWorkers, stage.Workers)
	sum.WorkerShare += computeHomeShare(stage.WorkerShare, stage.Workers, stage.GuestWorkers)
	sum.DesiredReplicas += stage.DesiredReplicas
	sum.Queued += stage.Queued
	sum.Running += stage.Running
	sum.Batches += stage.Batches
	sum.BusyUs += stage.BusyUs
	sum.PredictionErrorPercent += stage.PredictionErrorPercent
	sum.Items += stage.Items
	sum.QueueUs += stage.QueueUs
	sum.RunUs += stage.RunUs
	sum.BudgetUs += stage.BudgetUs
	sum.Held = sum.Held || stage.Held
}

// Counts holds the numbers of requests by their answer.
type Counts struct {
	OnTime  uint64 `json:"on_time"`
	Late    uint64 `json:"late"`
	Failed  uint64 `json:"failed"`
	Refused uint64 `json:"refused"`
}

func (c *Counts) add(stream *pb.StreamInterval) {
	c.OnTime += stream.OnTime.GetCount()
	c.Late += stream.Late.GetCount()
	c.Failed += stream.Failed
	for _, count := range stream.Refused {
		c.Refused += count
	}
}

func (c Counts) countMisses() uint64 { return c.Late + c.Failed + c.Refused }

func (c Counts) getMissShare() float64 { return divide(c.countMisses(), c.countMisses()+c.OnTime) }

// countAnswers adds up the streams for which isIncluded is true.
func countAnswers(intervals []*pb.Interval, isIncluded func(stream int) bool) (counts Counts) {
	for _, interval := range intervals {
		for _, stream := range interval.Streams {
			if isIncluded(int(stream.Stream)) {
				counts.add(stream)
			}
		}
	}
	return counts
}

// getOfferedRate returns the stream's submissions per second.
func (t total) getOfferedRate(stream int) float64 {
	var counts Counts
	counts.add(t.streams[stream])
	return divide(t.streams[stream].Accepted+counts.Refused, uint64(t.secondCount))
}

// StageSummary describes a stage over some seconds. Its values are means.
type StageSummary struct {
	Name    string  `json:"name"`
	Workers float64 `json:"workers"`
	// WorkerShare divides each of Workers among the stages that it hosts.
	WorkerShare     float64 `json:"worker_share"`
	DesiredReplicas float64 `json:"desired_replicas"`
	Queued          float64 `json:"queued"`
	Utilization     float64 `json:"utilization"`
	BatchSize       float64 `json:"batch_size"`
	QueueMs         float64 `json:"queue_ms"`
	RunMs           float64 `json:"run_ms"`
	BudgetMs        float64 `json:"budget_ms"`
	// WorkMs is the workers' busy time per request.
	WorkMs float64 `json:"work_ms"`
	// PredictionError is the mean relative error of a batch's predicted time.
	PredictionError float64 `json:"prediction_error"`
}

func (t total) summarizeStages(chain *pb.Chain) []StageSummary {
	summaries := make([]StageSummary, len(t.stages))
	sampleCount := uint64(t.sampleCount)
	for index, stage := range t.stages {
		summaries[index] = StageSummary{
			Name:        chain.Stages[index].Name,
			WorkerShare: stage.WorkerShare / float64(max(sampleCount, 1)),
			Workers:     divide(stage.Workers, sampleCount), DesiredReplicas: divide(stage.DesiredReplicas, sampleCount),
			Queued: divide(stage.Queued, sampleCount), Utilization: computeUtilization(stage),
			BatchSize: divide(stage.Items, stage.Batches), QueueMs: divide(stage.QueueUs, stage.Items) / 1000,
			RunMs: divide(stage.RunUs, stage.Items) / 1000, BudgetMs: divide(stage.BudgetUs, stage.Items) / 1000,
			WorkMs: divide(stage.BusyUs, stage.Items) / 1000, PredictionError: divide(stage.PredictionErrorPercent, stage.Batches) / 100,
		}
	}
	return summaries
}

// estimateDeadlineUse returns a quantile of latency over deadline, interpolated
// inside its bucket.
func estimateDeadlineUse(stream *pb.StreamInterval, quantile float64) float64 {
	rank := quantile * float64(stream.OnTime.GetCount()+stream.Late.GetCount())
	for bucket, count := range stream.DeadlineUseCounts {
		if count > 0 && rank <= float64(count) {
			return (float64(bucket) + rank/float64(count)) * deadlineUseStep
		}
		rank -= float64(count)
	}
	return 0
}

// divide returns 0 for a mean over nothing.
func divide(sum, count uint64) float64 {
	if count == 0 {
		return 0
	}
	return float64(sum) / float64(count)
}

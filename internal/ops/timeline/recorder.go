// Package timeline records what a cell did in each second, and turns those
// records into the dashboard's view and the answer of `vireo explain`.
//
// A record holds only sums and counts, so records of different cells and
// seconds combine by addition; only the stages, which all cells share, count
// once a second. They are diagnostic: no promise depends on them,
// and a crash loses the second that was being recorded.
package timeline

import (
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
)

const (
	// deadlineUseStep is the width of a bucket of StreamInterval.DeadlineUseCounts.
	deadlineUseStep      = 0.05
	maxDeadlineUseBucket = 40
	// maxEventCount bounds an interval, whatever versions workers announce.
	maxEventCount = 64
)

// Completion describes a finished request.
type Completion struct {
	Stream            int
	SizeBytes         int64
	Type              string
	Latency, Deadline time.Duration
	// BacklogTime is the part of Latency that a background request waited on disk.
	BacklogTime time.Duration
	// IsLate can hold with a Latency below Deadline, after an outage of which only the least duration is known.
	IsLate bool
	// Timings is indexed by the stage IDs in Route.
	Timings []pb.StageTiming
	Route   []uint32
	// Failure is nil for a success. It arose at the last stage that the request entered.
	Failure *pb.Error
}

func (c *Completion) findLastStage() uint32 {
	for _, id := range slices.Backward(c.Route) {
		if int(id) < len(c.Timings) && !c.Timings[id].IsSkipped() {
			return id
		}
	}
	return uint32(max(len(c.Timings)-1, 0))
}

// Recorder collects one interval at a time. Its zero value is ready for use. It
// is not safe for concurrent use.
type Recorder struct {
	streams []*pb.StreamInterval // by index; nil without traffic
	events  []*pb.Event
	totals  []StreamTotals // by index
	// previousStages holds the cumulative counters at the last CloseInterval.
	previousStages []*pb.StageStatus

	model predictor.Snapshot
	// sharedWork is by stage.
	sharedWork []sharedWork
}

func (r *Recorder) getStream(index int) *pb.StreamInterval {
	r.streams = grow(r.streams, index+1)
	if r.streams[index] == nil {
		r.totals = grow(r.totals, index+1)
		r.streams[index] = &pb.StreamInterval{Stream: uint32(index), OnTime: &pb.RequestSums{}, Late: &pb.RequestSums{}}
	}
	return r.streams[index]
}

// RecordAccept counts a request whose accept has committed.
func (r *Recorder) RecordAccept(stream int) { r.getStream(stream).Accepted++ }

// RecordCompletion counts a request whose outcome has committed.
func (r *Recorder) RecordCompletion(completion Completion) {
	stream, timings := r.getStream(completion.Stream), completion.Timings
	totals := &r.totals[completion.Stream]
	r.recordWork(&completion)
	if completion.Failure != nil {
		stream.Failed++
		addFailures(stream, completion.findLastStage(), completion.Failure.Code, 1)
		return
	}
	latency := max(completion.Latency, 0)
	totals.observeLatency(latency)
	usedTime := latency
	if completion.IsLate {
		usedTime = max(latency, completion.Deadline+1)
	}
	bucket := int(min(float64(usedTime)/float64(max(completion.Deadline, 1))/deadlineUseStep, maxDeadlineUseBucket))
	stream.DeadlineUseCounts = grow(stream.DeadlineUseCounts, bucket+1)
	stream.DeadlineUseCounts[bucket]++

	sums := stream.OnTime
	if usedTime > completion.Deadline {
		sums = stream.Late
	}
	sums.Count++
	sums.SizeBytes += uint64(completion.SizeBytes)
	sums.LatencyUs += uint64(latency.Microseconds())
	sums.BacklogUs += uint64(min(max(completion.BacklogTime, 0), latency).Microseconds())
	sums.QueueUs, sums.RunUs, sums.EnteredCounts = grow(sums.QueueUs, len(timings)), grow(sums.RunUs, len(timings)), grow(sums.EnteredCounts, len(timings))
	for stage := range timings {
		timing := &timings[stage]
		sums.QueueUs[stage] += uint64(timing.QueueUs)
		sums.RunUs[stage] += uint64(timing.RunUs)
		sums.Retries += uint64(max(timing.Attempts, 1) - 1)
		if !timing.IsSkipped() {
			sums.EnteredCounts[stage]++
		}
	}
}

// RecordRefusals adds a gateway's counts to the current interval.
func (r *Recorder) RecordRefusals(refusals *pb.StreamInterval) {
	addStream(r.getStream(int(refusals.Stream)), refusals)
}

// RecordEvent adds an event, or counts a repetition of one.
func (r *Recorder) RecordEvent(kind pb.EventKind, message string) {
	message = strings.ToValidUTF8(message, "") // protobuf refuses other strings
	if index := slices.IndexFunc(r.events, func(event *pb.Event) bool { return event.Message == message }); index >= 0 {
		r.events[index].Count++
	} else if len(r.events) < maxEventCount {
		r.events = append(r.events, &pb.Event{Kind: kind, Message: message, Count: 1})
	}
}

// CloseInterval returns what was recorded since its last call. stages holds the
// scheduler's cumulative counters, and must not be modified afterwards.
func (r *Recorder) CloseInterval(unixSecond int64, stages []*pb.StageStatus) *pb.Interval {
	r.divideSharedWork()
	interval := &pb.Interval{UnixS: unixSecond, Closed: true, Events: r.events}
	for _, stream := range r.streams {
		if stream != nil {
			interval.Streams = append(interval.Streams, stream)
		}
	}
	r.previousStages = grow(r.previousStages, len(stages))
	for index, stage := range stages {
		previous := r.previousStages[index]
		if stage.Batches < previous.GetBatches() || stage.Items < previous.GetItems() || SumPredictionErrors(stage) < SumPredictionErrors(previous) {
			previous = nil // a change of policy has reset the counters
		}
		interval.Stages = append(interval.Stages, &pb.StageInterval{
			Workers: uint64(stage.Workers), DesiredReplicas: uint64(stage.DesiredReplicas), Queued: uint64(stage.Queued),
			Running: uint64(stage.Running), Batches: stage.Batches - previous.GetBatches(), Items: stage.Items - previous.GetItems(),
			BusyUs:  uint64(max(stage.BusyUs-previous.GetBusyUs(), 0)),
			QueueUs: uint64(max(stage.QueueUs-previous.GetQueueUs(), 0)), RunUs: uint64(max(stage.RunUs-previous.GetRunUs(), 0)),
			BudgetUs:               uint64(max(stage.BudgetUs-previous.GetBudgetUs(), 0)),
			PredictionErrorPercent: SumPredictionErrors(stage) - SumPredictionErrors(previous), GuestWorkers: uint64(stage.GuestWorkers),
			WorkerShare: stage.WorkerShare, Held: stage.Held,
		})
	}
	clear(r.streams)
	r.events, r.previousStages = nil, stages
	return interval
}

// SumPredictionErrors returns the sum over batches of the error in percent,
// taking the middle of each bucket.
func SumPredictionErrors(stage *pb.StageStatus) uint64 {
	var halfPercents uint64
	for bucket, count := range stage.GetPredictionErrorCounts() {
		halfPercents += count * uint64(2*bucket+1)
	}
	return halfPercents / 2
}

// grow extends values with zeros to at least length.
func grow[T any](values []T, length int) []T {
	if len(values) >= length {
		return values
	}
	return append(values, make([]T, length-len(values))...)
}

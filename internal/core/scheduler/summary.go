package scheduler

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"example.com/vireo/internal/core/autoscale"
	"example.com/vireo/internal/core/predictor"
)

// ExchangeInterval is how often a Stage publishes a Summary, and a Planner a Plan.
const ExchangeInterval = 25 * time.Millisecond

// Summary is the state of one Stage. It is immutable. It holds levels and totals,
// never increments, so a lost one costs nothing.
type Summary struct {
	// Stage is the index in the chain.
	Stage int
	// Shard is not encoded. The receiver sets it.
	Shard   Shard
	record  summaryRecord
	classes classLoads
	due     dueGroups
	// costs is nil after OmitCosts.
	costs *predictor.StageSnapshot
}

// summaryRecord has exported fields for encoding/binary.
type summaryRecord struct {
	Stage uint32
	// InstanceID is the time of the instance's first Summary on its own clock.
	InstanceID uint64
	// Age is the time since then.
	Age time.Duration
	// HasPlan means that the instance has taken over its predecessor's Measurements.
	HasPlan  bool
	Measured Measurements
	Queue    queueState
	Totals   stageTotals
	// LogPrice, OutcomeDelays and Replicas are from the last Plan. A new Planner starts from them.
	LogPrice      float64
	OutcomeDelays packedCurve
	Replicas      autoscale.State
}

// queueState is explained at StageLoad.
type queueState struct {
	Workers, Count, Isolated, Running uint32
	// BackgroundCount requests wait besides those of Count.
	BackgroundCount uint32
	Busy            BusyWorkers
	// LostCapacity is the result of sumLostCapacity.
	LostCapacity             float64
	Work, LateWork, ShedWork time.Duration
	// OverdueLooseWork is the part of Work in dueGroups that are past due.
	OverdueLooseWork time.Duration
	// HasSuspectStream is the result of hasSuspectStream.
	HasSuspectStream bool
	// The first BlockedCount elements of BlockedStreams are in use.
	BlockedCount   uint8
	BlockedStreams [maxBlockedStreams]uint32
}

func (q *queueState) add(other *queueState) {
	q.Workers += other.Workers
	q.LostCapacity += other.LostCapacity
	q.Busy.addAll(&other.Busy)
	q.Count += other.Count
	q.BackgroundCount += other.BackgroundCount
	q.Isolated += other.Isolated
	q.Running += other.Running
	q.Work += other.Work
	q.LateWork += other.LateWork
	q.ShedWork += other.ShedWork
	q.OverdueLooseWork += other.OverdueLooseWork
	q.HasSuspectStream = q.HasSuspectStream || other.HasSuspectStream
	q.BlockedCount += uint8(copy(q.BlockedStreams[q.BlockedCount:], other.BlockedStreams[:min(other.BlockedCount, maxBlockedStreams)]))
}

// Summarize returns the state of the stage. Call it every ExchangeInterval.
func (s *Stage) Summarize(now time.Duration) *Summary {
	s.updateRates(now)
	queue := queueState{Workers: uint32(s.usableWorkers), Count: uint32(s.queuedCount), Running: uint32(s.runningCount), Work: s.queuedWork}
	queue.BackgroundCount = uint32(s.background.queuedCount)
	queue.LostCapacity, queue.HasSuspectStream = s.sumLostCapacity(), s.hasSuspectStream(now)
	if s.canary != nil {
		queue.Workers -= uint32(s.canary.countUnusedWorkers())
	}
	s.queuedClasses.deleteEmpty()
	classes := append(classLoads(nil), s.queuedClasses...)
	for _, pool := range s.pools {
		if queue.Workers == 0 && slices.ContainsFunc(pool.workers, func(worker *Worker) bool { return worker.isExpectedBack(now) }) {
			queue.Workers = 1
		}
		pool.countBusyWorkers(now, &queue.Busy)
		late, shed := pool.queue.SumLateWork(now)
		queue.LateWork, queue.ShedWork = queue.LateWork+late, queue.ShedWork+shed
		for _, account := range pool.accounts {
			account.summarizeAccount(now, &queue, &classes)
		}
	}
	s.restrictedWork = s.queuedWork - queue.Work
	due, overdueWork := s.queuedDue.summarize(now)
	queue.OverdueLooseWork = overdueWork
	s.convertToOwnWork(&queue, classes)
	var replicas autoscale.State
	if s.plan.source != nil {
		replicas = s.plan.source.stages[s.index].Replicas
	}
	return &Summary{Stage: s.index, classes: classes, due: due, costs: s.model.TakeSnapshot(), record: summaryRecord{
		Stage: uint32(s.index), InstanceID: uint64(s.firstSampledAt), Age: now - s.firstSampledAt, HasPlan: s.plan.source != nil,
		Measured: s.takeMeasurements(), Queue: queue, Totals: s.totals,
		LogPrice: s.plan.LogPrice, OutcomeDelays: s.plan.chain.OutcomeDelays, Replicas: replicas,
	}}
}

// isExpectedBack reports whether an unusable worker keeps its stage available. Only admitted requests can show
// that a broken one has recovered. One that is paused, or that answers during an overdue batch, is only busy.
func (w *Worker) isExpectedBack(now time.Duration) bool {
	return w.failures.isBroken() || w.isPaused(now) || (!w.isDraining && len(w.batches) > 0 && w.batches[0].isWorkerResponsive)
}

// CountQueued returns the number of requests that wait for a batch.
func (s *Summary) CountQueued() int {
	return int(s.record.Queue.Count + s.record.Queue.BackgroundCount)
}

// summaryHeaderBytes covers the version byte and the offset of the cost model.
const summaryHeaderBytes = 1 + 4

// MarshalBinary encodes a header, a fixed-size record, the classes, the due groups and the cost model.
func (s *Summary) MarshalBinary() ([]byte, error) {
	data := make([]byte, summaryHeaderBytes, typicalStageBytes)
	data = s.due.appendBinary(s.classes.appendBinary(appendRecord(data, getFields(&s.record))))
	data[0] = encodingVersion
	binary.LittleEndian.PutUint32(data[1:], uint32(len(data)))
	return s.costs.AppendBinary(data)
}

// OmitCosts returns a result of MarshalBinary without the cost model. A Planner then keeps the last one.
func OmitCosts(encoded []byte) []byte {
	if len(encoded) == 0 {
		return nil
	}
	return encoded[:binary.LittleEndian.Uint32(encoded[1:])]
}

// UnmarshalBinary replaces s by the decoded data, or leaves it unchanged on an error.
func (s *Summary) UnmarshalBinary(data []byte) error {
	var decoded Summary
	input := newDecoder(data)
	input.readRecord(getFields(&struct{ CostsOffset uint32 }{}))
	input.readRecord(getFields(&decoded.record))
	decoded.classes = input.readClassLoads()
	decoded.due = input.readDueGroups()
	decoded.Stage = int(decoded.record.Stage)
	if len(input.rest) > 0 {
		decoded.costs = input.readCosts()
	}
	if err := input.finish(); err != nil {
		return fmt.Errorf("decode a stage summary: %w", err)
	}
	*s = decoded
	return nil
}

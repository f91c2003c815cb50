// Package scheduler decides which requests run together, on which worker and
// when. It is a pure state machine: events and the time go in, and Schedule
// returns decisions. It has no goroutines, clock, I/O or randomness, so the
// log node and the simulator run the same code. `now` is a duration on the
// caller's monotonic clock.
//
// A policy decides the order of a queue and the content of a batch. Workers,
// prefetch, retries, hedging and the cost model are common to all policies.
//
// Invariants:
//   - From Enqueue until its visit to the stage ends, a request is either in
//     exactly one queue or in at least one live batch.
//   - A visit ends exactly once: by an item that Complete leaves not
//     Superseded, or by a Failure.
//   - A request is dispatched to an at_most_once stage a second time only after
//     ConfirmRevocation.
package scheduler

import (
	"fmt"
	"math"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
)

// Never is the value of Decisions.WakeAt when no timer is pending.
const Never = time.Duration(math.MaxInt64 / 2)

// Config configures a Scheduler.
type Config struct {
	// Chain.Policy is "NAME" or "NAME:key=value,...".
	Chain     *pb.Chain
	CellCount int
	// Model is optional and comes from EncodeModel.
	Model []byte
}

// Decisions is the work that the caller must carry out. It is valid until the
// next call of Schedule.
type Decisions struct {
	// Batches are to be sent to their workers, in order.
	Batches []*Batch
	// Revocations are to be sent to their workers, which answer with either a
	// confirmation or a result.
	Revocations []*Batch
	// Retried holds the requests whose attempt counts changed.
	Retried  []*Request
	Failures []Failure
	// WakeAt is the latest time for the next call of Schedule.
	WakeAt time.Duration
}

// Failure ends a request. The caller commits the outcome and calls Finish.
type Failure struct {
	Request *Request
	// Code is pb.CodeAttemptsExhausted or pb.CodeEffectUnknown.
	Code string
}

func (d *Decisions) reset() {
	clear(d.Batches)
	clear(d.Revocations)
	clear(d.Retried)
	clear(d.Failures)
	*d = Decisions{d.Batches[:0], d.Revocations[:0], d.Retried[:0], d.Failures[:0], Never}
}

// Scheduler schedules one cell. It is not safe for concurrent use.
type Scheduler struct {
	chain     *pb.Chain
	cellCount int
	model     *predictor.Model
	policy    policy
	stages    []*stage
	timers    workerTimers
	// outcomeDelay is the time from the end of a request's last batch to Finish.
	outcomeDelay movingAverage
	// demandStartedAt is the start of the demand meters' interval, or Never while they are idle.
	demandStartedAt time.Duration
	// reservedRate is the sum of the streams' reservations in this cell, in requests per second.
	reservedRate float64
	// addedCount counts the calls of Add, and refusedCount sums the counts given to RecordOverload.
	addedCount, refusedCount int
	intake                   intakeCounts

	// pending collects decisions between calls of Schedule; the two are swapped.
	pending, returned *Decisions
	builder           batchBuilder
	documents         []predictor.Document
	buffers           itemBuffers
	lastBatchID       uint64
	lastVisit         uint64
}

// New returns a scheduler without workers or requests.
func New(config Config) (*Scheduler, error) {
	s := &Scheduler{
		cellCount: max(config.CellCount, 1), demandStartedAt: Never,
		pending: &Decisions{WakeAt: Never}, returned: &Decisions{WakeAt: Never},
	}
	var err error
	if s.model, err = decodeModel(config.Model, len(config.Chain.GetStages())); err != nil {
		return nil, err
	}
	for index, stageConfig := range config.Chain.GetStages() {
		s.stages = append(s.stages, newStage(index, stageConfig, s.model))
	}
	s.UpdateChain(config.Chain)
	if s.policy, err = newPolicy(s, config.Chain.GetPolicy()); err != nil {
		return nil, err
	}
	return s, nil
}

func decodeModel(encoded []byte, stageCount int) (*predictor.Model, error) {
	if len(encoded) == 0 {
		return predictor.NewModel(stageCount), nil
	}
	var snapshot predictor.Snapshot
	if err := snapshot.UnmarshalBinary(encoded); err != nil {
		return nil, err
	}
	if snapshot.StageCount() != stageCount {
		return nil, fmt.Errorf("cost model has %d stages, expected %d", snapshot.StageCount(), stageCount)
	}
	return predictor.RestoreModel(snapshot), nil
}

// UpdateChain applies new streams and stage limits. The stage list and the
// policy stay as they were at New.
func (s *Scheduler) UpdateChain(chain *pb.Chain) {
	s.chain, s.reservedRate = chain, 0
	for _, stream := range chain.GetStreams() {
		s.reservedRate += stream.GetReservedRate() / float64(s.cellCount)
	}
	for index, stage := range s.stages {
		stage.configure(chain.GetStages()[index])
	}
}

// CostModel returns an immutable copy of the learned costs.
func (s *Scheduler) CostModel() predictor.Snapshot { return s.model.TakeSnapshot() }

// EncodeModel returns the learned costs for Config.Model.
func (s *Scheduler) EncodeModel() []byte {
	encoded, err := s.CostModel().MarshalBinary()
	if err != nil {
		panic(fmt.Sprintf("scheduler: cost model records are not of fixed size: %v", err))
	}
	return encoded
}

// Schedule returns the decisions that follow from the events so far. Call it
// after each group of events and at Decisions.WakeAt.
func (s *Scheduler) Schedule(now time.Duration) *Decisions {
	s.buffers.recycle()
	s.allowForStall(now)
	s.expireWorkerTimers(now)
	wakeAt := s.closeDemandInterval(now)
	for _, stage := range s.stages {
		for _, pool := range stage.pools {
			if pool.wakeAt <= now {
				s.dispatchPool(now, pool)
			}
			wakeAt = min(wakeAt, pool.wakeAt)
		}
	}
	s.pending.WakeAt = min(wakeAt, s.timers.earliest())
	s.returned.reset()
	s.pending, s.returned = s.returned, s.pending
	return s.returned
}

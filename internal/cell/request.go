package cell

import (
	"math"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/admission"
	"example.com/vireo/internal/scheduler"
	"example.com/vireo/internal/slot"
	"example.com/vireo/internal/wire"
)

type requestState uint8

const (
	stateAccepting requestState = iota // the accept is proposed
	stateAccepted                      // the accept has committed
	stateFinished                      // the outcome has committed
)

// request is the leader's record of a request, from its accept until the store
// holds its outcome.
type request struct {
	scheduled scheduler.Request
	accept    *wire.Accept
	digest    slot.Digest
	ticket    admission.Ticket
	state     requestState
	// dueAt is the deadline on the node's clock.
	dueAt time.Duration

	// stage is the next or current stage, and input the previous one's output.
	stage int
	input []byte
	// checkpointStage is the stage that a new leader would resume at.
	checkpointStage int
	// effects holds the transactional effects that no record carries yet.
	effects []*wire.StageEffect
	timings []*pb.StageTiming
	// timingStorage backs timings, to save an allocation per stage.
	timingStorage []pb.StageTiming
	// retry holds an earlier term's attempt counts until their stage is reached.
	retry *wire.Retry
	// lastError is the most recent retryable error of the current stage.
	lastError *pb.Error

	// outcome is set when the completion is proposed.
	outcome *pb.Outcome
	// commitIndex is the log index of the completion.
	commitIndex uint64

	waiters       []waiter
	waiterStorage [1]waiter
}

func newRequest(accept *wire.Accept, digest slot.Digest, stageCount int) *request {
	r := &request{
		accept:        accept,
		digest:        digest,
		timings:       make([]*pb.StageTiming, 0, stageCount),
		timingStorage: make([]pb.StageTiming, stageCount),
	}
	r.waiters = r.waiterStorage[:0]
	r.scheduled.Owner = r
	r.scheduled.SizeBytes, r.scheduled.Type = accept.Request.SizeBytes, accept.Request.Type
	return r
}

func getRequest(scheduled *scheduler.Request) *request {
	return scheduled.Owner.(*request) //nolint:forcetypeassert // newRequest is the only constructor
}

func (r *request) countBytes() int {
	return len(r.accept.Request.Payload) + len(r.input)
}

// recordTiming stores the timing of the current stage's deciding attempt.
func (r *request) recordTiming(item *scheduler.Item, runTime time.Duration, batchSize int) {
	timing := &r.timingStorage[r.stage]
	timing.BudgetUs, timing.QueueUs, timing.RunUs = toMicroseconds(item.Budget), toMicroseconds(item.QueueTime), toMicroseconds(runTime)
	timing.BatchSize, timing.Attempts = uint32(batchSize), uint32(item.Attempt)
	r.timings = append(r.timings, timing)
}

func toMicroseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Microseconds(), 0), math.MaxUint32))
}

package cell

import (
	"math"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/admission"
	"example.com/vireo/internal/prefetch"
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
	requestProgress

	accept *wire.Accept
	digest slot.Digest
	ticket admission.Ticket
	state  requestState
	// checkpointStage is the stage that a new leader would resume at.
	checkpointStage int
	// outcome is set when the completion is proposed.
	outcome *pb.Outcome

	waiters       []waiter
	waiterStorage [1]waiter
}

// requestProgress is the part of a request that every stage visit uses. It is
// contiguous and repeats fields of the accept, so that a visit follows no
// pointer: the event loop is bound by cache misses.
type requestProgress struct {
	id           *pb.RequestID
	content      *pb.Request
	payloadBytes int
	deadline     time.Duration
	// dueAt is the deadline on the node's clock.
	dueAt time.Duration

	// stage is the next or current stage, and input the previous one's output.
	stage int
	input []byte
	// effects holds the transactional effects that no record carries yet.
	effects     []*wire.StageEffect
	effectBytes int
	// timings has an element per stage reached. Up to its capacity it already
	// points into timingStorage.
	timings       []*pb.StageTiming
	timingStorage []pb.StageTiming
	// retry holds an earlier term's attempt counts until their stage is reached.
	retry *wire.Retry
	// lastError is the most recent retryable error of the current stage.
	lastError *pb.Error
}

func newRequest(accept *wire.Accept, stageCount int) *request {
	content := accept.Request
	r := &request{accept: accept, digest: slot.Hash(content.Stream, content.Key)}
	r.id, r.content, r.payloadBytes, r.deadline = accept.Id, content, len(content.Payload), toDuration(accept.DeadlineUs)
	r.timings, r.timingStorage = make([]*pb.StageTiming, stageCount), make([]pb.StageTiming, stageCount)
	for stage := range r.timings {
		r.timings[stage] = &r.timingStorage[stage]
	}
	r.timings, r.waiters = r.timings[:0], r.waiterStorage[:0]
	r.scheduled.Owner, r.scheduled.SizeBytes, r.scheduled.Type = r, content.SizeBytes, content.Type
	return r
}

func prefetchRequests(requests []*request) {
	for _, r := range requests {
		prefetch.Object(r)
	}
}

// prefetchItems takes two passes, since the second needs what the first loads.
func prefetchItems(items []scheduler.Item) {
	for index := range items {
		prefetch.Object(items[index].Request)
	}
	for index := range items {
		prefetch.Object(&getRequest(items[index].Request).requestProgress)
	}
}

func getRequest(scheduled *scheduler.Request) *request {
	return scheduled.Owner.(*request) //nolint:forcetypeassert // newRequest is the only constructor
}

func (r *request) countBytes() int {
	return r.payloadBytes + len(r.input)
}

// recordTiming stores the timing of the current stage's deciding attempt.
func (r *request) recordTiming(item *scheduler.Item, runTime time.Duration, batchSize int) {
	timing := &r.timingStorage[r.stage]
	timing.BudgetUs, timing.QueueUs, timing.RunUs = toMicroseconds(item.Budget), toMicroseconds(item.QueueTime), toMicroseconds(runTime)
	timing.BatchSize, timing.Attempts = uint32(batchSize), uint32(item.Attempt)
	r.timings = r.timings[:r.stage+1]
}

func toMicroseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Microseconds(), 0), math.MaxUint32))
}

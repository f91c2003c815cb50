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

// request is a term's record of a request, from its accept until the store holds
// its outcome. Both event loops are bound by cache misses, so each has a
// contiguous part of its own, and a stage visit follows no pointer.
type request struct {
	progress
	record
}

// progress belongs to the dispatcher's loop once the request is added.
type progress struct {
	scheduled scheduler.Request
	// These four do not change, so the leader's loop may read them too.
	id           *pb.RequestID
	content      *pb.Request
	payloadBytes int
	// dueAt is the deadline on the node's clock.
	dueAt time.Duration

	// stage is the next or current stage, and input the previous one's output.
	stage  int
	input  []byte
	ticket admission.Ticket
	// retry holds an earlier term's attempt counts until their stage is reached.
	retry *wire.Retry
	// lastError is the most recent retryable error of the current stage.
	lastError *pb.Error
}

// record belongs to the leader's loop.
type record struct {
	// timings has an element per reported stage. Up to its capacity it already
	// points into timingStorage.
	timings       []*pb.StageTiming
	timingStorage []pb.StageTiming
	// output is the last reported stage's.
	output []byte
	// effects holds the transactional effects that no log record carries yet.
	effects     []*wire.StageEffect
	effectBytes int
	// checkpointStage is the stage that a new leader would resume at.
	checkpointStage int

	accept   *wire.Accept
	digest   slot.Digest
	stream   int
	deadline time.Duration
	state    requestState
	// outcome is set when the completion is proposed.
	outcome *pb.Outcome

	waiters       []waiter
	waiterStorage [1]waiter
}

func newRequest(accept *wire.Accept, stageCount int) *request {
	r, content := &request{}, accept.Request
	r.scheduled.Owner, r.scheduled.SizeBytes, r.scheduled.Type = r, content.SizeBytes, content.Type
	r.id, r.content, r.payloadBytes = accept.Id, content, len(content.Payload)
	r.accept, r.digest, r.deadline = accept, slot.Hash(content.Stream, content.Key), toDuration(accept.DeadlineUs)
	r.timings, r.timingStorage = make([]*pb.StageTiming, stageCount), make([]pb.StageTiming, stageCount)
	for stage := range r.timings {
		r.timings[stage] = &r.timingStorage[stage]
	}
	r.timings, r.waiters = r.timings[:0], r.waiterStorage[:0]
	return r
}

func prefetchRequests(requests []*request) {
	for _, r := range requests {
		prefetch.Object(r)
	}
}

func prefetchProgress(requests []*request) {
	for _, r := range requests {
		prefetch.Object(&r.progress)
	}
}

// prefetchItems takes two passes, since the second needs what the first loads.
func prefetchItems(items []scheduler.Item) {
	for index := range items {
		prefetch.Object(items[index].Request)
	}
	for index := range items {
		prefetch.Object(&getRequest(items[index].Request).progress)
	}
}

func getRequest(scheduled *scheduler.Request) *request {
	return scheduled.Owner.(*request) //nolint:forcetypeassert // newRequest is the only constructor
}

func toMicroseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Microseconds(), 0), math.MaxUint32))
}

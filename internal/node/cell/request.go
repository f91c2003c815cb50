package cell

import (
	"math"
	"time"
	"unique"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/prefetch"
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
	// accept is the encoded wire.Accept. It and payloadBytes do not change, so any
	// goroutine may read them.
	accept       []byte
	payloadBytes int

	// stage is the next or current stage, and input the previous one's output.
	stage int
	input []byte
	// timings is a packed list with an element per finished stage.
	timings []uint32
	// stageTime is the queue and run time of the stages finished in this term.
	stageTime time.Duration
	// effects holds the transactional effects by stage. Those before
	// checkpointStage have gone to a progressRecord.
	effects [][]byte
	// checkpointStage is the stage that a new leader would resume at.
	checkpointStage int
	// effectBytes counts the effects that no progressRecord has taken.
	effectBytes int
	// hasEnded is set once the outcome is on its way to the log.
	hasEnded bool
	ticket   admission.Ticket
	// retry holds an earlier term's attempt counts until their stage is reached.
	retry *wire.Retry
	// lastError is the most recent retryable error of the current stage.
	lastError *pb.Error
}

// countBytes returns what the request takes of the byte budget.
func (p *progress) countBytes() int64 { return int64(p.payloadBytes + len(p.input) + p.effectBytes) }

// record belongs to the leader's loop.
type record struct {
	// id does not change, so any goroutine may read it.
	id     pb.RequestID
	digest slot.Digest
	stream int
	// dueAt is the end of deadline on the node's clock.
	deadline, dueAt time.Duration
	state           requestState
	// outcome is the encoded wire.PackedOutcome, from stateFinished on.
	outcome []byte

	waiters       []waiter
	waiterStorage [1]waiter
}

// newRequest keeps no reference to accept, of which encoded is the encoding.
func newRequest(accept *wire.Accept, encoded []byte, stageCount int) *request {
	r, content := &request{}, accept.Request
	r.scheduled.Owner, r.scheduled.SizeBytes = r, content.SizeBytes
	r.scheduled.Type = unique.Make(content.Type).Value() // the shared copy stays in the CPU cache
	r.accept, r.payloadBytes = encoded, len(content.Payload)
	r.timings, r.effects = wire.NewTimings(stageCount), make([][]byte, stageCount)
	r.id.Cell, r.id.Term, r.id.Sequence = accept.Id.Cell, accept.Id.Term, accept.Id.Sequence
	r.digest, r.deadline = slot.Hash(content.Stream, content.Key), toDuration(accept.DeadlineUs)
	r.waiters = r.waiterStorage[:0]
	return r
}

func prefetchRecords(requests []*request) {
	for _, r := range requests {
		prefetch.Object(&r.record)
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
	return scheduled.Owner.(*request) // newRequest is the only constructor
}

func toMicroseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Microseconds(), 0), math.MaxUint32))
}

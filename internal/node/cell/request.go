package cell

import (
	"time"
	"unique"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/hashindex"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
)

type requestState uint8

const (
	stateAccepting requestState = iota // the accept is proposed
	stateAccepted                      // the accept has committed
	stateFinished                      // the outcome has committed
)

// request is a term's record of a request, from its accept until the store holds
// its outcome.
type request struct {
	dispatch.Request
	// id does not change, so any goroutine may read it.
	id         pb.RequestID
	digest     slot.Digest
	indexEntry hashindex.Entry[slot.Digest, request]
	// dueAt is the latest time, on the node's clock, at which deadline can end. It can end up to startError earlier.
	deadline, dueAt, startError time.Duration
	state                       requestState
	// isQueued means that the request waits on disk, or will once it has committed. wasQueued is set when it starts.
	isQueued, wasQueued bool
	// While it is queued, readCount reads await a quorum, and residentBytes is its part of backgroundState.residentBytes.
	readCount, residentBytes int32
	// generation is 0 unless the request is a retry.
	generation uint32

	// isLate is set before the completion is proposed. The encoder then sets outcome, an
	// encoded wire.PackedOutcome, which the event loop reads from stateFinished on.
	isLate  bool
	outcome []byte
	// overlap is set with isLate.
	overlap checkpointOverlap
	// failureRetention is set with isLate if the outcome is a failure to keep.
	failureRetention *wire.FailureRetention

	waiters       []waiter
	waiterStorage [1]waiter
}

// newRequest keeps no reference to accept, of which encoded is the encoding.
func newRequest(accept *wire.Accept, encoded []byte, route []uint32) *request {
	r, content := &request{}, accept.Request
	r.Owner, r.ID = r, dispatch.RequestID{Term: accept.Id.Term, Sequence: accept.Id.Sequence}
	r.Accept, r.Route, r.SizeBytes, r.PayloadBytes = encoded, route, content.SizeBytes, len(content.Payload)
	r.UnreadAcceptBytes = accept.CountUnreadBytes(len(encoded))
	r.PayloadBytes += pb.CountOptionBytes(content.Options) + pb.CountOptionBytes(accept.StreamOptions)
	r.Type = unique.Make(content.Type).Value() // the original aliases a whole message
	r.id.Cell, r.id.Term, r.id.Sequence = accept.Id.Cell, accept.Id.Term, accept.Id.Sequence
	r.digest, r.deadline = slot.Hash(content.Stream, content.Key), wire.FromMicroseconds(accept.DeadlineUs)
	r.Capability, r.AdmissionKind, r.SubmittedDeadline = accept.Capability, accept.AdmissionKind, r.deadline
	r.startError = wire.FromMicroseconds(accept.StartErrorUs)
	r.IsRetry, r.ResumeStep, r.generation = accept.Origin != nil, accept.Origin.GetResumeStep(), accept.GetRetryGeneration()
	r.waiters = r.waiterStorage[:0]
	return r
}

// assignStream sets r's stream and the time at which it is due. The stages aim to
// finish it transit earlier.
func (r *request) assignStream(stream int, dueAt, transit time.Duration) {
	r.Stream, r.dueAt, r.Transit, r.Deadline = stream, dueAt, transit, dueAt-transit
}

// mayBeLate reports whether r's deadline can have passed at now.
func (r *request) mayBeLate(now time.Duration) bool { return r.isLate || now > r.dueAt-r.startError }

func getRequest(dispatched *dispatch.Request) *request {
	return dispatched.Owner.(*request) // newRequest is the only constructor
}

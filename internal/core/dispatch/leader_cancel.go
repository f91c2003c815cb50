package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A cancellation logs nothing but its outcome. The Leader tells every host to drop the request,
// grants it no intent, sends it to no stage, and ends it when an inventory finds that no
// host holds it. So no batch has it by then.

// maxProbeCancellations bounds a probe. Successive probes list the cancellations in turn.
const maxProbeCancellations = 4096

// Cancel makes r end with CodeCancelled, unless a running batch gives it another outcome first.
// It holds for this term only, so the caller repeats it until r has an outcome.
func (l *Leader) Cancel(r *Request) {
	if !r.isCancelled && r.state != stateEnded {
		r.isCancelled, l.cancelled = true, append(l.cancelled, r)
		for _, part := range r.ListUnfinishedParts() {
			l.Cancel(part)
		}
	}
}

// IsCancelledInDoubt reports whether r is cancelled after a join that has passed over a part with CodeEffectUnknown.
func (r *Request) IsCancelledInDoubt() bool { return r.isCancelled && r.PartCounts.IsInDoubt }

// updateCancellations prepares the list for the next probes, and brings the next inventory forward.
func (l *Leader) updateCancellations() {
	l.cancelled = slices.DeleteFunc(l.cancelled, func(r *Request) bool { return r.state == stateEnded })
	if l.cancellations = nil; len(l.cancelled) == 0 {
		return
	}
	l.cancellations = &wire.Cancellations{}
	listed := l.cancelled[:min(len(l.cancelled), maxProbeCancellations)]
	l.cancelled = slices.Concat(l.cancelled[len(listed):], listed)
	for _, r := range listed {
		l.cancellations.Terms, l.cancellations.Sequences = append(l.cancellations.Terms, r.ID.Term), append(l.cancellations.Sequences, r.ID.Sequence)
	}
	l.advanceInventory()
}

func (l *Leader) completeCancelled(r *Request) {
	l.complete(r, &wire.Item{Timings: r.Timings, Failure: NewCancelledError()})
}

// NewCancelledError returns the failure of a cancelled request.
func NewCancelledError() *pb.Error {
	return &pb.Error{Code: pb.CodeCancelled, Message: "a client cancelled the request"}
}

func (l *Leader) mustFailLate(now time.Duration, r *Request) bool {
	return l.table.Chain.Streams[r.Stream].FailLate && now > r.Deadline+r.Transit
}

// dropAbortedItems covers the items that wait here because their stage has no shard. The inventory then ends their requests.
func (l *Leader) dropAbortedItems(now time.Duration, box *outbox) {
	box.deleteQueued(func(item *wire.Item) bool {
		r := l.findRequest(getRequestID(item))
		return r == nil || r.isCancelled || l.mustFailLate(now, r)
	})
}

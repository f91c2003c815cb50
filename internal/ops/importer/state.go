package importer

import "time"

// State is what is known of one document. The values are stored.
type State uint8

// The states of a document. A zeroed record is StatePending.
const (
	// StatePending means that no attempt can have been accepted.
	StatePending State = iota
	// StateSent means that an attempt has no answer yet.
	StateSent
	StateAccepted
	StateSucceeded
	StateFailed
	StateCancelled
	// StateRejected is StatePending after an error. Each run tries the document again.
	StateRejected
	// StateConflict means that the key has other content.
	StateConflict
	// StateUnknown is StateSent after an attempt that could not end the doubt. Each run resends the document.
	StateUnknown
	// StateExpired means that the document was accepted, and that its key was absent later. Each run reads it again.
	StateExpired
	// StateRemoved means that the document left the source before it was submitted.
	StateRemoved
	stateCount
)

func (s State) String() string {
	return [...]string{"pending", "sent", "accepted", "succeeded", "failed", "cancelled", "rejected", "conflict", "unknown", "expired", "removed"}[s]
}

func (s State) isUnsent() bool { return s == StatePending || s == StateRejected || s == StateRemoved }

func (s State) isFailure() bool {
	return s == StateFailed || s == StateRejected || s == StateConflict || s == StateUnknown || s == StateExpired
}

// record has a State in its low byte, and above that the first-sent time in Unix microseconds, or 0.
type record uint64

func newRecord(state State, firstSentAt time.Time) record {
	if firstSentAt.IsZero() {
		return record(state)
	}
	return record(firstSentAt.UnixMicro())<<8 | record(state)
}

func (r record) getState() State { return State(r & 0xff) }

func (r record) getFirstSentTime() time.Time {
	if r>>8 == 0 {
		return time.Time{}
	}
	return time.UnixMicro(int64(r >> 8))
}

// Counts is indexed by State.
type Counts [stateCount]int

// CountUnsubmitted returns the documents that still need the command to run.
func (c Counts) CountUnsubmitted() int { return c[StatePending] + c[StateSent] }

// CountUnfinished returns the documents that have neither an outcome nor an error.
func (c Counts) CountUnfinished() int { return c.CountUnsubmitted() + c[StateAccepted] }

// CountFailures returns the documents that Store.ListFailures lists.
func (c Counts) CountFailures() int {
	return c[StateFailed] + c[StateRejected] + c[StateConflict] + c[StateUnknown] + c[StateExpired]
}

// CountFinished returns the documents that have an outcome or an error.
func (c Counts) CountFinished() int { return c[StateSucceeded] + c[StateCancelled] + c.CountFailures() }

// CountAll omits the removed documents.
func (c Counts) CountAll() int { return c.CountUnfinished() + c.CountFinished() }

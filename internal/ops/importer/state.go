package importer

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
	// StateConflict is StatePending after another client's content had the key. Each run tries the document again.
	StateConflict
	// StateUnknown is StateSent after an attempt that could not end the doubt. Each run resends the document.
	StateUnknown
	// StateExpired means that the document was accepted, and that its key was absent later. Each run reads it again.
	StateExpired
	// StateRemoved means that the document left the source before it was submitted.
	StateRemoved
	// StateChanged is reported in place of the state of a record with IsChanged. It is not stored.
	StateChanged
	stateCount
)

func (s State) String() string {
	return [...]string{"pending", "sent", "accepted", "succeeded", "failed", "cancelled", "rejected", "conflict", "unknown", "expired", "removed", "changed"}[s]
}

func (s State) isUnsent() bool {
	return s == StatePending || s == StateRejected || s == StateConflict || s == StateRemoved
}

// Counts is indexed by State.
type Counts [stateCount]int

// CountUnsubmitted returns the documents that still need the command to run.
func (c Counts) CountUnsubmitted() int { return c[StatePending] + c[StateSent] }

// CountUnfinished returns the documents that have neither an outcome nor an error.
func (c Counts) CountUnfinished() int { return c.CountUnsubmitted() + c[StateAccepted] }

// CountFailures returns the documents that have ended without success, and were neither cancelled nor removed.
func (c Counts) CountFailures() int {
	return c[StateFailed] + c[StateRejected] + c[StateConflict] + c[StateUnknown] + c[StateExpired] + c[StateChanged]
}

// CountFinished returns the documents that have an outcome or an error.
func (c Counts) CountFinished() int { return c[StateSucceeded] + c[StateCancelled] + c.CountFailures() }

// CountAll omits the removed documents.
func (c Counts) CountAll() int { return c.CountUnfinished() + c.CountFinished() }

package ledger

import "example.com/vireo/internal/protocol/wire"

// RequestKey is a request's ID within its cell.
type RequestKey struct{ Term, Sequence uint64 }

// Change is the present state of one request. It stays encoded, so that a new
// leader can decode many on several goroutines.
type Change struct {
	Key RequestKey
	// Request.Accept is nil if the request has finished.
	Request wire.UnfinishedRequest
}

// TakeChanges returns the requests that have changed since the previous call, each
// once. If isComplete is set, it returns every unfinished request instead, because no
// changes were being tracked. They are tracked from now on unless isLast is set.
//
// It waits for the writer, so the store then holds the outcome of every request that
// was applied before the call. It may run beside Apply, but not beside itself.
func (l *Ledger) TakeChanges(isLast bool) (changes []Change, isComplete bool, err error) {
	err = l.read(func(e *engine) error {
		e.inspectState(func(s *state) { changes, isComplete = s.takeChanges(isLast) })
		return l.progress.getError()
	})
	return changes, isComplete, err
}

// markChanged needs the request to be unfinished.
func (s *state) markChanged(ref requestRef) {
	if r := &ref.page.requests[ref.index]; s.tracksChanges && !r.isChanged {
		r.isChanged, s.changed = true, append(s.changed, ref)
	}
}

func (s *state) takeChanges(isLast bool) (changes []Change, isComplete bool) {
	refs, isComplete := s.changed, !s.tracksChanges
	if isComplete {
		refs = s.unfinished.listRequests()
	}
	changes = make([]Change, len(refs))
	for index, ref := range refs {
		// A page that has left the table is empty, and is never used again.
		r := &ref.page.requests[ref.index]
		r.isChanged = false
		changes[index].Key = RequestKey{Term: ref.key.term, Sequence: ref.key.number*requestsPerPage + ref.index}
		r.save(&changes[index].Request)
	}
	s.changed, s.tracksChanges = nil, !isLast
	return changes, isComplete
}

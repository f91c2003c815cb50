package client

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/core/linger"
)

// refusalHoldTime is how long after a refusal the calls of its stream do not linger, so that further refusals are prompt.
const refusalHoldTime = time.Second

// lingerTable holds, by stream, how long a call may wait to share a batch. Only an outcome adds a stream, which bounds its size.
type lingerTable struct {
	streams sync.Map // of *streamLinger
}

type streamLinger struct {
	// interval is a time.Duration, from a recent outcome.
	interval atomic.Int64
	// heldUntil is nil, or the end of the refusalHoldTime of a recent refusal.
	heldUntil atomic.Pointer[time.Time]
}

func (t *lingerTable) find(stream string) *streamLinger {
	found, _ := t.streams.Load(stream)
	entry, _ := found.(*streamLinger) // nil if absent
	return entry
}

// getInterval returns 0 except for the first attempt of a submission that waits for its outcome, and has its stream's deadline.
func (t *lingerTable) getInterval(call *call) time.Duration {
	if call.attemptCount > 0 || call.isInDoubt || call.isRead() || !call.waitsForOutcome() || call.request.Deadline != 0 {
		return 0
	}
	if call.linger = t.find(call.request.Stream); call.linger == nil {
		return 0
	}
	return time.Duration(call.linger.interval.Load())
}

// recordOutcome ignores a call whose time says nothing about its stream's latency.
func (t *lingerTable) recordOutcome(call *call, answer *Answer) {
	if !call.hasCreated || call.request.Deadline != 0 {
		return
	}
	entry := call.linger
	if entry == nil {
		stored, _ := t.streams.LoadOrStore(call.request.Stream, &streamLinger{})
		entry = stored.(*streamLinger) // the map holds one type
	}
	if heldUntil := entry.heldUntil.Load(); heldUntil != nil && (time.Until(*heldUntil) > 0 || !entry.heldUntil.CompareAndSwap(heldUntil, nil)) {
		return
	}
	// All sessions read the interval, so small changes are not written.
	interval := int64(linger.ComputeClientInterval(min(answer.Elapsed, answer.Deadline), answer.Deadline))
	if previous := entry.interval.Load(); interval < previous-previous/4 || interval > previous+previous/4 {
		entry.interval.Store(interval)
	}
}

// recordRefusal accepts a nil receiver.
func (s *streamLinger) recordRefusal() {
	if s != nil {
		s.heldUntil.Store(new(time.Now().Add(refusalHoldTime)))
		s.interval.Store(0)
	}
}

package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file ends the visits of cancelled requests, and of late ones in streams with fail_late.
// They leave the scheduler's queue at the next inventory, or are omitted from the batch that it puts them in before then.

// A host remembers a cancellation for one or two cancellationLifetimes after its leader last
// listed it, for a copy that was delayed in transit.
const cancellationLifetime = 5 * time.Second

const failLateCause = "the deadline had passed, and the stream has fail_late"

type cellRequestID struct {
	RequestID
	cell uint32
}

// cancellationSet holds the cancelled requests of all cells. current began at rotatedAt.
type cancellationSet struct {
	current, previous map[cellRequestID]bool
	rotatedAt         time.Duration
}

// update takes the list of each probe, which may be nil.
func (s *cancellationSet) update(now time.Duration, cell uint32, listed *wire.Cancellations) {
	if now-s.rotatedAt >= cancellationLifetime || s.current == nil {
		s.current, s.previous, s.rotatedAt = map[cellRequestID]bool{}, s.current, now
	}
	for index := range min(len(listed.GetTerms()), len(listed.GetSequences())) {
		s.current[cellRequestID{RequestID{listed.Terms[index], listed.Sequences[index]}, cell}] = true
	}
}

func (s *cancellationSet) contains(message *wire.Item) bool {
	id := cellRequestID{getRequestID(message), message.Cell}
	return s.current[id] || s.previous[id]
}

// mayAbortVisits is false in the usual case, which then skips this file.
func (d *Dispatcher) mayAbortVisits() bool {
	return len(d.cancellations.current)+len(d.cancellations.previous) > 0 || d.table != nil && d.table.HasFailLate
}

// abortVisit ends visit if it should not run. No worker may have it.
func (d *Dispatcher) abortVisit(now time.Duration, stage *hostedStage, visit *item) {
	switch {
	case visit.message == nil:
	case d.cancellations.contains(visit.message):
		stage.removeItem(visit)
	case now > d.computeFailLateTime(visit):
		d.failLateItem(now, stage, visit)
	}
}

func (d *Dispatcher) failLateItem(now time.Duration, stage *hostedStage, visit *item) {
	visit.lastError = &pb.Error{Message: failLateCause}
	d.failItem(now, stage, scheduler.Failure{Request: &visit.scheduled, Code: pb.CodeDeadlineExceeded})
}

// abortQueuedVisits covers the requests that wait for a worker. Like an inventory, it takes time for each request.
func (d *Dispatcher) abortQueuedVisits(now time.Duration) {
	if !d.mayAbortVisits() {
		return
	}
	for _, stage := range d.stages {
		for visit := range stage.items.All() {
			visit.scheduled.IsCancelled = d.cancellations.contains(visit.message)
		}
		stage.scheduler.DeleteQueued(func(request *scheduler.Request) bool {
			visit := getItem(request)
			d.abortVisit(now, stage, visit)
			return visit.message == nil
		})
	}
}

// abortBatchVisits covers the items of a new batch, unless an earlier batch still has them.
func (d *Dispatcher) abortBatchVisits(now time.Duration, b *batch) {
	for index := range b.scheduled.Items {
		if request := b.scheduled.Items[index].Request; request.CountLiveAttempts() == 1 {
			d.abortVisit(now, b.session.stage, getItem(request))
		}
	}
}

// omitEndedVisits is for a batch without intents. It reports whether any item is left.
func (b *batch) omitEndedVisits() bool {
	for index := range b.scheduled.Items {
		if getItem(b.scheduled.Items[index].Request).message != nil {
			continue
		}
		if b.verdicts == nil {
			b.verdicts = slices.Repeat([]verdict{verdictGranted}, len(b.scheduled.Items))
		}
		b.verdicts[index] = verdictOmitted
		b.scheduled.Items[index].Omit()
	}
	return b.verdicts == nil || slices.Contains(b.verdicts, verdictGranted)
}

// listSupersededAttempts returns the requests that have left a queue while a batch still has them. Its worker may
// yet start the handler, as after loading a large document, or further stages.
func (d *Dispatcher) listSupersededAttempts(pool *workerPool) (ids []cellRequestID) {
	for _, worker := range pool.links {
		for session := range worker.listSessions {
			for _, open := range session.batches {
				if session.stage.pool == pool {
					ids = open.appendEndedVisits(ids)
				}
			}
		}
	}
	return ids
}

func (b *batch) appendEndedVisits(ids []cellRequestID) []cellRequestID {
	for index := range b.scheduled.Items {
		if visit := getItem(b.scheduled.Items[index].Request); visit.message == nil && !b.isOmitted(index) && b.scheduled.IsLive() {
			ids = append(ids, visit.id)
		}
	}
	return ids
}

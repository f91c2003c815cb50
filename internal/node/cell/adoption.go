package cell

import (
	"fmt"
	"maps"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// This file runs on the dispatcher's loop. It gives the scheduler the requests of
// earlier terms, and the batches that the previous leader left at its workers.
//
// Such a batch's result is as good as that of a new attempt. Its leader sent each
// request to a stage with one input only, and no other leader has logged anything
// since, so a checkpoint at the batch's stage holds the input that the batch had.

const (
	// adoptionTimeout ends the wait for a worker that failed during the handover.
	adoptionTimeout = time.Second
	// resumeSliceRequests are enqueued at a time, so that the most urgent ones do not wait for all.
	resumeSliceRequests = 2048
)

// inheritedBatch keeps its requests out of the queues until its worker has joined.
type inheritedBatch struct {
	id       uint64
	stage    int
	requests []*request
}

// inherit runs before the loop's first event.
func (d *dispatcher) inherit(inherited *inheritance, handover *wire.Handover) {
	if len(handover.Measurements) > 0 {
		if err := d.scheduler.RestoreMeasurements(d.now, handover.Measurements); err != nil {
			d.leader.node.logger.Warn("taking over without the scheduler's measurements", "error", err)
		}
	}
	for _, batch := range handover.Batches {
		d.reserveBatch(batch, inherited)
	}
	var groups [][]*inheritedRequest
	for _, dueTime := range slices.Sorted(maps.Keys(inherited.byDueTime)) {
		groups = append(groups, inherited.byDueTime[dueTime])
	}
	d.resumeInSlices(slices.Concat(groups...))
	time.AfterFunc(adoptionTimeout, func() { d.post(d.releaseInheritedBatches) })
}

// reserveBatch does nothing if a request has left the batch's stage, because the
// result arrived in time to be logged, or if it is in another batch as a hedge.
func (d *dispatcher) reserveBatch(running *wire.RunningBatch, inherited *inheritance) {
	entries := make([]*inheritedRequest, len(running.Sequences))
	for index, sequence := range running.Sequences {
		entries[index] = inherited.byID[ledger.RequestKey{Term: running.Terms[index], Sequence: sequence}]
	}
	if slices.ContainsFunc(entries, func(entry *inheritedRequest) bool {
		return entry == nil || int(entry.stage) != d.units[running.Stage].First || entry.hasIntent || entry.isTaken
	}) {
		return
	}
	reserved := inheritedBatch{id: running.Id, stage: int(running.Stage), requests: make([]*request, len(entries))}
	for index, entry := range entries {
		entry.isTaken, reserved.requests[index] = true, entry.request
	}
	d.inheritedBatches[running.WorkerIncarnation] = append(d.inheritedBatches[running.WorkerIncarnation], reserved)
}

// resumeInSlices resumes the requests that are at no worker, in the order of entries.
func (d *dispatcher) resumeInSlices(entries []*inheritedRequest) {
	var requests []*request
	for ; len(entries) > 0 && len(requests) < resumeSliceRequests; entries = entries[1:] {
		switch entry := entries[0]; {
		case entry.hasIntent:
			d.addRequest(entry.request)
			d.complete(entry.request, &pb.Error{Code: pb.CodeEffectUnknown, Message: fmt.Sprintf(
				"the leader changed while at_most_once stage %q may have been running", d.stages[entry.stage].Name)})
		case !entry.isTaken:
			requests = append(requests, entry.request)
		}
	}
	d.resumeRequests(requests)
	if len(entries) > 0 {
		d.post(func() { d.resumeInSlices(entries) })
	}
}

func (d *dispatcher) resumeRequests(requests []*request) {
	for chunk := range slices.Chunk(requests, rebuildChunkSize) {
		d.receiveHandoff(handoff{added: chunk, released: chunk})
	}
}

// adoptBatches takes over the batches that a joining worker holds. held may be nil.
func (d *dispatcher) adoptBatches(s *workerSession, held *wire.HeldBatches) {
	for _, inherited := range d.inheritedBatches[s.hello.Incarnation] {
		if !slices.Contains(held.GetIds(), inherited.id) || inherited.stage != s.scheduled.Stage {
			d.resumeRequests(inherited.requests)
			continue
		}
		prefetchProgress(inherited.requests)
		items := make([]*scheduler.Request, len(inherited.requests))
		for index, r := range inherited.requests {
			d.addRequest(r)
			r.prepareStage()
			items[index] = &r.scheduled
		}
		scheduled := d.scheduler.Adopt(d.now, s.scheduled, items, toDuration(held.ElapsedUs))
		s.batches = append(s.batches, &batch{scheduled: scheduled, adoptedID: inherited.id})
	}
	delete(d.inheritedBatches, s.hello.Incarnation)
}

// releaseInheritedBatches queues the requests of the batches whose workers have not joined.
func (d *dispatcher) releaseInheritedBatches() {
	for _, batches := range d.inheritedBatches {
		for _, inherited := range batches {
			d.resumeRequests(inherited.requests)
		}
	}
	clear(d.inheritedBatches)
}

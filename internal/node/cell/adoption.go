package cell

import (
	"fmt"
	"maps"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// This file runs on the dispatcher's loop. It gives the scheduler the requests of
// earlier terms.

const (
	// resumeSliceRequests are enqueued at a time, so that the most urgent ones do not wait for all.
	resumeSliceRequests = 2048
)

// inherit runs before the loop's first event.
func (d *dispatcher) inherit(inherited *inheritance, _ *wire.Handover) {
	var groups [][]*inheritedRequest
	for _, dueTime := range slices.Sorted(maps.Keys(inherited.byDueTime)) {
		groups = append(groups, inherited.byDueTime[dueTime])
	}
	d.resumeInSlices(slices.Concat(groups...))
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

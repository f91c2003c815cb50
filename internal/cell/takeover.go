package cell

import (
	"fmt"
	"slices"
	"sync"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ledger"
	"example.com/vireo/internal/prefetch"
	"example.com/vireo/internal/slot"
	"example.com/vireo/internal/wire"
)

// A cell serves nothing while its new leader rebuilds the unfinished requests, so
// several goroutines do it, a chunk at a time with overlapping cache misses.
const (
	rebuilderCount   = 4
	rebuildChunkSize = 64
)

// recoverRequests resumes the requests of earlier terms at their checkpoints.
// Without a known clock the outage may have been of any length, so every
// deadline counts as passed.
func (l *leader) recoverRequests(unfinished []ledger.Unfinished, isClockKnown bool) {
	requests := make([]*request, len(unfinished))
	var rebuilders sync.WaitGroup
	for rebuilder := range rebuilderCount {
		rebuilders.Go(func() {
			for start := rebuilder * rebuildChunkSize; start < len(unfinished); start += rebuilderCount * rebuildChunkSize {
				chunk := unfinished[start:min(start+rebuildChunkSize, len(unfinished))]
				prefetchUnfinished(chunk)
				for index, logged := range chunk {
					requests[start+index] = l.rebuildRequest(logged, isClockKnown)
				}
			}
		})
	}
	l.index.byDigest = make(map[slot.Digest]*request, len(unfinished))
	rebuilders.Wait()

	for chunk := range slices.Chunk(requests, rebuildChunkSize) {
		prefetchRequests(chunk)
		for _, r := range chunk {
			l.track(r, r.stream, r.dueAt, 0)
		}
	}
	for index, logged := range unfinished {
		if logged.HasIntent {
			l.complete(requests[index], nil, &pb.Error{Code: pb.CodeEffectUnknown, Message: fmt.Sprintf(
				"the leader changed while at_most_once stage %q may have been running", l.chain.Stages[logged.IntentStage].Name)})
		} else {
			l.handoff.released = append(l.handoff.released, requests[index])
		}
	}
}

// rebuildRequest does not modify the leader.
func (l *leader) rebuildRequest(logged ledger.Unfinished, isClockKnown bool) *request {
	r := newRequest(logged.Accept, len(l.chain.Stages))
	r.state, r.retry, r.stream = stateAccepted, logged.Retry, l.streamIndexes[r.content.Stream]
	if checkpoint := logged.Checkpoint; checkpoint != nil {
		r.stage, r.checkpointStage = int(checkpoint.Stage), int(checkpoint.Stage)
		r.input, r.output = checkpoint.Input, checkpoint.Input
		r.timings = r.timings[:wire.UnpackTimings(r.timingStorage, checkpoint.Timings)]
	}
	if r.dueAt = toDuration(logged.Accept.DueClockUs) - l.clockOffset; !isClockKnown {
		r.dueAt = min(r.dueAt, l.now-1)
	}
	return r
}

// prefetchUnfinished takes a pass for each level of pointers.
func prefetchUnfinished(chunk []ledger.Unfinished) {
	for _, logged := range chunk {
		prefetch.Object(logged)
	}
	for _, logged := range chunk {
		prefetch.Object(logged.Accept)
		if logged.Checkpoint != nil {
			prefetch.Object(logged.Checkpoint)
		}
	}
	for _, logged := range chunk {
		prefetch.Object(logged.Accept.Request)
	}
}

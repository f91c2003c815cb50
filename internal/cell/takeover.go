package cell

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ledger"
	"example.com/vireo/internal/prefetch"
	"example.com/vireo/internal/slot"
)

// A cell serves nothing while its new leader rebuilds the unfinished requests, so
// several goroutines do it, a chunk at a time with overlapping cache misses.
const (
	rebuilderCount   = 4
	rebuildChunkSize = 64
)

// recoverRequests resumes the requests of earlier terms at their checkpoints.
// The outage before clockLostTerm may have been of any length, so every deadline
// from before it counts as passed.
func (l *leader) recoverRequests(unfinished ledger.UnfinishedList, clockLostTerm uint64) error {
	requests := make([]*request, len(unfinished))
	var rebuilders errgroup.Group
	for rebuilder := range rebuilderCount {
		rebuilders.Go(func() error {
			for start := rebuilder * rebuildChunkSize; start < len(unfinished); start += rebuilderCount * rebuildChunkSize {
				chunk := unfinished[start:min(start+rebuildChunkSize, len(unfinished))]
				for _, logged := range chunk {
					prefetch.Slice(logged.Accept)
					prefetch.Slice(logged.Checkpoint)
				}
				for index := range chunk {
					logged, err := chunk.Decode(index)
					if err != nil {
						return err
					}
					requests[start+index] = l.rebuildRequest(logged, chunk[index].Accept, clockLostTerm)
				}
			}
			return nil
		})
	}
	l.index.byDigest = make(map[slot.Digest]*request, len(unfinished))
	if err := rebuilders.Wait(); err != nil {
		return err
	}

	for chunk := range slices.Chunk(requests, rebuildChunkSize) {
		prefetchRecords(chunk)
		for _, r := range chunk {
			l.track(r)
		}
	}
	for index, logged := range unfinished {
		if logged.HasIntent {
			// The dispatcher has not started, so this goroutine may use it.
			l.dispatcher.complete(requests[index], &pb.Error{Code: pb.CodeEffectUnknown, Message: fmt.Sprintf(
				"the leader changed while at_most_once stage %q may have been running", l.chain.Stages[logged.IntentStage].Name)})
		} else {
			l.handoff.released = append(l.handoff.released, requests[index])
		}
	}
	return nil
}

// rebuildRequest does not modify the leader.
func (l *leader) rebuildRequest(logged ledger.Unfinished, encodedAccept []byte, clockLostTerm uint64) *request {
	r := newRequest(logged.Accept, encodedAccept, len(l.chain.Stages))
	r.state, r.retry = stateAccepted, logged.Retry
	if checkpoint := logged.Checkpoint; checkpoint != nil {
		r.stage, r.checkpointStage = int(checkpoint.Stage), int(checkpoint.Stage)
		r.input, r.timings = checkpoint.Input, append(r.timings, checkpoint.Timings...)
	}
	dueAt := toDuration(logged.Accept.DueClockUs) - l.clockOffset
	if logged.Accept.Id.Term < clockLostTerm {
		dueAt = min(dueAt, l.now-1)
	}
	r.assignStream(l.streamIndexes[logged.Accept.Request.Stream], dueAt, 0)
	return r
}

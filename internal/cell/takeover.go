package cell

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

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
func (l *leader) recoverRequests(unfinished ledger.UnfinishedList, isClockKnown bool) error {
	requests := make([]*request, len(unfinished))
	var rebuilders errgroup.Group
	for rebuilder := range rebuilderCount {
		rebuilders.Go(func() error {
			for start := rebuilder * rebuildChunkSize; start < len(unfinished); start += rebuilderCount * rebuildChunkSize {
				chunk := unfinished[start:min(start+rebuildChunkSize, len(unfinished))]
				for _, logged := range chunk {
					prefetch.Bytes(logged.Accept)
					prefetch.Bytes(logged.Checkpoint)
				}
				for index := range chunk {
					logged, err := chunk.Decode(index)
					if err != nil {
						return err
					}
					requests[start+index] = l.rebuildRequest(logged, isClockKnown)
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
	return nil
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

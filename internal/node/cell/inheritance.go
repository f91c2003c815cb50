package cell

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/sys/prefetch"
)

// A cell serves nothing while its new leader rebuilds the unfinished requests, so
// several goroutines do it, a chunk at a time with overlapping cache misses.
const (
	rebuilderCount   = 6
	rebuildChunkSize = 64
	// dueTimeStep is the precision with which requests are resumed in order of urgency.
	dueTimeStep = 8 * time.Millisecond
)

// inheritance holds the ledger's unfinished requests, at their checkpoints, in the
// form that a leader needs. One goroutine at a time uses it.
type inheritance struct {
	node *Node
	// clockOffset converts the node's clock to the log clock.
	clockOffset time.Duration
	// The outage before clockLostTerm may have been of any length, so every deadline
	// from before it counts as passed.
	clockLostTerm uint64

	byID     map[ledger.RequestKey]*inheritedRequest
	byDigest map[slot.Digest]*request
	// byDueTime groups the requests by due time, truncated to dueTimeStep. It keeps finished ones.
	byDueTime map[time.Duration][]*inheritedRequest
}

// inheritedRequest is small, so that a search does not miss the cache on each request.
type inheritedRequest struct {
	request *request
	// stage is that of the intent if there is one, and otherwise that of the checkpoint.
	stage     uint32
	hasIntent bool
	// isTaken is set once the request has finished or is known to be at a worker.
	isTaken bool
}

// update applies the ledger's changes since the previous call. After the last one,
// the store holds the outcome of every request that has been applied and is missing here.
func (i *inheritance) update(isLast bool) error {
	changes, isComplete, err := i.node.ledger.TakeChanges(isLast)
	if err != nil {
		return err
	}
	if isComplete {
		i.byID, i.byDigest = make(map[ledger.RequestKey]*inheritedRequest, len(changes)), make(map[slot.Digest]*request, len(changes))
		i.byDueTime = map[time.Duration][]*inheritedRequest{}
	}
	// Neither the chain's stages nor the indexes of its streams ever change.
	chain, entries := i.node.ledger.Chain(), make([]inheritedRequest, len(changes))
	builder := requestBuilder{inheritance: i, now: i.node.getTime(), stageCount: len(chain.GetStages()), streamIndexes: indexStreams(chain)}
	var rebuilders errgroup.Group
	for start, step := 0, max(len(changes)/rebuilderCount+1, rebuildChunkSize); start < len(changes); start += step {
		end := min(start+step, len(changes))
		rebuilders.Go(func() error { return builder.rebuildRequests(changes[start:end], entries[start:end]) })
	}
	if err := rebuilders.Wait(); err != nil {
		return err
	}
	for index := range changes {
		if changes[index].Request.Accept == nil {
			i.remove(changes[index].Key)
		}
	}
	for index := range entries {
		if entries[index].request != nil {
			i.add(changes[index].Key, &entries[index])
		}
	}
	return nil
}

func (i *inheritance) add(key ledger.RequestKey, entry *inheritedRequest) {
	r := entry.request
	i.byID[key], i.byDigest[r.digest] = entry, r
	dueTime := r.dueAt.Truncate(dueTimeStep)
	i.byDueTime[dueTime] = append(i.byDueTime[dueTime], entry)
}

func (i *inheritance) remove(key ledger.RequestKey) {
	if entry := i.byID[key]; entry != nil {
		delete(i.byID, key)
		delete(i.byDigest, entry.request.digest)
		*entry = inheritedRequest{isTaken: true}
	}
}

// requestBuilder is shared by the goroutines of one update.
type requestBuilder struct {
	*inheritance
	now           time.Duration
	stageCount    int
	streamIndexes map[string]int
}

// rebuildRequests updates the known requests among changes in place, and puts each
// new one in the corresponding element of newEntries.
func (b *requestBuilder) rebuildRequests(changes []ledger.Change, newEntries []inheritedRequest) error {
	var decoder ledger.UnfinishedDecoder
	var entries [rebuildChunkSize]*inheritedRequest
	for chunk := range slices.Chunk(changes, rebuildChunkSize) {
		for index := range chunk {
			prefetch.Slice(chunk[index].Request.Accept)
			prefetch.Slice(chunk[index].Request.Checkpoint)
			if entries[index] = b.byID[chunk[index].Key]; entries[index] == nil {
				entries[index] = &newEntries[index]
			}
		}
		for index := range chunk {
			if saved := &chunk[index].Request; saved.Accept != nil {
				logged, err := decoder.Decode(saved)
				if err != nil {
					return err
				}
				b.rebuildRequest(entries[index], logged, saved.Accept)
			}
		}
		newEntries = newEntries[len(chunk):]
	}
	return nil
}

func (b *requestBuilder) rebuildRequest(entry *inheritedRequest, logged ledger.Unfinished, encodedAccept []byte) {
	r := entry.request
	if r == nil {
		r = newRequest(logged.Accept, encodedAccept, b.stageCount)
		dueAt := toDuration(logged.Accept.DueClockUs) - b.clockOffset
		if logged.Accept.Id.Term < b.clockLostTerm {
			dueAt = min(dueAt, b.now-1)
		}
		r.assignStream(b.streamIndexes[logged.Accept.Request.Stream], dueAt, 0)
		r.state = stateAccepted
	}
	r.retry = logged.Retry
	if checkpoint := logged.Checkpoint; checkpoint != nil {
		r.stage, r.checkpointStage = int(checkpoint.Stage), int(checkpoint.Stage)
		r.input, r.timings = checkpoint.Input, append(r.timings[:0], checkpoint.Timings...)
	}
	*entry = inheritedRequest{request: r, stage: uint32(r.stage)}
	if logged.HasIntent {
		entry.hasIntent, entry.stage = true, logged.IntentStage
	}
}

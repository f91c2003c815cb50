package cell

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/prefetch"
)

const (
	handoverPollInterval  = 2 * time.Millisecond
	handoverSliceRequests = 4096
)

// handOver moves the leadership to another member without repeating any work. It
// checkpoints every request where it stands, waits for the at_most_once batches,
// which the next leader could only fail, and leaves the other batches to that leader.
func (l *leader) handOver(ctx context.Context) error {
	if err := l.checkpointAllRequests(ctx); err != nil {
		return err
	}
	for isReady := false; !isReady; time.Sleep(handoverPollInterval) {
		exposedBatches, err := runAndCommit(ctx, l, (*dispatcher).withholdIntents)
		if err != nil {
			return err
		}
		isReady = exposedBatches == 0
	}
	// The results that are already on their way here are logged during this commit.
	if _, err := call(ctx, l, func(finish func(struct{}, error)) {
		askDispatcher(l, (*dispatcher).stopDispatching, func(handover []byte) {
			l.awaitCommit(func() { finish(struct{}{}, nil) }).Handover = handover
		})
	}); err != nil {
		return err
	}
	l.isTransferring.Store(true)
	return l.node.log.TransferLeadership(ctx)
}

// leaveForReplacement ends the term even if the handover fails, because a leader
// that has begun one withholds batches.
func (l *leader) leaveForReplacement() {
	ctx, cancel := context.WithTimeout(l.node.running, handoverTimeout)
	defer cancel()
	if err := l.handOver(ctx); err != nil {
		l.node.logger.Warn("resigning without a leadership transfer", "error", err)
		l.node.log.Resign(l.term)
	}
}

// checkpointAllRequests returns once every request has a checkpoint at its current
// stage, and keeps it so. It logs one slice per commit: all at once would stall
// this leader's loop, and leave the next leader a backlog to apply before it serves.
func (l *leader) checkpointAllRequests(ctx context.Context) error {
	requests, err := call(ctx, l, func(finish func([]*request, error)) {
		l.dispatcher.post(func() { l.dispatcher.checkpointsEveryStage = true })
		l.logModel()
		// IsBeginning keeps the encoding from being empty, which would mean no handover.
		l.proposals.open(l.now, 0).entry.Handover = encodeHandover(&wire.Handover{IsBeginning: true})
		finish(slices.Collect(maps.Values(l.index.byDigest)), nil)
	})
	if err != nil {
		return err
	}
	for slice := range slices.Chunk(requests, handoverSliceRequests) {
		if _, err := runAndCommit(ctx, l, func(d *dispatcher) struct{} { d.checkpointRequests(slice); return struct{}{} }); err != nil {
			return err
		}
	}
	return nil
}

// runAndCommit runs step on the dispatcher's loop, and returns its result once every
// record that the dispatcher has reported up to then is committed.
func runAndCommit[T any](ctx context.Context, l *leader, step func(*dispatcher) T) (T, error) {
	return call(ctx, l, func(finish func(T, error)) {
		askDispatcher(l, step, func(result T) { l.awaitCommit(func() { finish(result, nil) }) })
	})
}

func (d *dispatcher) checkpointRequests(requests []*request) {
	prefetchProgress(requests)
	for _, r := range requests {
		if !r.hasEnded && r.stage > r.checkpointStage {
			d.checkpoint(r, false)
		}
	}
}

// withholdIntents leaves further at_most_once batches to the next leader.
func (d *dispatcher) withholdIntents() (exposedBatches int) {
	d.withholdsIntents = true
	return d.exposedBatches
}

// stopDispatching has the workers hold their results for the next leader, and
// returns the encoded wire.Handover that tells it of their batches.
func (d *dispatcher) stopDispatching() []byte {
	d.hasStopped = true
	handover, workers := &wire.Handover{}, slices.Collect(maps.Keys(d.workers))
	d.leader.node.tasks.Go(func() {
		for _, s := range workers {
			s.peer.send(&wire.ToWorker{HoldResults: true})
		}
	})
	for _, s := range workers {
		for _, b := range s.batches {
			if b.state == batchSent && b.adoptedID == 0 {
				handover.Batches = append(handover.Batches, describeBatch(s, b.scheduled))
			}
		}
	}
	return encodeHandover(handover)
}

func encodeHandover(handover *wire.Handover) []byte {
	encoded, _ := handover.MarshalVT() // it has no field that can fail
	return encoded
}

func describeBatch(s *workerSession, scheduled *scheduler.Batch) *wire.RunningBatch {
	running := &wire.RunningBatch{
		WorkerIncarnation: s.hello.Incarnation, Id: scheduled.ID, Stage: uint32(scheduled.Stage),
		Terms: make([]uint64, len(scheduled.Items)), Sequences: make([]uint64, len(scheduled.Items)),
	}
	for _, item := range scheduled.Items {
		prefetch.Object(item.Request)
	}
	for _, item := range scheduled.Items {
		prefetch.Object(&getRequest(item.Request).id)
	}
	for index, item := range scheduled.Items {
		id := &getRequest(item.Request).id
		running.Terms[index], running.Sequences[index] = id.Term, id.Sequence
	}
	return running
}

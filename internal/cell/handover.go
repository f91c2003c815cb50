package cell

import (
	"context"
	"maps"
	"slices"
	"time"
)

const (
	handoverPollInterval  = 2 * time.Millisecond
	handoverSliceRequests = 4096
)

// handOver moves the leadership to another member at the cost of the batches
// that are running. It checkpoints every request where it stands, and waits for
// the at_most_once batches, which the next leader could only fail.
func (l *leader) handOver(ctx context.Context) error {
	if err := l.checkpointAllRequests(ctx); err != nil {
		return err
	}
	for isReady := false; !isReady; time.Sleep(handoverPollInterval) {
		var err error
		isReady, err = call(ctx, l, func(finish func(bool, error)) {
			askDispatcher(l, (*dispatcher).withholdIntents, func(exposedBatches int) {
				l.awaitCommit(func() { finish(exposedBatches == 0, nil) })
			})
		})
		if err != nil {
			return err
		}
	}
	l.isTransferring.Store(true)
	return l.node.log.TransferLeadership(ctx, "")
}

// leaveForReplacement ends the term even if the handover fails, because a leader
// that has begun one withholds at_most_once batches.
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
		finish(slices.Collect(maps.Values(l.index.byDigest)), nil)
	})
	if err != nil {
		return err
	}
	for slice := range slices.Chunk(requests, handoverSliceRequests) {
		if _, err := call(ctx, l, func(finish func(struct{}, error)) {
			askDispatcher(l, func(d *dispatcher) struct{} { d.checkpointRequests(slice); return struct{}{} }, func(struct{}) {
				l.awaitCommit(func() { finish(struct{}{}, nil) })
			})
		}); err != nil {
			return err
		}
	}
	return nil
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

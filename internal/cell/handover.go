package cell

import (
	"context"
	"time"
)

const handoverPollInterval = 2 * time.Millisecond

// handOver moves the leadership to another member at the cost of the batches
// that are running. It checkpoints every request where it stands, and waits for
// the at_most_once batches, which the next leader could only fail.
func (l *leader) handOver(ctx context.Context) error {
	l.post(l.checkpointAllRequests)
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
	return l.node.log.TransferLeadership(ctx)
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

func (l *leader) checkpointAllRequests() {
	l.isHandingOver = true
	for _, r := range l.index.byDigest {
		if r.outcome == nil && len(r.timings) > r.checkpointStage {
			l.logCheckpoint(r)
		}
	}
	l.logModel()
}

// withholdIntents leaves further at_most_once batches to the next leader.
func (d *dispatcher) withholdIntents() (exposedBatches int) {
	d.isHandingOver = true
	return d.exposedBatches
}

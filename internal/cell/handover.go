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
			hasExposedBatches := l.exposedBatches > 0
			l.awaitCommit(func() { finish(!hasExposedBatches, nil) })
		})
		if err != nil {
			return err
		}
	}
	return l.node.log.TransferLeadership(ctx)
}

func (l *leader) checkpointAllRequests() {
	l.isHandingOver = true
	for _, r := range l.index.byDigest {
		if r.outcome == nil && r.stage > r.checkpointStage {
			l.logCheckpoint(r)
		}
	}
	l.modelLoggedAt = l.now - modelInterval
}

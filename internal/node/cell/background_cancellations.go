package cell

import (
	"fmt"

	"golang.org/x/sync/semaphore"

	"example.com/vireo/internal/protocol/wire"
)

// The cancellation of a queued request reads and logs its accept, whose size no gateway knows, so no credit covers it.
// This file passes such cancellations to the event loop in rounds, at the rate at which the log commits them.

// maxCancellationBytes bounds the accepts that cancellations have read and the log has not committed. One larger accept
// passes alone. Heartbeats and the entries of other requests wait behind them.
const maxCancellationBytes = 512 << 10

// cancellationLimits is shared by all gateways. Any goroutine may use it.
type cancellationLimits struct {
	lookupSlots, uncommittedBytes *semaphore.Weighted
}

func newCancellationLimits() cancellationLimits {
	return cancellationLimits{semaphore.NewWeighted(lookupGoroutines), semaphore.NewWeighted(maxCancellationBytes)}
}

func (l *leader) isQueueCancellation(submission *wire.Submission) bool {
	return submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_CANCEL && l.hasQueue(submission)
}

// receiveCancellations is receiveSubmissions for a batch of cancellations.
func (l *leader) receiveCancellations(batch *submissionBatch) {
	select {
	case <-l.storeIsCurrent:
	case <-l.ctx.Done():
		return
	}
	for remaining := batch.listContents(); len(remaining) > 0; {
		// A full round takes at least half of the limit, so the next one is measured and then waits for that commit.
		count, sizeBytes, err := l.node.ledger.MeasureQueued(remaining, maxCancellationBytes/2)
		if err != nil {
			l.node.stop(fmt.Errorf("look up cancelled requests: %w", err))
			return
		}
		round := new(*batch)
		round.submissions, round.cancellationBytes = batch.submissions[:count], min(sizeBytes, maxCancellationBytes)
		batch.submissions, remaining = batch.submissions[count:], remaining[count:]
		if round.cancellationBytes > 0 && l.cancellations.uncommittedBytes.Acquire(l.ctx, round.cancellationBytes) != nil {
			return
		}
		l.receiveSubmissions(round)
	}
}

// releaseCancellationBytes frees sizeBytes of the limit once the records of the present event have committed.
func (l *leader) releaseCancellationBytes(sizeBytes int64) {
	if sizeBytes > 0 {
		l.awaitRecords(func() { l.cancellations.uncommittedBytes.Release(sizeBytes) })
	}
}

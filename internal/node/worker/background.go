package worker

import (
	"context"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// maxBackgroundBatches bounds the outputs of a slot that wait in memory, and the results that a long outage of the store can lose.
const maxBackgroundBatches = 4

// FinishInBackground delays the result of the batch of ctx until finish, which may modify that result, has returned.
// The worker calls finish after the executor has returned, and runs further batches meanwhile.
func FinishInBackground(ctx context.Context, finish func(context.Context)) {
	findCall(ctx).execution.finish = finish
}

// sendResultInBackground blocks while maxBackgroundBatches others are unfinished. The shard releases the slot only after the result.
func (l *slot) sendResultInBackground(ctx context.Context, execution *Execution, startedAt time.Duration, result *wire.BatchResult) {
	ctx, cancel := context.WithCancel(ctx)
	go execution.sendReports(ctx)
	go func() {
		defer cancel()
		execution.finish(ctx)
		l.sendResult(time.Since(l.startTime), startedAt, execution.queued, result)
	}()
	select {
	case l.backgroundBatches <- struct{}{}:
		context.AfterFunc(ctx, func() { <-l.backgroundBatches })
		l.update(func() { l.core.EndEpoch(l.index) })
	case <-ctx.Done():
	}
}

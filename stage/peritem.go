package stage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"time"

	"example.com/vireo/internal/node/worker"
)

// itemTimeoutGrace is how long after the stage's timeout PerItem waits for its running items to return.
const itemTimeoutGrace = 100 * time.Millisecond

// errItemStillRunning makes the replica exit once it has sent the batch's other results.
var errItemStillRunning = fmt.Errorf("%w: %w", ErrBatchTimeout, ErrItemTimeout)

type indexedResult struct {
	index int
	Result
}

// PerItem returns a Handler for a stage that gains nothing from batching. It
// calls handleItem for up to concurrency items at a time. A panic or a timeout leaves
// only its own item in doubt.
//
// It starts no item in the second half of the time that ctx has left, so that a slow item
// cannot make the next one time out, nor after an error that has RetryAfter or
// ErrUnavailable. Those items get ErrNotStarted, as do expired ones.
func PerItem(concurrency int, handleItem func(ctx context.Context, item Item) Result) Handler {
	return HandlerFunc(func(ctx context.Context, items []Item) ([]Result, error) {
		deadline, hasDeadline := ctx.Deadline()
		lastStartTime := deadline.Add(-time.Until(deadline) / 2)
		var timedOut, graceEnded <-chan time.Time
		if hasDeadline {
			timedOut = time.After(time.Until(deadline))
		}
		results := slices.Repeat([]Result{{Err: ErrNotStarted}}, len(items))
		finished := make(chan indexedResult, len(items))
		startedCount, mayStart := 0, true
		for finishedCount := 0; ; {
			for ; mayStart && startedCount < min(len(items), finishedCount+min(max(concurrency, 1), len(items))); startedCount++ {
				index := startedCount
				results[index].Err = errItemStillRunning
				go func() { finished <- indexedResult{index, runItem(ctx, items[index], handleItem)} }()
			}
			if finishedCount == startedCount {
				return results, nil
			}
			select {
			case result := <-finished:
				finishedCount++
				results[result.index] = result.Result
				mayStart = mayStart && !isServiceError(result.Err) && (!hasDeadline || time.Now().Before(lastStartTime))
			case <-timedOut:
				graceEnded = time.After(itemTimeoutGrace) // in full also after a pause of the process
			case <-graceEnded:
				return results, nil
			}
		}
	})
}

func runItem(ctx context.Context, item Item, handleItem func(context.Context, Item) Result) (result Result) {
	if item.hasExpired() {
		return Result{Err: ErrNotStarted}
	}
	defer recoverPanic(slog.Default(), &result.Err)
	result = handleItem(ctx, item)
	switch {
	case !errors.Is(worker.GetContextError(ctx), context.DeadlineExceeded):
		return result
	case wasStarted(result):
		return Result{Err: ErrItemTimeout} // an interrupted function may return a partial output
	default:
		return Result{Err: errors.Join(result.Err, ctx.Err())}
	}
}

// isServiceError reports whether err says that further items would fail too.
func isServiceError(err error) bool {
	_, hasDelay := errors.AsType[retryAfterError](err)
	return hasDelay || errors.Is(err, ErrUnavailable)
}

// recoverPanic, when deferred, turns a panic into an error in doubt. The panic's
// value may hold any request's payload, so only its type is reported.
func recoverPanic(logger *slog.Logger, err *error) {
	if value := recover(); value != nil {
		logger.Error("the handler panicked", "type", fmt.Sprintf("%T", value), "stack", string(debug.Stack()))
		*err = InDoubt(fmt.Errorf("handler panicked: %T", value))
	}
}

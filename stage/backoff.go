package stage

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

const (
	// Without a stated delay, the backoff doubles with each attempt of an item, from initialBackoff to 3.2 s.
	initialBackoff  = 100 * time.Millisecond
	maxBackoffShift = 5
	// maxBackoff keeps one answer from stopping a replica for hours.
	maxBackoff = time.Minute
	// minHoldTime bounds the rate at which a replica that is backing off returns batches.
	minHoldTime = 10 * time.Millisecond
)

// backoff is the period after a RetryAfter error, in which a replica calls no handler.
type backoff struct{ endTime time.Time }

func (b *backoff) isActive() bool { return !b.endTime.IsZero() && time.Now().Before(b.endTime) }

// observeError extends the backoff if err has RetryAfter. attempt counts from 1.
func (b *backoff) observeError(err error, attempt int) {
	cause, hasDelay := errors.AsType[retryAfterError](err)
	if !hasDelay {
		return
	}
	delay := min(cause.delay, maxBackoff)
	if delay <= 0 {
		delay = initialBackoff << min(max(attempt-1, 0), maxBackoffShift)
		delay += rand.N(delay / 2)
	}
	if endTime := time.Now().Add(delay); endTime.After(b.endTime) {
		b.endTime = endTime
	}
}

// holdResult delays a result until the backoff ends, because the dispatcher gives a returned
// item to any replica at once, and replicas may share a service. It does not delay an item
// that has finished. It uses at most half of the time that ctx has left, and leaves an item
// half of its budget for another replica.
func (b *backoff) holdResult(ctx context.Context, result *wire.BatchResult, budgetsUs []int64, arrivalTime time.Time) {
	if !b.isActive() {
		return
	}
	holdTime := time.Until(b.endTime)
	for item, status := range result.Statuses {
		if status != wire.ItemStatus_ITEM_STATUS_DEFERRED && status != wire.ItemStatus_ITEM_STATUS_UNSTARTED {
			return
		}
		if budget := wire.FromMicroseconds(budgetsUs[item]) - time.Since(arrivalTime); budget > 0 {
			holdTime = min(holdTime, max(budget/2, minHoldTime))
		}
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		holdTime = min(holdTime, time.Until(deadline)/2)
	}
	select {
	case <-time.After(holdTime):
	case <-ctx.Done():
	}
}

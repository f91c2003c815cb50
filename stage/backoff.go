package stage

import (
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
)

// backoff is the period after a RetryAfter error, in which a replica calls no handler unless its dispatcher ends it.
type backoff struct {
	endTime time.Time
	// epoch is that of the last batch.
	epoch uint64
}

// observeBatch also ends the backoff in a new epoch. That shard can only learn from a call which stream the delay is for.
func (b *backoff) observeBatch(batch *wire.Batch) {
	if batch.EndsBackoff || batch.Epoch != b.epoch {
		*b = backoff{epoch: batch.Epoch}
	}
}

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

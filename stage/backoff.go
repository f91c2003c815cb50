package stage

import (
	"errors"
	"maps"
	"math/rand/v2"
	"strings"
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
	// endOfStream has the end of the delay that each stream's items have asked for. It outlasts an early end of the backoff.
	endOfStream map[string]time.Time
	// epoch is that of the last batch.
	epoch uint64
}

// observeBatch also ends the backoff in a new epoch, whose shard has not seen which stream the delay is for.
func (b *backoff) observeBatch(batch *wire.Batch) {
	if batch.EndsBackoff || batch.Epoch != b.epoch {
		b.endTime, b.epoch = time.Time{}, batch.Epoch
	}
}

func (b *backoff) clone() backoff { return backoff{b.endTime, maps.Clone(b.endOfStream), b.epoch} }

// restore forgets the delays since saved was cloned. Those of a batch with IsDeferredRetry apply to no other item.
func (b *backoff) restore(saved backoff) { *b = saved }

// resumeForItems restarts a backoff that has ended early if the stream of one of items is still delayed.
// It returns the indexes of those items.
func (b *backoff) resumeForItems(items []Item) (delayed []uint32) {
	if b.isActive() || !b.delaysAnyStream() {
		return nil
	}
	for index := range items {
		if endTime, isDelayed := b.endOfStream[items[index].Stream]; isDelayed {
			b.endTime, delayed = selectLater(b.endTime, endTime), append(delayed, uint32(index))
		}
	}
	return delayed
}

// delaysAnyStream also forgets the delays that have passed.
func (b *backoff) delaysAnyStream() bool {
	maps.DeleteFunc(b.endOfStream, func(_ string, endTime time.Time) bool { return time.Until(endTime) <= 0 })
	return len(b.endOfStream) > 0
}

func (b *backoff) isActive() bool { return !b.endTime.IsZero() && time.Now().Before(b.endTime) }

// observeError extends the backoff if err, the error of item, has RetryAfter.
func (b *backoff) observeError(err error, item *Item) {
	cause, hasDelay := errors.AsType[retryAfterError](err)
	if !hasDelay {
		return
	}
	delay := min(cause.delay, maxBackoff)
	if delay <= 0 {
		delay = initialBackoff << min(max(item.Attempt-1, 0), maxBackoffShift)
		delay += rand.N(delay / 2)
	}
	if b.endOfStream == nil {
		b.endOfStream = map[string]time.Time{}
	}
	endTime := time.Now().Add(delay)
	b.endTime = selectLater(b.endTime, endTime)
	b.endOfStream[strings.Clone(item.Stream)] = selectLater(b.endOfStream[item.Stream], endTime) // the name aliases a whole batch
}

func selectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

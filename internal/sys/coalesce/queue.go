// Package coalesce turns items from many goroutines into batches for one
// consumer, because a message costs far more CPU than an item in it.
//
// Items keep their order. A lone item is delivered at once; only while items
// arrive faster than the consumer takes them does a batch wait to grow. An item
// can also allow a longer interval after the previous batch; the shortest applies.
package coalesce

import (
	"context"
	"math"
	"sync"
	"time"
)

const never = time.Duration(math.MaxInt64)

// Queue does not limit its length: producers bound it by the size that
// GetByteCount reports.
type Queue[T any] struct {
	interval time.Duration
	// timer fires when the next batch is due, unless wake has been signalled instead.
	timer *time.Timer
	wake  chan struct{}

	mutex     sync.Mutex
	items     []T
	sizes     []int
	byteCount int
	// dueAfter counts from takenAt, the time of the last batch with items. It is never while no batch is due.
	dueAfter time.Duration
	takenAt  time.Time
	// maxBytes is that of the last Take.
	maxBytes int

	// The remaining fields belong to the consumer.
	batch       []T
	nextBatchAt time.Time
}

// NewQueue returns a queue that, under load, yields one batch per interval.
func NewQueue[T any](interval time.Duration) *Queue[T] {
	return &Queue[T]{interval: interval, timer: time.NewTimer(never), wake: make(chan struct{}, 1), dueAfter: never}
}

// Push appends an item of sizeBytes and returns the total size of the queued
// items. It never blocks.
func (q *Queue[T]) Push(item T, sizeBytes int) (byteCount int) {
	return q.PushLingering(item, sizeBytes, 0)
}

// PushLingering is Push for an item that can wait until interval has passed since the last batch with items. A full batch does not wait.
func (q *Queue[T]) PushLingering(item T, sizeBytes int, interval time.Duration) (byteCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
	q.sizes = append(q.sizes, sizeBytes)
	q.byteCount += sizeBytes
	if q.byteCount >= q.maxBytes {
		interval = 0
	}
	q.scheduleLocked(interval)
	return q.byteCount
}

// Wake makes Take return even if the queue is empty.
func (q *Queue[T]) Wake() { q.WakeLingering(0) }

// WakeLingering is Wake with the interval of PushLingering.
func (q *Queue[T]) WakeLingering(interval time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.scheduleLocked(interval)
}

func (q *Queue[T]) scheduleLocked(interval time.Duration) {
	if interval >= q.dueAfter {
		return
	}
	if interval > 0 {
		if delay := interval - time.Since(q.takenAt); delay > 0 {
			q.dueAfter = interval
			q.timer.Reset(delay)
			return
		}
	}
	q.dueAfter = 0
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// GetByteCount returns the total size of the queued items.
func (q *Queue[T]) GetByteCount() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.byteCount
}

// Take waits for Push or Wake and returns the oldest items, stopping at the one
// that reaches maxBytes. The slice is valid until the next call.
func (q *Queue[T]) Take(ctx context.Context, maxBytes int) ([]T, error) {
	clear(q.batch)
	time.Sleep(time.Until(q.nextBatchAt))
	select {
	case <-q.wake:
	case <-q.timer.C:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}

	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.cancelScheduleLocked()
	q.maxBytes = maxBytes
	if len(q.items) > 0 {
		q.takenAt = time.Now()
	}
	count, batchBytes := 0, 0
	for count < len(q.items) && batchBytes < maxBytes {
		batchBytes += q.sizes[count]
		count++
	}
	q.batch = append(q.batch[:0], q.items[:count]...)
	q.byteCount -= batchBytes
	clear(q.items[:count])
	if count < len(q.items) {
		q.items, q.sizes = q.items[count:], q.sizes[count:]
		q.scheduleLocked(0)
		return q.batch, nil
	}
	q.items, q.sizes = q.items[:0], q.sizes[:0]
	if count > 1 {
		q.nextBatchAt = q.takenAt.Add(q.interval)
	}
	return q.batch, nil
}

func (q *Queue[T]) cancelScheduleLocked() {
	q.dueAfter = never
	q.timer.Stop()
	select {
	case <-q.wake:
	default:
	}
}

// TakeAll empties the queue without waiting.
func (q *Queue[T]) TakeAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items, q.sizes, q.byteCount = nil, nil, 0
	return items
}

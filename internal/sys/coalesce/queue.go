// Package coalesce turns items from many goroutines into batches for one
// consumer, because a message costs far more CPU than an item in it.
//
// Items keep their order. A lone item is delivered at once; only while items
// arrive faster than the consumer takes them does a batch wait to grow.
package coalesce

import (
	"context"
	"sync"
	"time"
)

// Queue does not limit its length: producers bound it by the size that
// GetByteCount reports.
type Queue[T any] struct {
	interval time.Duration
	wake     chan struct{}

	mutex     sync.Mutex
	items     []T
	sizes     []int
	byteCount int

	// The remaining fields belong to the consumer.
	batch       []T
	nextBatchAt time.Time
}

// NewQueue returns a queue that, under load, yields one batch per interval.
func NewQueue[T any](interval time.Duration) *Queue[T] {
	return &Queue[T]{interval: interval, wake: make(chan struct{}, 1)}
}

// Push appends an item of sizeBytes and returns the total size of the queued
// items. It never blocks.
func (q *Queue[T]) Push(item T, sizeBytes int) (byteCount int) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	q.sizes = append(q.sizes, sizeBytes)
	q.byteCount += sizeBytes
	isFirst, byteCount := len(q.items) == 1, q.byteCount
	q.mutex.Unlock()
	if isFirst {
		q.Wake()
	}
	return byteCount
}

// Wake makes Take return even if the queue is empty.
func (q *Queue[T]) Wake() {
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
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}

	q.mutex.Lock()
	defer q.mutex.Unlock()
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
		q.Wake()
		return q.batch, nil
	}
	q.items, q.sizes = q.items[:0], q.sizes[:0]
	if count > 1 {
		q.nextBatchAt = time.Now().Add(q.interval)
	}
	return q.batch, nil
}

// TakeAll empties the queue without waiting.
func (q *Queue[T]) TakeAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items, q.sizes, q.byteCount = nil, nil, 0
	return items
}

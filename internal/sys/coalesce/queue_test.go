package coalesce

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyABusyQueueDelaysItsBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue[int](time.Millisecond)
		for _, step := range []struct {
			pushed, expected []int
			delay            time.Duration
		}{
			{[]int{1}, []int{1}, 0},
			{[]int{2, 3}, []int{2, 3}, 0},
			{[]int{4, 5, 6, 7}, []int{4, 5, 6}, time.Millisecond},
			{nil, []int{7}, 0}, // the rest of a full batch does not wait
			{[]int{8}, []int{8}, 0},
		} {
			for _, item := range step.pushed {
				queue.Push(item, 10)
			}
			start := time.Now()
			batch, err := queue.Take(t.Context(), 25)
			if err != nil || !slices.Equal(batch, step.expected) || time.Since(start) != step.delay {
				t.Fatalf("got %v, %v after %v; expected %v after %v", batch, err, time.Since(start), step.expected, step.delay)
			}
		}
		if count := queue.GetByteCount(); count != 0 {
			t.Errorf("the empty queue counts %d bytes", count)
		}
	})
}

func TestTakeReturnsOnWakeAndOnCancellation(t *testing.T) {
	queue := NewQueue[int](0)
	queue.Wake()
	if batch, err := queue.Take(t.Context(), 1); len(batch) != 0 || err != nil {
		t.Errorf("after Wake got %v, %v", batch, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := queue.Take(ctx, 1); !errors.Is(err, context.Canceled) {
		t.Errorf("after cancellation got %v", err)
	}
}

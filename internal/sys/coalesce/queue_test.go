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

func TestTheShortestIntervalOfABatchApplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		queue := NewQueue[int](0)
		for _, step := range []struct {
			name      string
			idleTime  time.Duration
			intervals []time.Duration
			delay     time.Duration
		}{
			{"the first item", 0, []time.Duration{4 * ms}, 0},
			{"an item right after a batch", 0, []time.Duration{4 * ms}, 4 * ms},
			{"a shorter interval", 0, []time.Duration{4 * ms, 2 * ms}, 2 * ms},
			{"the interval counts from the last batch", ms, []time.Duration{3 * ms, 4 * ms}, 2 * ms},
			{"an idle queue", 5 * ms, []time.Duration{4 * ms}, 0},
			{"an item without an interval", 0, []time.Duration{4 * ms, 0}, 0},
			{"a full batch", 0, []time.Duration{4 * ms, 4 * ms, 4 * ms}, 0},
			{"only a wake", 0, nil, 4 * ms},
			{"an item after an empty batch", 0, []time.Duration{4 * ms}, 0},
		} {
			time.Sleep(step.idleTime)
			queue.WakeLingering(4 * ms)
			for _, interval := range step.intervals {
				queue.PushLingering(0, 10, interval)
			}
			start := time.Now()
			batch, err := queue.Take(t.Context(), 25)
			if err != nil || len(batch) != len(step.intervals) || time.Since(start) != step.delay {
				t.Fatalf("%s: got %d items, %v after %v; expected %d after %v", step.name, len(batch), err, time.Since(start), len(step.intervals), step.delay)
			}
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

package scheduler

import (
	"slices"
	"time"

	"example.com/vireo/internal/prefetch"
)

// orderedQueue is a priority queue whose front can be read in order.
type orderedQueue struct {
	// window is sorted by key, and no key in it exceeds a key in backlog.
	window  []heapEntry
	backlog requestHeap
}

func (q *orderedQueue) length() int { return len(q.window) + len(q.backlog) }

func (q *orderedQueue) push(key time.Duration, request *Request, windowSize int) {
	count := len(q.window)
	if (len(q.backlog) > 0 && key >= q.backlog[0].key) || (count >= windowSize && key >= q.window[count-1].key) {
		q.backlog.push(key, request)
		return
	}
	low, high := 0, count
	for low < high {
		if middle := (low + high) / 2; q.window[middle].key <= key {
			low = middle + 1
		} else {
			high = middle
		}
	}
	q.window = slices.Insert(q.window, low, heapEntry{key, request.cost, request})
	if count >= 2*windowSize {
		q.backlog.push(q.window[count].key, q.window[count].request)
		q.window = slices.Delete(q.window, count, count+1)
	}
}

func (q *orderedQueue) refillWindow(windowSize int) {
	oldCount := len(q.window)
	for len(q.window) < windowSize && len(q.backlog) > 0 {
		q.window = append(q.window, q.backlog.pop())
	}
	for _, entry := range q.window[oldCount:] {
		prefetch.Object(entry.request)
	}
}

// removeAll removes the window entries at the ascending indexes.
func (q *orderedQueue) removeAll(indexes []int) {
	if len(indexes) == 0 {
		return
	}
	end := indexes[0]
	for i, index := range indexes {
		next := len(q.window)
		if i+1 < len(indexes) {
			next = indexes[i+1]
		}
		if next > index+1 {
			end += copy(q.window[end:], q.window[index+1:next])
		}
	}
	clear(q.window[end:])
	q.window = q.window[:end]
}

package scheduler

import (
	"slices"
	"time"
)

// orderedQueue is a priority queue whose front can be read in order and removed
// selectively. The front is a sorted array of bounded size; the rest is a heap.
type orderedQueue struct {
	// window is buffer[start:start+len(window)], sorted by order. No order in it
	// exceeds a key in backlog. The free space on both sides lets an insertion
	// move the shorter part.
	window  []windowEntry
	buffer  []windowEntry
	start   int
	backlog RequestHeap
	// slots holds the window's requests, and freeSlots the indexes of its nil elements.
	slots     []*Request
	freeSlots []int
}

// windowEntry has no pointer. An insertion moves hundreds of entries, and during a
// collection each pointer among them would pass through the write barrier.
type windowEntry struct {
	// order is key plus the request's deferral.
	key, order, cost time.Duration
	slot             int
}

// getRequest returns the request at index in the window.
func (q *orderedQueue) getRequest(index int) *Request { return q.slots[q.window[index].slot] }

func (q *orderedQueue) takeSlot(request *Request) int {
	last := len(q.freeSlots) - 1
	if last < 0 {
		q.slots = append(q.slots, request)
		return len(q.slots) - 1
	}
	slot := q.freeSlots[last]
	q.slots[slot], q.freeSlots = request, q.freeSlots[:last]
	return slot
}

func (q *orderedQueue) releaseSlot(slot int) {
	q.slots[slot], q.freeSlots = nil, append(q.freeSlots, slot)
}

func (q *orderedQueue) length() int { return len(q.window) + len(q.backlog) }

// push keeps the window below twice windowSize.
func (q *orderedQueue) push(key time.Duration, request *Request, windowSize int) {
	count, order := len(q.window), key+request.deferral
	if (len(q.backlog) > 0 && order >= q.backlog[0].key) || (count >= windowSize && order >= q.window[count-1].order) {
		q.backlog.Push(order, request)
		return
	}
	low, high := 0, count
	for low < high {
		if middle := (low + high) / 2; q.window[middle].order <= order {
			low = middle + 1
		} else {
			high = middle
		}
	}
	q.insert(low, heapEntry{order, request.cost, request})
	if count+1 >= 2*windowSize {
		q.backlog.Push(q.window[count].order, q.getRequest(count))
		q.releaseSlot(q.window[count].slot)
		q.window = q.window[:count]
	}
}

func (q *orderedQueue) insert(index int, entry heapEntry) {
	count := len(q.window)
	if q.start == 0 || q.start+count == len(q.buffer) {
		q.centerWindow()
	}
	if index < count/2 {
		q.start--
		q.window = q.buffer[q.start : q.start+count+1]
		copy(q.window, q.window[1:index+1])
	} else {
		q.window = q.window[:count+1]
		copy(q.window[index+1:], q.window[index:])
	}
	q.window[index] = windowEntry{entry.key - entry.request.deferral, entry.key, entry.cost, q.takeSlot(entry.request)}
}

// centerWindow leaves at least the window's length free on each side.
func (q *orderedQueue) centerWindow() {
	count := len(q.window)
	if len(q.buffer) < 3*(count+1) {
		q.buffer = make([]windowEntry, 6*(count+1))
	}
	q.start = (len(q.buffer) - count) / 2
	copy(q.buffer[q.start:], q.window)
	q.window = q.buffer[q.start : q.start+count]
}

// refillWindow moves entries from the backlog until the window has windowSize.
func (q *orderedQueue) refillWindow(windowSize int) {
	for len(q.window) < windowSize && len(q.backlog) > 0 {
		q.insert(len(q.window), q.backlog.pop())
	}
}

// removeAll removes the window entries at the ascending indexes. It moves the
// entries before them, which are usually fewer than those after.
func (q *orderedQueue) removeAll(indexes []int) {
	removedCount := 0
	for position, index := range slices.Backward(indexes) {
		q.releaseSlot(q.window[index].slot)
		removedCount++
		first := 0
		if position > 0 {
			first = indexes[position-1] + 1
		}
		if first < index {
			copy(q.window[first+removedCount:], q.window[first:index])
		}
	}
	q.start += removedCount
	q.window = q.window[removedCount:]
}

func (q *orderedQueue) takeAll() (requests []*Request) {
	for index := range q.window {
		requests = append(requests, q.getRequest(index))
	}
	requests = append(requests, q.backlog.TakeAll()...)
	*q = orderedQueue{}
	return requests
}

// updateDeferrals gives every request a new deferral, and leaves the window empty.
func (q *orderedQueue) updateDeferrals(computeDeferral func(*Request) time.Duration) {
	entries := q.backlog
	for index, entry := range q.window {
		entries = append(entries, heapEntry{key: entry.order, request: q.getRequest(index)})
	}
	*q = orderedQueue{}
	for _, entry := range entries {
		key := entry.key - entry.request.deferral
		entry.request.deferral = computeDeferral(entry.request)
		q.backlog.Push(key+entry.request.deferral, entry.request)
	}
}

func (q *orderedQueue) deleteFunc(matches func(*Request) bool) {
	var indexes []int
	for index := range q.window {
		if matches(q.getRequest(index)) {
			indexes = append(indexes, index)
		}
	}
	q.removeAll(indexes)
	q.backlog.DeleteFunc(matches)
}

// sumCostBefore returns the cost of the requests whose order is below limit.
func (q *orderedQueue) sumCostBefore(limit time.Duration) time.Duration {
	return q.backlog.SumCostBefore(limit) + q.sumWindowCostBefore(limit)
}

func (q *orderedQueue) sumWindowCostBefore(limit time.Duration) (sum time.Duration) {
	for _, entry := range q.window {
		if entry.order >= limit {
			break
		}
		sum += entry.cost
	}
	return sum
}

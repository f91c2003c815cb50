package scheduler

import "time"

// heapEntry keeps the key and the cost beside the pointer, so that sifting and
// summing do not load requests.
type heapEntry struct {
	key, cost time.Duration
	request   *Request
}

// RequestHeap is a 4-ary min-heap. container/heap would allocate for each
// entry and call through an interface for each comparison.
type RequestHeap []heapEntry

const heapArity = 4

// Push adds request under key.
func (h *RequestHeap) Push(key time.Duration, request *Request) {
	*h = append(*h, heapEntry{})
	entries := *h
	index := len(entries) - 1
	for index > 0 {
		parent := (index - 1) / heapArity
		if entries[parent].key <= key {
			break
		}
		entries[index] = entries[parent]
		index = parent
	}
	entries[index] = heapEntry{key, request.cost, request}
}

// Peek returns the request with the smallest key.
func (h RequestHeap) Peek() *Request { return h[0].request }

// Pop removes and returns the request with the smallest key.
func (h *RequestHeap) Pop() *Request { return h.pop().request }

// TakeAll removes and returns every request.
func (h *RequestHeap) TakeAll() (requests []*Request) {
	for _, entry := range *h {
		requests = append(requests, entry.request)
	}
	*h = nil
	return requests
}

// DeleteFunc removes the requests that match.
func (h *RequestHeap) DeleteFunc(matches func(*Request) bool) {
	entries := *h
	*h = entries[:0]
	for _, entry := range entries {
		if !matches(entry.request) {
			h.Push(entry.key, entry.request)
		}
	}
	clear(entries[len(*h):])
}

// pop removes the entry with the smallest key, which is h[0].
func (h *RequestHeap) pop() heapEntry {
	entries := *h
	count := len(entries) - 1
	top, moved := entries[0], entries[count]
	entries[count] = heapEntry{}
	*h = entries[:count]
	if count == 0 {
		return top
	}
	index := 0
	for first := 1; first < count; first = index*heapArity + 1 {
		least := first
		for child := first + 1; child < min(first+heapArity, count); child++ {
			if entries[child].key < entries[least].key {
				least = child
			}
		}
		if entries[least].key >= moved.key {
			break
		}
		entries[index] = entries[least]
		index = least
	}
	entries[index] = moved
	return top
}

// SumCostBefore returns the cost of the requests whose key is below limit. It
// visits only those requests and their children.
func (h RequestHeap) SumCostBefore(limit time.Duration) time.Duration { return h.sumSubtree(0, limit) }

func (h RequestHeap) sumSubtree(index int, limit time.Duration) time.Duration {
	if index >= len(h) || h[index].key >= limit {
		return 0
	}
	sum := h[index].cost
	for child := 1; child <= heapArity; child++ {
		sum += h.sumSubtree(index*heapArity+child, limit)
	}
	return sum
}

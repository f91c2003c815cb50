package goruntime

import (
	"context"
	"runtime/metrics"
	"time"
)

const (
	prefaultInterval = 200 * time.Millisecond
	hugePageBytes    = 2 << 20
	// The heap is kept resident for prefaultShare of its goal beyond that goal, up to
	// maxPrefaultBytes. A follower's heap grows by about that much when it starts to lead.
	prefaultShare    = 1.5
	maxPrefaultBytes = 512 << 20
)

// HeapRange holds the ascending addresses of the chunks that Tune advised. The
// runtime fills them in that order.
type HeapRange []uintptr

// Prefault keeps the heap resident ahead of its growth until ctx ends.
//
// The first touch of a huge page takes about 9 ms on a virtual machine whose memory
// is backed on first use. A heap grows when its process has the least time for
// that: in a new leader, or under a backlog. The measurements are in journal/takeover.md.
func (heap HeapRange) Prefault(ctx context.Context) {
	ticker := time.NewTicker(prefaultInterval)
	defer ticker.Stop()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		goalBytes, limitBytes := float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64())
		// The runtime does not count these pages against GOMEMLIMIT, so they get half of it at most.
		heap.populate(int(min(goalBytes+min(prefaultShare*goalBytes, maxPrefaultBytes), limitBytes/2)))
	}
}

// populate starts from the beginning each time, since the runtime returns idle
// pages to the kernel. It takes one page per call, because a call blocks the process's mmap.
func (heap HeapRange) populate(sizeBytes int) {
	for offset := 0; offset < min(sizeBytes, len(heap)*heapChunkBytes); offset += hugePageBytes {
		populatePages(heap[offset/heapChunkBytes]+uintptr(offset%heapChunkBytes), hugePageBytes)
	}
}

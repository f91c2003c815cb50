package goruntime

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// adjustInterval is how long the heap's goal can be off after a collection.
	adjustInterval = 50 * time.Millisecond
	// minScannedBytes is the least heap to which the runtime applies its percentage.
	minScannedBytes = 4 << 20
	touchChunkBytes = 4 << 20
	// minCollectedBytes keeps the collections of a heap of mostly buffers as rare as those of a heap of that size.
	minCollectedBytes = 64 << 20
)

// reserveHeap makes reservedBytes of heap resident, and until ctx ends collects
// only when they are used up. A live heap for which GOGC allows more gets more.
// The reservation is smaller if canGrow, which is called for each 4 MiB, returns false.
//
// A growing heap stalls its process, by about 8 ms per huge page on a virtual
// machine whose memory is backed on first use, and so does each collection. The
// measurements are in journal/separate-machines.md.
func reserveHeap(ctx context.Context, reservedBytes int, canGrow func() bool, bufferBytes *atomic.Int64) {
	minPercent := debug.SetGCPercent(-1)
	reservedBytes = touchHeap(reservedBytes, canGrow)
	if minPercent >= 0 {
		debug.SetGCPercent(computeGCPercent(reservedBytes, minPercent, 0))
		go adjustGCPercent(ctx, reservedBytes, minPercent, bufferBytes)
	}
}

// touchHeap fills the heap with garbage up to sizeBytes, which counts what other
// goroutines allocate meanwhile. The collector must be off. The runtime keeps the pages
// for as long as the heap's goal does not fall and collections are due to allocation.
func touchHeap(sizeBytes int, canGrow func() bool) (reachedBytes int) {
	used := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	var chunks [][]byte
	for metrics.Read(used); used[0].Value.Uint64() < uint64(sizeBytes); metrics.Read(used) {
		if !canGrow() {
			return int(used[0].Value.Uint64())
		}
		chunk := make([]byte, touchChunkBytes)
		for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
			chunk[offset] = 1
		}
		chunks = append(chunks, chunk)
	}
	runtime.KeepAlive(chunks)
	return sizeBytes
}

// adjustGCPercent follows the live heap. A memory limit would need no adjustment,
// but near one the runtime keeps returning pages to the kernel.
func adjustGCPercent(ctx context.Context, reservedBytes, minPercent int, bufferBytes *atomic.Int64) {
	defer debug.SetGCPercent(minPercent)
	ticker := time.NewTicker(adjustInterval)
	defer ticker.Stop()
	for current := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// Setting the percentage stops the world, even if it does not change.
		if percent := computeGCPercent(reservedBytes, minPercent, int(bufferBytes.Load())); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}

// computeGCPercent returns the percentage that puts the heap's goal at goalBytes. It is at least minPercent, which
// does not apply to the bufferBytes of a heap beyond minCollectedBytes.
func computeGCPercent(goalBytes, minPercent, bufferBytes int) int {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	scannedBytes := 0
	for _, sample := range samples {
		scannedBytes += int(sample.Value.Uint64())
	}
	liveBytes := int(samples[0].Value.Uint64())
	if liveBytes > minCollectedBytes {
		minPercent = minPercent * max(liveBytes-bufferBytes, minCollectedBytes) / liveBytes
	}
	return max(100*(goalBytes-liveBytes)/max(scannedBytes, minScannedBytes), minPercent)
}

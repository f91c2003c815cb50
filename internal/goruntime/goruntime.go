// Package goruntime sets up the Go runtime for a process whose tail latency
// matters. The measurements are in journal/leader-event-loop.md.
package goruntime

import (
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
)

const (
	gcPercent = 200

	// The heap is advised in chunks, since one allocation larger than the
	// machine's memory fails even if it is never touched.
	heapChunkBytes = 128 << 20
)

// Tune limits the process to maxThreads running threads, since further ones only
// spin, makes collections rarer, and asks for huge pages for the first heapBytes
// of the heap. GOMAXPROCS and GOGC in the environment take precedence.
func Tune(maxThreads, heapBytes int) HeapRange {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	// The runtime keeps the address range of freed objects mapped, with its
	// advice, and fills it before it maps more. No page is touched here.
	chunks := make([][]byte, heapBytes/heapChunkBytes)
	heap := make(HeapRange, len(chunks))
	for index := range chunks {
		chunks[index] = make([]byte, heapChunkBytes)
		AdviseHugePages(chunks[index])
		heap[index] = reflect.ValueOf(chunks[index]).Pointer()
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory() // otherwise the runtime would release the range later, prefaulted or not
	slices.Sort(heap)
	return heap
}

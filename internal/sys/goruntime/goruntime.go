// Package goruntime sets up the Go runtime for a process whose tail latency
// matters. The measurements are in journal/leader-event-loop.md.
package goruntime

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	gcPercent = 200

	// The heap is advised in chunks, since one allocation larger than the
	// machine's memory fails even if it is never touched.
	heapChunkBytes = 128 << 20

	defaultHeapSampleBytes, heapSampleBytes = 512 << 10, 8 << 20
)

// ReduceHeapSampling makes heap profiles coarser, unless GODEBUG sets memprofilerate. Each sample unwinds a stack,
// which at the runtime's default rate takes 1% of a node's CPU; see journal/runtime-overhead.md.
func ReduceHeapSampling() {
	if runtime.MemProfileRate == defaultHeapSampleBytes {
		runtime.MemProfileRate = heapSampleBytes
	}
}

// Tune limits the process to maxThreads running threads, since further ones only
// spin, makes collections rarer, and asks for huge pages for the first heapBytes
// of the heap. GOMAXPROCS and GOGC in the environment take precedence.
func Tune(maxThreads, heapBytes int) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	// The race detector scans the metadata of each freed byte, which takes a page fault per 8 KiB.
	if hasRaceDetector {
		return
	}
	// The runtime keeps the address range of freed objects mapped, with its
	// advice, and fills it before it maps more. No page is touched here.
	chunks := make([][]byte, heapBytes/heapChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, heapChunkBytes)
		AdviseHugePages(chunks[index])
	}
	runtime.KeepAlive(chunks)
	runtime.GC()
}

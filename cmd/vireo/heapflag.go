package main

import (
	"context"

	"github.com/shirou/gopsutil/v4/mem"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/vireo/internal/sys/goruntime"
)

const (
	// These are about three seconds of a leader's and of one stage's garbage, per request/s.
	logNodeHeapBytesPerRate, dispatcherHeapBytesPerRate = 24 << 10, 8 << 10
	// A default reservation is at most maxDefaultHeapBytes and a memoryDivisor-th
	// of the available memory, since the nodes of a local cluster share a machine.
	// In a container, it is also at most a limitDivisor-th of the memory limit.
	maxDefaultHeapBytes         = 2 << 30
	memoryDivisor, limitDivisor = 16, 4
)

// heapFlag is --reserve-heap-mib. A reservation shortens the tail of a node's
// latency (journal/leader-event-loop.md). A gateway has none by default, because
// its collections are short; give it one if it has a machine to itself.
type heapFlag struct {
	flag    *pflag.Flag
	sizeMiB uint16
}

func addHeapFlag(command *cobra.Command, defaultDescription string) *heapFlag {
	const name = "reserve-heap-mib"
	heap := new(heapFlag)
	command.Flags().Uint16Var(&heap.sizeMiB, name, 0,
		"keep this many `MiB` of heap resident, and collect garbage only when they are used up (default: "+defaultDescription+")")
	heap.flag = command.Flags().Lookup(name)
	return heap
}

func (heap *heapFlag) reserve(ctx context.Context) {
	if heap.sizeMiB > 0 {
		goruntime.ReserveHeap(ctx, int(heap.sizeMiB)<<20)
	}
}

// reserveByRate makes the default reservation, unless the flag is set.
func (heap *heapFlag) reserveByRate(ctx context.Context, waitForRate func(context.Context) float64, bytesPerRate float64, memoryLimitBytes uint64) {
	if heap.flag.Changed {
		return
	}
	sizeBytes := min(waitForRate(ctx)*bytesPerRate, maxDefaultHeapBytes)
	if memory, err := mem.VirtualMemoryWithContext(ctx); err == nil {
		goruntime.ReserveHeap(ctx, int(min(sizeBytes, float64(min(memory.Available/memoryDivisor, memoryLimitBytes/limitDivisor)))))
	}
}

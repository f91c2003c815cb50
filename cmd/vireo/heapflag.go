package main

import (
	"context"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/goruntime"
)

// heapFlag is --reserve-heap-mib. A reservation shortens the tail of a node's
// latency. It is off by default because the nodes of a local cluster share one
// machine's memory; turn it on for a node that has a machine to itself. See
// journal/separate-machines.md.
type heapFlag struct{ sizeMiB uint16 }

func addHeapFlag(command *cobra.Command) *heapFlag {
	heap := new(heapFlag)
	command.Flags().Uint16Var(&heap.sizeMiB, "reserve-heap-mib", 0,
		"keep this many `MiB` of heap resident from the start, and collect garbage only when they are used up")
	return heap
}

func (heap *heapFlag) reserve(ctx context.Context) {
	if heap.sizeMiB > 0 {
		goruntime.ReserveHeap(ctx, int(heap.sizeMiB)<<20)
	}
}

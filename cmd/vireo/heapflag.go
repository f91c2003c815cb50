package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// heapFlag is --reserve-heap-mib. A reservation shortens the tail of a node's latency (journal/leader-event-loop.md).
type heapFlag struct {
	flag    *pflag.Flag
	sizeMiB uint16
}

func addHeapFlag(command *cobra.Command) *heapFlag {
	const name = "reserve-heap-mib"
	heap := new(heapFlag)
	command.Flags().Uint16Var(&heap.sizeMiB, name, 0,
		"keep this many `MiB` of heap resident, and collect garbage only when they are used up (default: by the reserved rate and the memory)")
	heap.flag = command.Flags().Lookup(name)
	return heap
}

// getBytes returns nil unless the flag is set.
func (heap *heapFlag) getBytes() *int {
	if !heap.flag.Changed {
		return nil
	}
	return new(int(heap.sizeMiB) << 20)
}

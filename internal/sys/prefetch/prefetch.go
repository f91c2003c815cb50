// Package prefetch loads objects into the CPU cache ahead of their use.
//
// A cache miss costs about 400 ns on a virtual machine when the next load
// depends on it, and about 20 ns when many misses overlap. Calling this package
// for a whole batch in a tight loop, before the loop that does the work, makes
// them overlap. The measurements are in journal/leader-event-loop.md.
package prefetch

import "unsafe"

const (
	cacheLineBytes = 64
	// The hardware prefetches the rest of a longer sequential read.
	maxSliceBytes = 512
)

// Object loads every cache line of *object. The result has no meaning: it only
// keeps the compiler from removing the loads.
func Object[T any](object *T) byte {
	return loadLines(unsafe.Pointer(object), unsafe.Sizeof(*object))
}

// Slice is Object for the elements of values, up to their first maxSliceBytes.
func Slice[T any](values []T) byte {
	size := min(uintptr(len(values))*unsafe.Sizeof(*new(T)), maxSliceBytes)
	return loadLines(unsafe.Pointer(unsafe.SliceData(values)), size)
}

// Bytes is Object for all of data. It precedes a pass that skips from one length prefix to the next, which the hardware does not predict.
func Bytes(data []byte) byte {
	return loadLines(unsafe.Pointer(unsafe.SliceData(data)), uintptr(len(data)))
}

// String is Object for the bytes of text.
func String(text string) byte {
	return loadLines(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text)))
}

// loadLines may race with a writer, which is harmless since no value is used.
//
//go:norace
//go:noinline
func loadLines(start unsafe.Pointer, size uintptr) (sum byte) {
	for offset := uintptr(0); offset < size; offset += cacheLineBytes {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	if size > 0 {
		sum += *(*byte)(unsafe.Add(start, size-1)) // an unaligned object reaches one line further
	}
	return sum
}

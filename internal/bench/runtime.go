package bench

import (
	"runtime/debug"

	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/goruntime"
)

// The measurements are in journal/throughput.md.
const (
	// loadGCPercent trades memory for fewer collections while sending.
	loadGCPercent = 400
	// minTunedRate is the rate from which the generator takes enough CPU to delay a cluster on its machine.
	minTunedRate = 30_000
	// Further threads than spareThreadCount and one for each ratePerThread only spin, and wake each other.
	ratePerThread, spareThreadCount = 75_000, 3
	// The heap holds about a second of garbage.
	heapBytesPerRate, maxHeapBytes = 2 << 10, 1 << 30
)

// tuneRuntime prepares this process for sending one shard of w. A workload with faults keeps all threads, for the relay.
func tuneRuntime(w *workload.Workload, shard Shard) (restore func()) {
	rate := int(w.ComputeTotalRate()) / shard.Count
	if rate < minTunedRate || len(w.Faults) > 0 {
		previousPercent := debug.SetGCPercent(loadGCPercent)
		return func() { debug.SetGCPercent(previousPercent) }
	}
	return goruntime.TuneTemporarily(spareThreadCount+rate/ratePerThread, min(rate*heapBytesPerRate, maxHeapBytes))
}

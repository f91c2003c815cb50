package ledger

import (
	"context"
	"math"
	"time"
)

const (
	spaceCheckInterval = 50 * time.Millisecond
	// maxReservedBytes caps the free space that is kept for the Raft log between truncations.
	maxReservedBytes = 8 << 30
	// maxLastReserveBytes caps the free space that is kept for the running batches, and for the entries that let outcomes expire.
	maxLastReserveBytes = 1 << 30
	// reservedBytesPerUnfinishedByte adds room to finish the accepted requests. Content of about their size
	// is still written to two state files, the log, a record, the effect feed and an outcome feed.
	reservedBytesPerUnfinishedByte = 6
	// maxIndexMemoryShare leaves the rest of the memory to the heap and the page cache.
	maxIndexMemoryShare = 2.0 / 3
	// indexMemoryWarningRatio of that share is logged.
	indexMemoryWarningRatio = 0.8
)

// IsStorageFull reports whether the disk or the memory is so nearly full that only
// requests which are already accepted may use the rest. Every member holds the same
// index, so all would run out of memory together, and again at each restart.
func (l *Ledger) IsStorageFull() bool {
	return l.progress.isDiskFull.Load() || l.GetIndexMemoryRatio() >= 1
}

// IsDiskExhausted reports whether the unfinished requests would use up the last of the disk. That
// happens if their outputs are larger than those before them, or if other files have taken the reserve.
func (l *Ledger) IsDiskExhausted() bool { return l.progress.isDiskExhausted.Load() }

// GetIndexMemoryRatio returns the memory that the index of the retained outcomes
// needs, divided by what it may take. It is 0 without Options.MemoryLimitBytes.
func (l *Ledger) GetIndexMemoryRatio() float64 {
	return math.Float64frombits(l.progress.indexMemoryRatioBits.Load())
}

func (e *engine) runSpaceTicker(ctx context.Context) {
	ticker := time.NewTicker(spaceCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			e.checkFreeSpace()
		case <-ctx.Done():
			return
		}
	}
}

// checkFreeSpace keeps the previous answer if the file system gives none.
func (e *engine) checkFreeSpace() {
	if usage, err := e.options.FS.GetDiskUsage(e.directory); err == nil {
		stored := e.progress.stored.Load()
		e.progress.isDiskFull.Store(usage.AvailBytes < min(usage.TotalBytes/10, maxReservedBytes)+stored.backlogBytes+stored.guessedBytes)
		floorBytes := min(usage.TotalBytes/12, maxLastReserveBytes/4) // in case backlogBytes is too low
		e.progress.isDiskExhausted.Store(usage.AvailBytes < max(min(usage.TotalBytes/5, maxLastReserveBytes, stored.backlogBytes), floorBytes))
	}
	if e.options.MemoryLimitBytes == 0 {
		return
	}
	neededBytes, allowedBytes := e.records.MeasurePeakMemory(), maxIndexMemoryShare*float64(e.options.MemoryLimitBytes)
	ratio := float64(neededBytes) / allowedBytes
	previous := math.Float64frombits(e.progress.indexMemoryRatioBits.Swap(math.Float64bits(ratio)))
	if previous < indexMemoryWarningRatio && ratio >= indexMemoryWarningRatio || previous < 1 && ratio >= 1 {
		e.options.Logger.Warn("retained outcomes are filling the memory; from allowed_bytes on, the cell refuses new requests",
			"index_bytes", neededBytes, "allowed_bytes", uint64(allowedBytes))
	}
}

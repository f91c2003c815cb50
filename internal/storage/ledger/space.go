package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/snapshot"
)

const (
	spaceCheckInterval = 50 * time.Millisecond
	// maxReservedBytes caps the free space that is kept for the Raft log between truncations.
	maxReservedBytes = 8 << 30
	// maxMarginBytes caps the result of GetDiskMarginBytes.
	maxMarginBytes = 256 << 20
	// reservedBytesPerUnfinishedByte adds room to finish the accepted requests. Content of about their size
	// is still written to two state files, the log, a record, the effect feed and an outcome feed.
	reservedBytesPerUnfinishedByte = 6
	// maxIndexMemoryShare leaves the rest of the memory to the heap and the page cache.
	maxIndexMemoryShare = 2.0 / 3
	// indexMemoryWarningRatio of that share is logged.
	indexMemoryWarningRatio = 0.8
)

// ErrNoDiskSpace refuses a Flush or a Snapshot. The ledger remains usable.
var ErrNoDiskSpace = errors.New("the disk has no room for a state file with the unfinished requests")

// IsStorageFull reports whether the disk or the memory is so nearly full that only
// requests which are already accepted may use the rest. Every member holds the same
// index, so all would run out of memory together, and again at each restart.
func (l *Ledger) IsStorageFull() bool {
	return l.progress.isDiskFull.Load() || l.GetIndexMemoryRatio() >= 1
}

// GetDiskSpace returns nil or the last measurement, which is immutable.
func (l *Ledger) GetDiskSpace() *logpb.DiskSpace { return l.progress.diskSpace.Load() }

// GetDiskMarginBytes returns the free space to keep for compactions, and for the entries that let outcomes expire.
func (l *Ledger) GetDiskMarginBytes() int64 { return l.progress.diskMarginBytes.Load() }

// GetBacklogBytes returns the disk space that finishing the accepted requests is expected to take.
func (l *Ledger) GetBacklogBytes() int64 { return int64(l.progress.stored.Load().backlogBytes) }

// CheckSnapshotSpace returns an error if the disk needs the space of the deleted files that the snapshot in directory keeps.
func (l *Ledger) CheckSnapshotSpace(directory string) error {
	return l.checkDeletedBytes(directory, l.GetDiskMarginBytes()/4)
}

// CheckTransferSpace is CheckSnapshotSpace for a snapshot that a member needs. That may
// keep up to the margin, since the leader still waits for a disk that is so much smaller.
func (l *Ledger) CheckTransferSpace(directory string) error {
	return l.checkDeletedBytes(directory, l.GetDiskMarginBytes())
}

func (l *Ledger) checkDeletedBytes(directory string, maxDeletedBytes int64) error {
	if l.GetDiskSpace().GetFreeBytes() >= l.GetDiskMarginBytes() {
		return nil
	}
	fs, deletedBytes := l.options.FS, int64(0)
	files, err := snapshot.ListFiles(fs, directory)
	for _, file := range files {
		// A replaced state file does not count: it is kept once, and the next attempt would keep one too.
		if _, err := fs.Stat(fs.PathJoin(l.directory, storeName, file.Path)); errors.Is(err, os.ErrNotExist) {
			deletedBytes += file.SizeBytes
		}
	}
	if deletedBytes > maxDeletedBytes {
		return fmt.Errorf("the disk is full, and the copy keeps %d MiB of deleted files", deletedBytes>>20)
	}
	return err
}

// measureDiskSpace must not run during a persist, whose files would count as both written and still to be written.
func (e *engine) measureDiskSpace() {
	stored := e.progress.stored.Load()
	memoryBytes := e.countMemTableBytes()
	usage, err := e.options.FS.GetDiskUsage(e.directory)
	if err != nil {
		return
	}
	// The next state file is written beside the current one, and must leave room for its own successor.
	stateBytes := stored.unfinishedBytes + max(stored.unfinishedBytes-e.stateFileBytes.Load(), 0)
	e.progress.diskMarginBytes.Store(computeMarginBytes(usage))
	e.measureKeptSpace(stored.chain, computeReservedBytes(usage))
	e.progress.diskSpace.Store(&logpb.DiskSpace{
		Index: stored.index, FreeBytes: int64(usage.AvailBytes) - stateBytes - memoryBytes, ReclaimableBytes: memoryBytes,
		CapacityBytes: int64(usage.AvailBytes) + e.measureFileBytes(usage), MarginBytes: computeMarginBytes(usage),
	})
}

// directoryListing is the size of the ledger's files at a time when the disk had availableBytes.
type directoryListing struct {
	fileBytes, availableBytes int64
	isCurrent                 bool
}

// measureFileBytes lists the files only after a persist, or if the available space has changed by an eighth. A store can have tens of thousands.
func (e *engine) measureFileBytes(usage vfs.DiskUsage) int64 {
	availableBytes := int64(usage.AvailBytes)
	if change := availableBytes - e.listing.availableBytes; e.listing.isCurrent && max(change, -change) < max(availableBytes, computeMarginBytes(usage))/8 {
		return e.listing.fileBytes
	}
	// The listing fails if a file is deleted meanwhile.
	if files, err := snapshot.ListFiles(e.options.FS, e.directory); err == nil {
		e.listing = directoryListing{availableBytes: availableBytes, isCurrent: true}
		for _, file := range files {
			e.listing.fileBytes += file.SizeBytes
		}
	}
	return e.listing.fileBytes
}

// countMemTableBytes returns an upper bound of what Pebble has not written to its files.
func (e *engine) countMemTableBytes() int64 {
	return min(e.unflushedBytes.Load(), e.maxUnflushedBytes)
}

func (e *engine) hasRoomToCompact() bool {
	usage, err := e.options.FS.GetDiskUsage(e.directory)
	neededBytes := computeMarginBytes(usage)/3 + e.countMemTableBytes()
	if stored := e.progress.stored.Load(); stored != nil { // pebble.Open can start a compaction
		neededBytes += stored.unfinishedBytes
	}
	return err != nil || int64(usage.AvailBytes) >= neededBytes
}

func computeReservedBytes(usage vfs.DiskUsage) uint64 {
	return min(usage.TotalBytes/10, maxReservedBytes)
}

func computeMarginBytes(usage vfs.DiskUsage) int64 {
	return int64(min(usage.TotalBytes/12, maxMarginBytes))
}

// computeLogRoomBytes returns the room to leave for the log, which grows while a large state is written.
func computeLogRoomBytes(usage vfs.DiskUsage, stateBytes int64) int64 {
	return min(stateBytes/8, computeMarginBytes(usage)/3)
}

func (e *engine) hasRoomToPersist(stateBytes int64) bool {
	usage, err := e.options.FS.GetDiskUsage(e.directory)
	return err != nil || int64(usage.AvailBytes) >= stateBytes+computeLogRoomBytes(usage, stateBytes)
}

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
		e.progress.isDiskFull.Store(usage.AvailBytes < computeReservedBytes(usage)+stored.backlogBytes+stored.guessedBytes)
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

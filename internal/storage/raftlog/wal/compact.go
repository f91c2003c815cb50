package wal

import (
	"math"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/sys/pacedfs"
)

const (
	// maxSpareCount covers the segments that one flush of the state machine frees.
	maxSpareCount = 8
	// The spare files, and the newest segment, may each take 1/availableBytesDivisor of the available space.
	availableBytesDivisor = 8
	// minSealedBytes bounds the number of segments on a full disk.
	minSealedBytes = 1 << 20
	// maxCompactedBytes ends a call of Compact, for which a stopping node waits.
	maxCompactedBytes = 512 << 20
)

// Retention says which segments Compact may remove.
type Retention struct {
	// DurableIndex is a hard limit: every later entry is kept.
	DurableIndex uint64
	// MinBytes of log are kept for nodes that may ask for them later.
	MinBytes int64
	// Entries up to ExpiredIndex are not kept for MinBytes, and their files are
	// deleted instead of recycled.
	ExpiredIndex uint64
	// Entries after NeededIndex are kept until the log reaches MaxBytes or a
	// quarter of the space that is available to it.
	NeededIndex uint64
	MaxBytes    int64
	// If PinnedIndex is not 0, MaxBytes does not apply to the entries after it.
	PinnedIndex uint64
	// DiskSpace, if not nil, limits the space that is available to the entries up to ReplicatedIndex, which every active member has.
	DiskSpace       *logpb.DiskSpace
	ReplicatedIndex uint64
}

func (r Retention) limitAvailableBytes(availableBytes int64) int64 {
	if r.DiskSpace == nil {
		return availableBytes
	}
	return min(availableBytes, max(r.DiskSpace.FreeBytes, 0))
}

// Compact removes old segments, possibly leaving some for the next call. It returns
// the index up to which entries can no longer be read.
func (l *Log) Compact(retention Retention) (compactedIndex uint64, err error) {
	usage, err := l.fs.GetDiskUsage(l.directory)
	if err != nil {
		return 0, err
	}
	for removedBytes := int64(0); removedBytes < maxCompactedBytes; {
		oldest, index, isRemovable := l.detachOldestSegment(retention, int64(usage.AvailBytes))
		if compactedIndex = index; !isRemovable {
			break
		}
		if err := l.removeSegment(oldest.sequence, oldest.maxIndex > retention.ExpiredIndex); err != nil {
			return 0, err
		}
		removedBytes += oldest.validBytes
	}
	availableBytes := retention.limitAvailableBytes(int64(usage.AvailBytes))
	l.sealAbove(max(availableBytes/availableBytesDivisor, minSealedBytes))
	return compactedIndex, l.removeSpares(int(availableBytes / availableBytesDivisor / max(l.segmentBytes, 1)))
}

// CountBytes returns the size of the segments and the spare files.
func (l *Log) CountBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sizeBytes := int64(len(l.spares)) * l.segmentBytes
	for _, current := range l.segments {
		sizeBytes += current.validBytes
	}
	return sizeBytes
}

// sealAbove ends the newest segment, which Compact cannot remove, if it exceeds maxBytes.
func (l *Log) sealAbove(maxBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSealed = l.isSealed || len(l.segments) > 0 && l.segments[len(l.segments)-1].validBytes > maxBytes
}

// Seal makes the next Append start a new segment and deletes the spare files, so
// that what has been written so far can leave the disk however little follows.
func (l *Log) Seal() error {
	l.sealAbove(0)
	return l.removeSpares(0)
}

func (l *Log) removeSpares(keptCount int) error {
	l.mutex.Lock()
	keptCount = min(keptCount, len(l.spares))
	spares := l.spares[keptCount:]
	l.spares = l.spares[:keptCount:keptCount]
	l.mutex.Unlock()
	for _, path := range spares {
		if err := l.fs.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) detachOldestSegment(retention Retention, availableBytes int64) (oldest segment, compactedIndex uint64, isRemovable bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.segments) < 2 || l.segments[0].maxIndex > retention.DurableIndex {
		return oldest, l.compactedIndex, false
	}
	oldest = l.segments[0]
	var remainingBytes int64
	for _, later := range l.segments[1:] {
		remainingBytes += later.validBytes
	}
	keepBytes := retention.MinBytes
	if retention.PinnedIndex != 0 && oldest.maxIndex > retention.PinnedIndex {
		keepBytes = math.MaxInt64
	} else if oldest.maxIndex > retention.NeededIndex {
		keepBytes = retention.MaxBytes
	} else if oldest.maxIndex <= retention.ExpiredIndex {
		keepBytes = 0
	}
	if oldest.maxIndex <= retention.ReplicatedIndex {
		availableBytes = retention.limitAvailableBytes(availableBytes)
	}
	if remainingBytes < min(keepBytes, (availableBytes+remainingBytes)/4) {
		return oldest, l.compactedIndex, false
	}
	l.segments = l.segments[1:]
	for len(l.frames) > 0 && l.frames[0].sequence == oldest.sequence {
		l.frames = l.frames[1:]
	}
	l.compactedIndex = max(l.compactedIndex, oldest.maxIndex)
	return oldest, l.compactedIndex, true
}

// removeSegment syncs the directory each time, so that a crash leaves no gap in
// the sequence and no new content under an old name.
func (l *Log) removeSegment(sequence uint64, isRecyclable bool) error {
	sparePath := l.formatPath(sequence, spareSuffix)
	if err := l.fs.Rename(l.formatPath(sequence, segmentSuffix), sparePath); err != nil {
		return err
	}
	if err := pacedfs.SyncDirectory(l.fs, l.directory); err != nil {
		return err
	}
	l.mutex.Lock()
	isKept := isRecyclable && len(l.spares) < maxSpareCount
	if isKept {
		l.spares = append(l.spares, sparePath)
	}
	l.mutex.Unlock()
	if isKept {
		return nil
	}
	return l.fs.Remove(sparePath)
}

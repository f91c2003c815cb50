package wal

import (
	"math"

	"example.com/vireo/internal/sys/pacedfs"
)

const (
	// maxSpareCount covers the segments that one flush of the state machine frees.
	maxSpareCount = 8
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
	return compactedIndex, nil
}

// Seal makes the next Append start a new segment and deletes the spare files, so
// that what has been written so far can leave the disk however little follows.
func (l *Log) Seal() error {
	l.mutex.Lock()
	spares := l.spares
	l.spares, l.isSealed = nil, true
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

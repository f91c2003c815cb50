package wal

import "slices"

// maxSpareCount covers the segments that one flush of the state machine frees.
const maxSpareCount = 8

// Retention says which segments Compact may remove.
type Retention struct {
	// DurableIndex is a hard limit: every later entry is kept.
	DurableIndex uint64
	// MinBytes of log are kept for nodes that may ask for them later.
	MinBytes int64
	// Entries after NeededIndex are kept until the log reaches MaxBytes or a
	// quarter of the space that is available to it.
	NeededIndex uint64
	MaxBytes    int64
}

// Compact removes old segments. It returns the index up to which entries can no
// longer be read.
func (l *Log) Compact(retention Retention) (compactedIndex uint64, err error) {
	usage, err := l.fs.GetDiskUsage(l.directory)
	if err != nil {
		return 0, err
	}
	for {
		oldest, compactedIndex, isRemovable := l.detachOldestSegment(retention, int64(usage.AvailBytes))
		if !isRemovable {
			return compactedIndex, nil
		}
		if err := l.removeSegment(oldest); err != nil {
			return 0, err
		}
	}
}

func (l *Log) detachOldestSegment(retention Retention, availableBytes int64) (sequence, compactedIndex uint64, isRemovable bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.segments) < 2 || l.segments[0].maxIndex > retention.DurableIndex {
		return 0, l.compactedIndex, false
	}
	oldest := l.segments[0]
	var remainingBytes int64
	for _, later := range l.segments[1:] {
		remainingBytes += later.validBytes
	}
	keepBytes := retention.MinBytes
	if oldest.maxIndex > retention.NeededIndex {
		keepBytes = retention.MaxBytes
	}
	if remainingBytes < min(keepBytes, (availableBytes+remainingBytes)/4) {
		return 0, l.compactedIndex, false
	}
	l.segments = l.segments[1:]
	l.frames = slices.DeleteFunc(l.frames, func(location frameLocation) bool { return location.sequence == oldest.sequence })
	l.compactedIndex = max(l.compactedIndex, oldest.maxIndex)
	return oldest.sequence, l.compactedIndex, true
}

// removeSegment syncs the directory each time, so that a crash leaves no gap in
// the sequence and no new content under an old name.
func (l *Log) removeSegment(sequence uint64) error {
	sparePath := l.formatPath(sequence, spareSuffix)
	if err := l.fs.Rename(l.formatPath(sequence, segmentSuffix), sparePath); err != nil {
		return err
	}
	if err := SyncDirectory(l.fs, l.directory); err != nil {
		return err
	}
	l.mutex.Lock()
	isKept := len(l.spares) < maxSpareCount
	if isKept {
		l.spares = append(l.spares, sparePath)
	}
	l.mutex.Unlock()
	if isKept {
		return nil
	}
	return l.fs.Remove(sparePath)
}

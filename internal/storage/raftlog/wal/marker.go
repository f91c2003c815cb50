package wal

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/sys/pacedfs"
)

// markerFormat names the marker, an empty file: the newest segment's sequence number, and the minimum size of its file.
// A release that keeps no marker leaves an outdated one, or none.
const markerFormat = "%016x-%d.newest"

// extendSegment gives the new segment's file a size that covers the start of every frame. The file is sparse,
// and the first frame's sync makes the size durable.
func (l *Log) extendSegment() (fileBytes int64, err error) {
	fileBytes = max(roundUpToBlock(l.segmentBytes), blockBytes)
	_, err = l.file.WriteAt(resizeBlocks(nil, blockBytes), fileBytes-blockBytes)
	return fileBytes, err
}

// writeMarker expects that the segment's name is durable.
func (l *Log) writeMarker(sequence uint64, fileBytes int64) error {
	path := l.fs.PathJoin(l.directory, fmt.Sprintf(markerFormat, sequence, fileBytes))
	if l.markerPath == "" {
		file, err := l.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	} else if err := l.fs.Rename(l.markerPath, path); err != nil {
		return err
	}
	l.markerPath = path
	return pacedfs.SyncDirectory(l.fs, l.directory)
}

// checkMarker refuses a log whose newest segment was deleted or truncated. newestSequence is 0 without segments.
func (l *Log) checkMarker(names []string, newestSequence uint64) error {
	for _, name := range names {
		var sequence uint64
		var minBytes int64
		if _, err := fmt.Sscanf(name, markerFormat, &sequence, &minBytes); err != nil {
			continue
		}
		l.markerPath = l.fs.PathJoin(l.directory, name)
		if sequence < newestSequence {
			continue
		}
		path := l.formatPath(sequence, segmentSuffix)
		if sequence > newestSequence {
			return fmt.Errorf("%s: %w: the newest segment is missing", path, ErrCorrupt)
		}
		info, err := l.fs.Stat(path)
		if err != nil {
			return err
		}
		if info.Size() < minBytes {
			return fmt.Errorf("%s: %w: the file is truncated to %d bytes, expected at least %d", path, ErrCorrupt, info.Size(), minBytes)
		}
	}
	return nil
}

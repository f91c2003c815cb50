package wal

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// Read returns the entries from firstIndex to lastIndex, stopping at the frame
// that reaches maxBytes. The entries must be written and committed.
func (l *Log) Read(firstIndex, lastIndex uint64, maxBytes int) ([]*logpb.Entry, error) {
	entries, err := l.readEntries(firstIndex, lastIndex, maxBytes)
	if err == nil {
		return entries, nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if firstIndex <= l.compactedIndex {
		// The file may have been removed or recycled during the read.
		return nil, ErrCompacted
	}
	if errors.Is(err, errNoFrame) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, fmt.Errorf("read the log in %s from entry %d: %w", l.directory, firstIndex, err)
}

// readEntries reads within one segment.
func (l *Log) readEntries(firstIndex, lastIndex uint64, maxBytes int) ([]*logpb.Entry, error) {
	first, _ := l.locateEntry(firstIndex, lastIndex)
	file, reader, err := l.openSegment(first.sequence)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var entries []*logpb.Entry
	for index, readBytes := firstIndex, 0; index <= lastIndex && readBytes < maxBytes; {
		location, endIndex := l.locateEntry(index, lastIndex)
		if location.sequence != first.sequence {
			break
		}
		frame, frameBytes, err := reader.readFrame(location.offset)
		if err != nil {
			return nil, err
		}
		previousIndex := frame.Previous.GetIndex()
		if index <= previousIndex || endIndex > previousIndex+uint64(len(frame.Entries)) {
			return nil, errNoFrame
		}
		entries = append(entries, frame.Entries[index-previousIndex-1:endIndex-previousIndex]...)
		index, readBytes = endIndex+1, readBytes+int(frameBytes)
	}
	return entries, nil
}

// locateEntry returns the frame of index, and the last index up to lastIndex
// for which that frame is current.
func (l *Log) locateEntry(index, lastIndex uint64) (frameLocation, uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := l.countFrames(index)
	if count == 0 {
		return frameLocation{}, 0
	}
	if count < len(l.frames) {
		lastIndex = min(lastIndex, l.frames[count].firstIndex-1)
	}
	return l.frames[count-1], lastIndex
}

func (l *Log) openSegment(sequence uint64) (vfs.File, *segmentReader, error) {
	file, err := l.fs.Open(l.formatPath(sequence, segmentSuffix))
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	bypassPageCache(file)
	reader := &segmentReader{blockReader: blockReader{file: file, fileBytes: info.Size()}}
	if err := reader.readSalt(); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, reader, nil
}

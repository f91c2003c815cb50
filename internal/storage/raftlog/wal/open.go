package wal

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/sys/pacedfs"
)

// Contents is what Open found.
type Contents struct {
	// State is nil if the directory holds no log.
	State *logpb.State
	Terms Terms
	// Uncommitted holds the entries after State.Commit.
	Uncommitted []*logpb.Entry
}

// Open locks directory, creating it if necessary, and verifies every frame in
// it. A segment is closed once it has segmentBytes.
func Open(fs vfs.FS, directory string, segmentBytes int64) (*Log, *Contents, error) {
	if err := createDirectory(fs, directory); err != nil {
		return nil, nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(directory, "LOCK"))
	if err != nil {
		return nil, nil, fmt.Errorf("lock %s, which another process may be using: %w", directory, err)
	}
	log := &Log{fs: fs, directory: directory, segmentBytes: segmentBytes, lock: lock}
	contents, err := log.replaySegments()
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	return log, contents, nil
}

// createDirectory creates a private directory whose whole path is durable.
func createDirectory(fs vfs.FS, directory string) error {
	parent := fs.PathDir(directory)
	if _, err := fs.Stat(parent); err != nil && parent != directory {
		if err := createDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return pacedfs.SyncDirectory(fs, parent)
}

func (l *Log) replaySegments() (*Contents, error) {
	sequences, err := l.listSegments()
	if err != nil {
		return nil, err
	}
	contents := &Contents{}
	for _, sequence := range sequences {
		err := l.replaySegment(sequence, contents)
		if errors.Is(err, errNoFrame) {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", l.formatPath(sequence, segmentSuffix), err)
		}
	}
	return contents, pacedfs.SyncDirectory(l.fs, l.directory)
}

// listSegments returns the sorted sequence numbers, and removes spare files.
func (l *Log) listSegments() ([]uint64, error) {
	names, err := l.fs.List(l.directory)
	if err != nil {
		return nil, err
	}
	var sequences []uint64
	var newestSequence uint64
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			if err := l.fs.Remove(l.fs.PathJoin(l.directory, name)); err != nil {
				return nil, err
			}
		} else if digits, isSegment := strings.CutSuffix(name, segmentSuffix); isSegment {
			sequence, err := strconv.ParseUint(digits, 16, 64)
			if err != nil {
				return nil, fmt.Errorf("%w: %s has a segment named %q", ErrCorrupt, l.directory, name)
			}
			sequences, newestSequence = append(sequences, sequence), max(newestSequence, sequence)
		}
	}
	slices.Sort(sequences)
	return sequences, l.checkMarker(names, newestSequence)
}

func (l *Log) replaySegment(sequence uint64, contents *Contents) error {
	file, reader, err := l.openSegment(sequence)
	if err != nil {
		return err
	}
	defer file.Close()
	frame, frameBytes, err := reader.readFrame(0)
	if err != nil {
		return err
	}
	if err := l.checkPreviousSegment(sequence, frame.PreviousSegmentBytes); err != nil {
		return err
	}
	l.segments = append(l.segments, segment{sequence: sequence})
	var offset int64
	for err == nil {
		contents.addFrame(frame)
		l.indexFrame(frame, frameBytes)
		offset += frameBytes
		frame, frameBytes, err = reader.readFrame(offset)
	}
	if !errors.Is(err, errNoFrame) {
		return err
	}
	if isCorrupt, err := reader.hasFrameAfter(offset); err != nil {
		return err
	} else if isCorrupt {
		return fmt.Errorf("%w: the frame at offset %d is damaged, and later frames exist", ErrCorrupt, offset)
	}
	// A killed process may not have synced its last frame.
	return file.Sync()
}

func (l *Log) checkPreviousSegment(sequence uint64, expectedBytes int64) error {
	if len(l.segments) == 0 {
		return nil
	}
	previous := l.segments[len(l.segments)-1]
	if previous.sequence != sequence-1 {
		return fmt.Errorf("%w: the previous segment is missing", ErrCorrupt)
	}
	if previous.validBytes != expectedBytes {
		return fmt.Errorf("%w: the previous segment, %s, has %d valid bytes, expected %d",
			ErrCorrupt, l.formatPath(previous.sequence, segmentSuffix), previous.validBytes, expectedBytes)
	}
	return nil
}

func (c *Contents) addFrame(frame *logpb.Frame) {
	previousIndex := frame.Previous.GetIndex()
	if !c.Terms.Contains(frame.Previous) {
		c.Terms.Reset(frame.Previous)
		c.Uncommitted = nil
	}
	c.Uncommitted = slices.DeleteFunc(c.Uncommitted, func(entry *logpb.Entry) bool {
		return entry.Index > previousIndex || entry.Index <= frame.State.Commit
	})
	c.Terms.truncate(previousIndex)
	for _, entry := range frame.Entries {
		c.Terms.Put(entry.Index, entry.Term)
		if entry.Index > frame.State.Commit {
			c.Uncommitted = append(c.Uncommitted, entry)
		}
	}
	c.State = frame.State
}

// Package wal stores a node's Raft log in a directory of segment files.
//
// A segment is a sequence of frames, each padded to 4 KiB. A frame has a
// 28-byte little-endian header and a logpb.Frame:
//
//	"VLOG" | version u32 | salt u64 | payload bytes u32 | payload CRC u32 | header CRC u32
//
// A process never appends to a segment of another one, so all frames of a segment have one version.
// The salt is random for each segment, so neither the old content of a recycled
// file nor a user's payload can pass for a frame.
//
// These invariants tell a torn write from corruption:
//   - A frame is synced before the next one is written, so a damaged frame that
//     is followed by another one was damaged later.
//   - A segment gets its name only after its first frame is synced, and that
//     frame records the length of the previous segment.
//   - A marker file names the newest segment and the size that its file had before
//     the first frame, so neither its deletion nor its truncation passes for a torn write.
//
// Damage to the very last frame looks like a torn write. It makes the disk an
// old copy, which the recovery protocol tolerates.
package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/ops/pathtrace"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/sys/pacedfs"
)

// The errors that callers distinguish.
var (
	ErrCorrupt   = errors.New("the log is corrupt")
	ErrCompacted = errors.New("the entry has been compacted")
)

const (
	segmentSuffix = ".wal"
	spareSuffix   = ".spare"
	// maxBufferBytes bounds the encoding buffer that is kept between writes.
	maxBufferBytes = 64 << 20
	// maxWriteBytes keeps the large frames of a node that is catching up from
	// holding up the other users of its disk.
	maxWriteBytes = 1 << 20
)

// Log is an open log. Append, Read and Compact or Seal may run concurrently with each
// other, and Read with itself.
type Log struct {
	fs           vfs.FS
	directory    string
	segmentBytes int64
	lock         io.Closer

	// These belong to Append. file is nil until the first one, which starts a
	// segment instead of writing over a possibly torn frame.
	file   vfs.File
	salt   uint64
	buffer []byte
	// markerPath is "" until a marker exists.
	markerPath string

	mutex    sync.Mutex
	segments []segment
	// frames locates the current entries; it is sorted by firstIndex.
	frames []frameLocation
	// spares are files to write over: fdatasync is faster on allocated blocks.
	spares         []string
	compactedIndex uint64
	// isSealed makes the next Append start a segment.
	isSealed bool
}

type segment struct {
	sequence   uint64
	validBytes int64
	// maxIndex is the highest index of the segment that no later frame has replaced.
	maxIndex uint64
}

// frameLocation covers the entries from firstIndex up to the next location's.
type frameLocation struct {
	firstIndex uint64
	sequence   uint64
	offset     int64
}

// Append writes frame and returns once it is durable. After an error the log
// must be closed.
func (l *Log) Append(frame *logpb.Frame) error {
	if pathtrace.IsEnabled() && len(frame.Entries) > 0 {
		defer pathtrace.RecordSync(frame.Previous.GetIndex()+uint64(len(frame.Entries)), time.Now())
	}
	var current segment
	l.mutex.Lock()
	if len(l.segments) > 0 {
		current = l.segments[len(l.segments)-1]
	}
	isSealed := l.isSealed
	l.isSealed = false
	l.mutex.Unlock()
	if l.file == nil || isSealed || current.validBytes >= l.segmentBytes {
		return l.startSegment(current, frame)
	}
	frameBytes, err := l.writeFrame(frame, current.validBytes)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.indexFrame(frame, frameBytes)
	return nil
}

func (l *Log) writeFrame(frame *logpb.Frame, offset int64) (frameBytes int64, err error) {
	buffer, err := encodeFrame(l.buffer, frame, l.salt)
	if err != nil {
		return 0, err
	}
	if cap(buffer) <= maxBufferBytes {
		l.buffer = buffer
	}
	for step := range slices.Chunk(buffer, maxWriteBytes) {
		if _, err := l.file.WriteAt(step, offset); err != nil {
			return 0, err
		}
		offset += int64(len(step))
	}
	return int64(len(buffer)), l.file.SyncData()
}

func (l *Log) startSegment(previous segment, frame *logpb.Frame) error {
	if err := l.closeSegment(); err != nil {
		return err
	}
	sequence := previous.sequence + 1
	sparePath := l.takeSpare(sequence)
	file, err := l.fs.OpenReadWrite(sparePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	bypassPageCache(file)
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // documented never to fail
	l.file, l.salt = file, binary.LittleEndian.Uint64(salt[:])
	fileBytes, err := l.extendSegment()
	if err != nil {
		return err
	}
	frame.PreviousSegmentBytes = previous.validBytes
	frameBytes, err := l.writeFrame(frame, 0)
	if err != nil {
		return err
	}
	if err := l.fs.Rename(sparePath, l.formatPath(sequence, segmentSuffix)); err != nil {
		return err
	}
	if err := pacedfs.SyncDirectory(l.fs, l.directory); err != nil {
		return err
	}
	if err := l.writeMarker(sequence, fileBytes); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = append(l.segments, segment{sequence: sequence})
	l.indexFrame(frame, frameBytes)
	return nil
}

// takeSpare returns the path of a recycled file, or else of a new one.
func (l *Log) takeSpare(sequence uint64) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.spares) == 0 {
		return l.formatPath(sequence, spareSuffix)
	}
	path := l.spares[0]
	l.spares = l.spares[1:]
	return path
}

// indexFrame records a frame at the end of the last segment.
func (l *Log) indexFrame(frame *logpb.Frame, frameBytes int64) {
	current := &l.segments[len(l.segments)-1]
	previousIndex := frame.Previous.GetIndex()
	l.frames = l.frames[:l.countFrames(previousIndex)]
	if len(frame.Entries) > 0 {
		l.frames = append(l.frames, frameLocation{previousIndex + 1, current.sequence, current.validBytes})
	}
	for index := len(l.segments) - 2; index >= 0 && l.segments[index].maxIndex > previousIndex; index-- {
		l.segments[index].maxIndex = previousIndex // frame replaces the later entries
	}
	current.maxIndex = previousIndex + uint64(len(frame.Entries))
	current.validBytes += frameBytes
}

// countFrames returns the number of frames that start at or before index.
func (l *Log) countFrames(index uint64) int {
	return sort.Search(len(l.frames), func(i int) bool { return l.frames[i].firstIndex > index })
}

func (l *Log) formatPath(sequence uint64, suffix string) string {
	return l.fs.PathJoin(l.directory, fmt.Sprintf("%016x%s", sequence, suffix))
}

func (l *Log) closeSegment() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// Close releases the files and the directory lock.
func (l *Log) Close() error {
	return errors.Join(l.closeSegment(), l.lock.Close())
}

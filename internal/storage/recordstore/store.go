package recordstore

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
)

// segmentsPerRetention is the least number of segments that a class closes
// during one retention. It bounds how long an expired record stays on disk.
const segmentsPerRetention = 32

// Store has three single-threaded roles, which may run concurrently with each
// other and with lookups: the writer calls Add, Commit and Seal; the persister
// calls Persist and RemoveObsolete; the merger calls Merge.
type Store struct {
	directory directory
	// maxExpiry belongs to the writer.
	maxExpiry time.Duration

	// mutex guards the fields below and those of each class that say so. It is
	// never held during I/O.
	mutex      sync.RWMutex
	classes    []*class
	nextNumber uint32
	// obsoleteNames lists files that the next manifest omits.
	obsoleteNames []string
	// removalCount tells a lookup that a missing file may have been obsolete.
	removalCount uint64
}

// class holds the records whose retention, in microseconds, has one bit length.
type class struct {
	retentionBits int

	// These fields belong to the writer. segments lists those written to since the
	// last Seal, and only its last element can be open.
	segments       []*segment
	buffer         []byte
	pendingEntries []indexEntry
	// newest is the last of hashIndexes.
	newest *hashIndex

	// These fields are guarded by Store.mutex. Only the last of hashIndexes changes.
	hashIndexes []*hashIndex
	runs        []*run
	// mergingRuns is the input of the merge in progress, which must not expire.
	mergingRuns []*run
	// firstSegment is the least number that a live segment can have.
	firstSegment uint32

	// spareIndex passes an emptied hash index from the persister to the writer.
	spareIndex atomic.Pointer[hashIndex]

	// persistedSegments belongs to the persister. Its elements are immutable.
	persistedSegments []*wire.RecordSegment
}

// Open opens the store that manifest describes; nil describes an empty one. The
// directory may hold other files, unless they start with "records-" or "index-".
func Open(fs vfs.FS, path string, manifest *wire.RecordManifest) (*Store, error) {
	s := &Store{directory: directory{fs, path}, nextNumber: max(manifest.GetNextNumber(), 1)}
	isListed := map[string]bool{}
	for _, saved := range manifest.GetClasses() {
		c := s.getClass(int(saved.RetentionBits))
		c.firstSegment = saved.FirstSegment
		for _, segment := range saved.Segments {
			name := formatFileName(segmentPrefix, segment.Number)
			if err := s.checkLength(name, segment.Length); err != nil {
				return nil, err
			}
			isListed[name] = true
			// No process appends to a segment that an earlier one created.
			segment.IsOpen = false
			s.maxExpiry = max(s.maxExpiry, wire.FromMicroseconds(segment.MaxExpiryUs))
		}
		c.persistedSegments = slices.Clone(saved.Segments)
		for _, savedRun := range saved.Runs {
			r, err := s.directory.loadRun(savedRun)
			if err != nil {
				return nil, err
			}
			c.runs, isListed[r.getFileName()] = append(c.runs, r), true
		}
	}
	names, err := fs.List(path)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	return s, s.RemoveObsolete(slices.DeleteFunc(names, func(name string) bool {
		return isListed[name] || !strings.HasPrefix(name, segmentPrefix) && !strings.HasPrefix(name, runPrefix)
	}))
}

func (s *Store) checkLength(name string, length uint32) error {
	path := s.directory.getPath(name)
	info, err := s.directory.fs.Stat(path)
	if err == nil && info.Size() < int64(length) {
		return fmt.Errorf("%s is corrupt: it has %d bytes, expected %d", path, info.Size(), length)
	}
	return err
}

// Close releases the open segments without syncing them. No other call may be running.
func (s *Store) Close() error {
	var err error
	for _, c := range s.classes {
		for _, segment := range c.segments {
			err = errors.Join(err, segment.file.Close())
		}
	}
	return err
}

// getClass needs no lock to read classes, because only the writer changes it.
func (s *Store) getClass(retentionBits int) *class {
	for _, c := range s.classes {
		if c.retentionBits == retentionBits {
			return c
		}
	}
	c := &class{retentionBits: retentionBits, newest: newHashIndex(0)}
	c.hashIndexes = []*hashIndex{c.newest}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.classes = append(s.classes, c)
	return c
}

func (s *Store) allocateNumber() (uint32, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.nextNumber == math.MaxUint32 {
		return 0, errors.New("the record store has used every file number")
	}
	s.nextNumber++
	return s.nextNumber - 1, nil
}

// Add copies a record that expires retention after now. Lookups see it after Commit.
func (s *Store) Add(digest slot.Digest, value []byte, now, retention time.Duration) error {
	if len(value) > MaxValueBytes {
		return fmt.Errorf("a value of %d bytes exceeds the limit of %d", len(value), MaxValueBytes)
	}
	c := s.getClass(bits.Len64(uint64(retention.Microseconds())))
	if len(c.segments) == 0 || c.segments[len(c.segments)-1].length >= maxSegmentBytes {
		if err := s.startSegment(c, now+retention/segmentsPerRetention); err != nil {
			return err
		}
	}
	last, start := c.segments[len(c.segments)-1], len(c.buffer)
	c.buffer = appendRecord(c.buffer, Record{Digest: digest, Expiry: now + retention, Value: value})
	c.pendingEntries = append(c.pendingEntries, indexEntry{key: getKey(digest), at: location{segment: last.number, offset: last.length}})
	last.length += uint32(len(c.buffer) - start)
	last.maxExpiry = max(last.maxExpiry, now+retention)
	s.maxExpiry = max(s.maxExpiry, last.maxExpiry)
	return nil
}

// GetMaxExpiry returns a time at which none of the records added so far is live. Only the writer may call it.
func (s *Store) GetMaxExpiry() time.Duration { return s.maxExpiry }

func (s *Store) startSegment(c *class, closeAt time.Duration) error {
	if err := s.commitClass(c); err != nil {
		return err
	}
	number, err := s.allocateNumber()
	if err != nil {
		return err
	}
	// Unlike createFile, this never makes the writer wait for the disk.
	file, err := s.directory.fs.Create(s.directory.getPath(formatFileName(segmentPrefix, number)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	c.segments = append(c.segments, &segment{number: number, file: file, closeAt: closeAt})
	return nil
}

// CountPendingBytes returns the size of the records that Commit would write.
func (s *Store) CountPendingBytes() (byteCount int) {
	for _, c := range s.classes {
		byteCount += len(c.buffer)
	}
	return byteCount
}

// Commit writes the added records, without syncing, and shows them to lookups.
func (s *Store) Commit() error {
	for _, c := range s.classes {
		if err := s.commitClass(c); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) commitClass(c *class) error {
	if len(c.buffer) == 0 {
		return nil
	}
	if err := c.segments[len(c.segments)-1].write(c.buffer); err != nil {
		return err
	}
	c.newest = c.newest.reserve(len(c.pendingEntries))
	for _, entry := range c.pendingEntries { // lookups do not wait for these cache misses
		c.newest.prefetchSlot(entry.key)
	}
	s.mutex.Lock()
	c.hashIndexes[len(c.hashIndexes)-1] = c.newest
	for _, entry := range c.pendingEntries {
		c.newest.add(entry)
	}
	s.mutex.Unlock()
	c.buffer, c.pendingEntries = c.buffer[:0], c.pendingEntries[:0]
	return nil
}

package recordstore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/pacedfs"
)

// Generation is the records between two calls of Seal.
type Generation struct {
	now     time.Duration
	classes []sealedClass
}

type sealedClass struct {
	class *class
	index *hashIndex
	// segments are copies. The generation owns the files of the first closedCount.
	segments    []segment
	closedCount int
}

// Seal ends a generation after Commit. It does no I/O. The caller passes every
// generation to Persist, in order, or to Discard. With closesSegments, no file of the
// generation's manifest grows any more, as Export requires.
func (s *Store) Seal(now time.Duration, closesSegments bool) *Generation {
	generation := &Generation{now: now}
	for _, c := range s.classes {
		sealed := sealedClass{class: c, closedCount: len(c.segments)}
		for _, segment := range c.segments {
			sealed.segments = append(sealed.segments, *segment)
		}
		if last := len(c.segments) - 1; last >= 0 && !closesSegments && now < c.segments[last].closeAt {
			sealed.closedCount--
		}
		c.segments = slices.Delete(c.segments, 0, sealed.closedCount)

		sealed.index, c.newest = c.newest, reuseHashIndex(c.spareIndex.Swap(nil), c.newest.entryCount)
		s.mutex.Lock()
		c.hashIndexes = append(c.hashIndexes, c.newest)
		s.mutex.Unlock()
		generation.classes = append(generation.classes, sealed)
	}
	return generation
}

// Discard releases a generation that will not be persisted, because the store
// has failed or is closing.
func (g *Generation) Discard() error {
	var err error
	for _, sealed := range g.classes {
		for _, segment := range sealed.segments[:sealed.closedCount] {
			err = errors.Join(err, segment.file.Close())
		}
	}
	return err
}

// Persist syncs the generation and returns a manifest of the store as of its
// Seal, without the files that had expired by then. Once that manifest is
// durable, the caller passes obsoleteNames to RemoveObsolete.
func (s *Store) Persist(generation *Generation) (manifest *wire.RecordManifest, obsoleteNames []string, err error) {
	defer func() { err = errors.Join(err, generation.Discard()) }()
	manifest = &wire.RecordManifest{}
	for _, sealed := range generation.classes {
		if err := s.persistClass(sealed); err != nil {
			return nil, nil, err
		}
	}
	s.mutex.Lock()
	for _, sealed := range generation.classes {
		s.dropExpiredLocked(sealed.class, generation.now)
		manifest.Classes = append(manifest.Classes, sealed.class.describeLocked())
	}
	manifest.NextNumber = s.nextNumber
	obsoleteNames, s.obsoleteNames = s.obsoleteNames, nil
	s.mutex.Unlock()
	return manifest, obsoleteNames, pacedfs.SyncDirectory(s.directory.fs, s.directory.path)
}

// persistClass syncs the segments and replaces the oldest hash index by a run.
func (s *Store) persistClass(sealed sealedClass) error {
	c := sealed.class
	var maxExpiry time.Duration
	c.persistedSegments = slices.DeleteFunc(c.persistedSegments, (*wire.RecordSegment).GetIsOpen)
	for index, segment := range sealed.segments {
		if err := segment.file.Sync(); err != nil {
			return err
		}
		maxExpiry = max(maxExpiry, segment.maxExpiry)
		c.persistedSegments = append(c.persistedSegments, &wire.RecordSegment{
			Number: segment.number, Length: segment.length, MaxExpiryUs: segment.maxExpiry.Microseconds(), IsOpen: index >= sealed.closedCount,
		})
		// The last closed segment stays cached, for the resends that follow a failover.
		if previous := len(c.persistedSegments) - 2; index < sealed.closedCount && previous >= 0 {
			if err := s.directory.readFile(formatFileName(segmentPrefix, c.persistedSegments[previous].Number), evictFromPageCache); err != nil {
				return err
			}
		}
	}
	var runs []*run
	if sealed.index.entryCount > 0 {
		number, err := s.allocateNumber()
		if err != nil {
			return err
		}
		r, err := newRun(number, uint64(sealed.index.entryCount))
		if err != nil {
			return err
		}
		r.maxExpiry, runs = maxExpiry, append(runs, r)
		if err := s.directory.writeRun(r, slices.Values(sealed.index.sortEntries())); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	c.runs, c.hashIndexes = append(c.runs, runs...), slices.Delete(c.hashIndexes, 0, 1)
	s.mutex.Unlock()
	sealed.index.reset()
	c.spareIndex.Store(sealed.index)
	return nil
}

// dropExpiredLocked never drops an open segment: closeAt precedes its expiry.
func (s *Store) dropExpiredLocked(c *class, now time.Duration) {
	for isFirstExpired(c.persistedSegments, now) {
		number := c.persistedSegments[0].Number
		s.obsoleteNames = append(s.obsoleteNames, formatFileName(segmentPrefix, number))
		c.persistedSegments, c.firstSegment = c.persistedSegments[1:], number+1
	}
	s.dropRunsLocked(c, func(r *run) bool { return r.maxExpiry <= now && !slices.Contains(c.mergingRuns, r) })
}

func (s *Store) dropRunsLocked(c *class, isObsolete func(*run) bool) {
	for _, r := range c.runs {
		if isObsolete(r) {
			s.obsoleteNames = append(s.obsoleteNames, r.getFileName())
		}
	}
	c.runs = slices.DeleteFunc(c.runs, isObsolete)
}

func (c *class) describeLocked() *wire.RecordClass {
	saved := &wire.RecordClass{RetentionBits: uint32(c.retentionBits), FirstSegment: c.firstSegment, Segments: slices.Clone(c.persistedSegments)}
	for _, r := range c.runs {
		saved.Runs = append(saved.Runs, r.describe())
	}
	return saved
}

// RemoveObsolete deletes the files that Persist named.
func (s *Store) RemoveObsolete(names []string) error {
	s.mutex.Lock()
	s.removalCount += uint64(len(names))
	s.mutex.Unlock()
	for _, name := range names {
		if err := s.directory.fs.Remove(s.directory.getPath(name)); err != nil {
			return err
		}
	}
	return nil
}

// RemoveExpired is RemoveObsolete for a manifest that has not become durable. The next Persist names the index files again.
// The caller must pass the durable manifest to OmitExpiredSegments before it opens that.
func (s *Store) RemoveExpired(names []string) error {
	var segmentNames []string
	s.mutex.Lock()
	for _, name := range names {
		if strings.HasPrefix(name, segmentPrefix) {
			segmentNames = append(segmentNames, name)
		} else {
			s.obsoleteNames = append(s.obsoleteNames, name)
		}
	}
	s.mutex.Unlock()
	return s.RemoveObsolete(segmentNames)
}

// OmitExpiredSegments removes from manifest the segments that a Persist at now can have dropped.
func OmitExpiredSegments(manifest *wire.RecordManifest, now time.Duration) {
	for _, saved := range manifest.GetClasses() {
		for isFirstExpired(saved.Segments, now) {
			saved.Segments, saved.FirstSegment = saved.Segments[1:], saved.Segments[0].Number+1
		}
	}
}

func isFirstExpired(segments []*wire.RecordSegment, now time.Duration) bool {
	return len(segments) > 0 && segments[0].MaxExpiryUs <= now.Microseconds()
}

// Export adds hard links to the files of manifest, which must have no open segment,
// to the directory target. The caller keeps RemoveObsolete from running.
func (s *Store) Export(manifest *wire.RecordManifest, target string) error {
	var names []string
	for _, saved := range manifest.GetClasses() {
		for _, segment := range saved.Segments {
			if segment.IsOpen {
				return fmt.Errorf("segment %d is open, expected a manifest of closed segments", segment.Number)
			}
			names = append(names, formatFileName(segmentPrefix, segment.Number))
		}
		for _, r := range saved.Runs {
			names = append(names, formatFileName(runPrefix, r.Number))
		}
	}
	d := s.directory
	for _, name := range names {
		if err := vfs.LinkOrCopy(d.fs, d.getPath(name), d.fs.PathJoin(target, name)); err != nil {
			return err
		}
	}
	return nil
}

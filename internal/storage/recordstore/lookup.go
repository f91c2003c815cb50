package recordstore

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/slot"
)

// candidate says where a record may be: at a known location, or, if run is not
// nil, at the locations that run has for the record's key.
type candidate struct {
	// digestIndex is a position in the argument of Lookup.
	digestIndex  int
	at           location
	run          *run
	firstSegment uint32
}

// Lookup returns the newest value of each digest, or nil if it has no record that is
// live at now. The caller owns the values.
func (s *Store) Lookup(digests []slot.Digest, now time.Duration) ([][]byte, error) {
	values := make([][]byte, len(digests))
	var expiries []time.Duration
	err := s.readCandidates(func() []candidate { return s.findCandidatesLocked(digests) }, func(c candidate) error {
		digest := digests[c.digestIndex]
		return s.visitRecords(c, getKey(digest), getKey(digest), func(record Record) {
			if expiries == nil {
				expiries = slices.Repeat([]time.Duration{now}, len(digests))
			}
			if record.Digest == digest && expiries[c.digestIndex] < record.Expiry {
				values[c.digestIndex], expiries[c.digestIndex] = record.Value, record.Expiry
			}
		})
	})
	return values, err
}

// MayContainAny is false if Lookup would find none of digests. It does no I/O.
func (s *Store) MayContainAny(digests []slot.Digest) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.findCandidatesLocked(digests)) > 0
}

// findCandidatesLocked probes one structure at a time for all digests, so that
// the cache misses overlap.
func (s *Store) findCandidatesLocked(digests []slot.Digest) (candidates []candidate) {
	masks := make([]filterMask, len(digests))
	for index, digest := range digests {
		masks[index] = computeMask(getKey(digest))
	}
	for _, c := range s.classes {
		for _, recent := range c.hashIndexes {
			for _, digest := range digests {
				recent.prefetchSlot(getKey(digest))
			}
			for index, digest := range digests {
				recent.visitLocations(getKey(digest), func(at location) { candidates = append(candidates, candidate{digestIndex: index, at: at}) })
			}
		}
		for _, r := range c.runs {
			for index, digest := range digests {
				if r.filter.mayContain(getKey(digest), &masks[index]) {
					candidates = append(candidates, candidate{digestIndex: index, run: r, firstSegment: c.firstSegment})
				}
			}
		}
	}
	return candidates
}

// ListRecords returns every record that is live at now, ordered by digest and expiry. It
// reads each one separately through the index, so it suits only small stores.
func (s *Store) ListRecords(now time.Duration) (records []Record, err error) {
	err = s.readCandidates(func() (candidates []candidate) {
		records = nil
		for _, c := range s.classes {
			for _, recent := range c.hashIndexes {
				for _, entry := range recent.sortEntries() {
					candidates = append(candidates, candidate{at: entry.at})
				}
			}
			for _, r := range c.runs {
				candidates = append(candidates, candidate{run: r, firstSegment: c.firstSegment})
			}
		}
		return candidates
	}, func(c candidate) error {
		return s.visitRecords(c, 0, math.MaxUint64, func(record Record) {
			if now < record.Expiry {
				records = append(records, record)
			}
		})
	})
	slices.SortFunc(records, func(a, b Record) int {
		return cmp.Or(bytes.Compare(a.Digest[:], b.Digest[:]), cmp.Compare(a.Expiry, b.Expiry))
	})
	return records, err
}

// readCandidates calls findLocked under the mutex and read without it. It starts
// again if a merge or an expiry has removed a file in between.
func (s *Store) readCandidates(findLocked func() []candidate, read func(candidate) error) error {
	for {
		s.mutex.RLock()
		candidates, removalCount := findLocked(), s.removalCount
		s.mutex.RUnlock()
		var err error
		for index := 0; err == nil && index < len(candidates); index++ {
			err = read(candidates[index])
		}
		if !errors.Is(err, fs.ErrNotExist) || s.getRemovalCount() == removalCount {
			return err
		}
	}
}

func (s *Store) getRemovalCount() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.removalCount
}

// visitRecords reads the candidate's records, in a run those whose key is in
// [firstKey, lastKey].
func (s *Store) visitRecords(c candidate, firstKey, lastKey uint64, visit func(Record)) (err error) {
	locations := []location{c.at}
	if c.run != nil {
		if locations, err = s.directory.findLocations(c.run, firstKey, lastKey); err != nil {
			return err
		}
	}
	for _, at := range locations {
		if at.segment < c.firstSegment {
			continue
		}
		record, err := s.directory.readRecordAt(at)
		if err != nil {
			return err
		}
		visit(record)
	}
	return nil
}

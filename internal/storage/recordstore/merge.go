package recordstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
)

// Runs of similar size are merged four at a time, so an entry is rewritten about
// log4(records / records per generation) times and a lookup probes about 1.5
// filters for each of those steps.
const (
	mergeRunCount = 4
	// maxMergedEntries bounds a merge's time and its extra memory and disk space.
	maxMergedEntries = 1 << 30
	// cancelCheckEntries is how many entries a merge copies between looks at its context.
	cancelCheckEntries = 1 << 16
)

// Merge merges runs until none are due, or ctx ends. A merge is not due while it would take over half of the free disk space.
func (s *Store) Merge(ctx context.Context) error {
	for ctx.Err() == nil {
		maxEntryCount := uint64(maxMergedEntries)
		if usage, err := s.directory.fs.GetDiskUsage(s.directory.getPath("")); err == nil {
			maxEntryCount = min(maxEntryCount, usage.AvailBytes/2/(entryBytes+filterBytesPerKey))
		}
		c, inputs, firstSegment := s.startMerge(maxEntryCount)
		if c == nil {
			return nil
		}
		merged, err := s.writeMergedRun(ctx, inputs, firstSegment)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.dropRunsLocked(c, func(r *run) bool { return slices.Contains(inputs, r) })
		c.runs, c.mergingRuns = append(c.runs, merged), nil
		s.mutex.Unlock()
	}
	return ctx.Err()
}

// MeasurePeakMemory returns the bytes that the runs keep in memory, plus what the
// largest possible merge adds until its inputs are released.
func (s *Store) MeasurePeakMemory() (sizeBytes uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, c := range s.classes {
		for _, r := range c.runs {
			sizeBytes += uint64(len(r.filter) + len(r.firstKeys)*keyBytes)
		}
	}
	return sizeBytes + min(sizeBytes, maxMergedEntries*filterBytesPerKey)
}

// startMerge returns a nil class if no merge is due.
func (s *Store) startMerge(maxEntryCount uint64) (c *class, inputs []*run, firstSegment uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.classes {
		if c.mergingRuns = chooseMergeInputs(c.runs, maxEntryCount); c.mergingRuns != nil {
			return c, c.mergingRuns, c.firstSegment
		}
	}
	return nil, nil, 0
}

// chooseMergeInputs returns the smallest mergeRunCount runs of which the largest
// has at most a third of the entries, or nil.
func chooseMergeInputs(runs []*run, maxEntryCount uint64) []*run {
	sorted := slices.SortedStableFunc(slices.Values(runs), func(a, b *run) int { return cmp.Compare(a.entryCount, b.entryCount) })
	for end := mergeRunCount; end <= len(sorted); end++ {
		inputs := sorted[end-mergeRunCount : end]
		if total := countEntries(inputs); total <= maxEntryCount && 3*sorted[end-1].entryCount <= total {
			return inputs
		}
	}
	return nil
}

func countEntries(runs []*run) (entryCount uint64) {
	for _, r := range runs {
		entryCount += r.entryCount
	}
	return entryCount
}

// writeMergedRun omits the entries of segments before firstSegment. After an
// error it leaves a file that no manifest lists.
func (s *Store) writeMergedRun(ctx context.Context, inputs []*run, firstSegment uint32) (merged *run, err error) {
	number, err := s.allocateNumber()
	if err != nil {
		return nil, err
	}
	if merged, err = newRun(number, countEntries(inputs)); err != nil {
		return nil, err
	}
	var readers []*runReader
	for _, r := range inputs {
		file, openError := s.directory.fs.Open(s.directory.getPath(r.getFileName()))
		if openError != nil {
			return nil, openError
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		readers = append(readers, newRunReader(r, file, 0, sequentialBytes))
		merged.maxExpiry = max(merged.maxExpiry, r.maxExpiry)
	}
	err = s.directory.writeRun(merged, mergeEntries(ctx, readers, firstSegment))
	for index, reader := range readers {
		if reader.err != nil {
			return nil, fmt.Errorf("read %s: %w", s.directory.getPath(inputs[index].getFileName()), reader.err)
		}
	}
	return merged, errors.Join(err, ctx.Err())
}

// mergeEntries is incomplete if ctx ends or a reader fails.
func mergeEntries(ctx context.Context, readers []*runReader, firstSegment uint32) iter.Seq[indexEntry] {
	type cursor struct {
		entry  indexEntry
		reader *runReader
	}
	return func(yield func(indexEntry) bool) {
		var cursors []cursor
		for _, reader := range readers {
			if entry, ok := reader.readEntry(); ok {
				cursors = append(cursors, cursor{entry, reader})
			}
		}
		for count := 0; len(cursors) > 0 && (count%cancelCheckEntries != 0 || ctx.Err() == nil); count++ {
			least := 0
			for index := range cursors {
				if cursors[index].entry.key < cursors[least].entry.key {
					least = index
				}
			}
			current := &cursors[least]
			if current.entry.at.segment >= firstSegment && !yield(current.entry) {
				return
			}
			var ok bool
			if current.entry, ok = current.reader.readEntry(); !ok {
				cursors = slices.Delete(cursors, least, least+1)
			}
		}
	}
}

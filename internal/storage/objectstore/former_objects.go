package objectstore

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/protocol/objectname"
)

// A former object is one that the members that a forced recovery gave up may refer to, and the recovered log does not.
// Each has an empty marker, because log nodes may list the store but need not be allowed to read it.

const (
	// completionSuffix ends the key of the marker that is written after all others of its generation.
	completionSuffix       = "complete"
	concurrentMarkerWrites = 16
)

func (s *Store) formatFormerPrefix(cell int) string {
	return fmt.Sprintf("%s/%d/generations-%d-former/", s.clusterID, s.restoreID, cell)
}

// MarkFormerObjects records names as all the former objects of cell's generation.
func (s *Store) MarkFormerObjects(ctx context.Context, cell int, generation uint64, names []objectname.Name) error {
	prefix := fmt.Sprintf("%s%d/", s.formatFormerPrefix(cell), generation)
	writes, writeContext := errgroup.WithContext(ctx)
	writes.SetLimit(concurrentMarkerWrites)
	for _, name := range names {
		if writeContext.Err() == nil {
			writes.Go(func() error { return s.writeMarker(writeContext, prefix+name.String()) })
		}
	}
	if err := errors.Join(writes.Wait(), ctx.Err()); err != nil {
		return err
	}
	return s.writeMarker(ctx, prefix+completionSuffix)
}

// ListFormerObjects returns the names that MarkFormerObjects has recorded for generation, and whether that call succeeded.
func (s *Store) ListFormerObjects(ctx context.Context, cell int, generation uint64) (names []objectname.Name, isComplete bool, _ error) {
	prefix := s.formatFormerPrefix(cell) + strconv.FormatUint(generation, 10) + "/"
	err := s.walkKeys(ctx, prefix, func(key string) bool {
		suffix, hasPrefix := strings.CutPrefix(key, prefix)
		if name, isValid := objectname.Parse(suffix); hasPrefix && isValid {
			names = append(names, name)
		}
		isComplete = isComplete || suffix == completionSuffix
		return true
	})
	return names, isComplete, err
}

// DeleteFormerMarkers removes what MarkFormerObjects has written for any generation of cell.
func (s *Store) DeleteFormerMarkers(ctx context.Context, cell int) error {
	var deleteError error
	err := s.walkKeys(ctx, s.formatFormerPrefix(cell), func(key string) bool {
		ctx, cancel := context.WithTimeout(ctx, s.stallTimeout)
		defer cancel()
		deleteError = s.deleteKey(ctx, key)
		return deleteError == nil
	})
	return errors.Join(err, deleteError)
}

// IsWrittenAfter reports whether the store's clock was past threshold when it stored name.
func (s *Store) IsWrittenAfter(ctx context.Context, name objectname.Name, threshold time.Time) (bool, error) {
	key := s.formatKey(name)
	if s.directory == "" {
		listed, err := s.listFirstObject(ctx, key)
		return listed != nil && listed.Key == key && listed.ModTime.After(threshold), err
	}
	ctx, cancel := context.WithTimeout(ctx, s.stallTimeout)
	defer cancel()
	modifiedAt := make(chan time.Time, 1)
	if err := callFileSystem(ctx, func() error {
		attributes, err := s.bucket.Attributes(ctx, key)
		if err == nil {
			modifiedAt <- attributes.ModTime
		}
		return err
	}); err != nil {
		return false, err
	}
	return (<-modifiedAt).After(threshold), nil
}

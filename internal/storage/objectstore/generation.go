package objectstore

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// ErrUnmarked means that a generation is the highest, but that its marker could not be written.
var ErrUnmarked = errors.New("cannot write the marker of a forced recovery")

// ClaimGeneration returns nil or ErrUnmarked if the log of cell that has generation may remove objects. A forced recovery
// raises the generation and keeps the names, so members that were given up would remove the objects that
// their log lacks. An empty marker for each generation stops them, also if they reach only the store.
func (s *Store) ClaimGeneration(ctx context.Context, cell int, generation uint64) error {
	prefix := fmt.Sprintf("%s/%d/generations-%d/", s.clusterID, s.restoreID, cell)
	highest := s.restoreID // a restore has names of its own, and needs no marker
	err := s.walkKeys(ctx, prefix, func(key string) bool {
		marked, _ := strconv.ParseUint(strings.TrimPrefix(key, prefix), 10, 64) // 0 for a partial file
		highest = max(highest, marked)
		return true
	})
	switch {
	case err != nil || max(generation, s.restoreID) == highest:
		return err
	case generation < highest:
		return fmt.Errorf("the object %s%d shows that cell %d was recovered by force from another log; delete it if that log is gone for good", prefix, highest, cell)
	}
	if err := s.writeMarker(ctx, prefix+strconv.FormatUint(generation, 10)); err != nil {
		return fmt.Errorf("%w: %w", ErrUnmarked, err)
	}
	return nil
}

func (s *Store) writeMarker(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, s.stallTimeout)
	defer cancel()
	if s.directory != "" {
		return callFileSystem(ctx, func() error { return s.writeFile(ctx, key, strings.NewReader("")) })
	}
	return s.bucket.WriteAll(ctx, key, nil, nil)
}

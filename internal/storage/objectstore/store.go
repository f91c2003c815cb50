// Package objectstore keeps the payloads and outputs that are too large for the log in a
// bucket or a directory.
//
// Invariants:
//
//   - An object is written once, under a new name, and is durable when Write returns.
//   - A read reaches io.EOF only if the content matches the reference's size and checksum.
//   - An object is lost only if a store that works confirms its absence.
//   - A stream reads only its own objects.
//   - A transfer uses bounded memory, and fails if the store makes no progress.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"sync/atomic"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	"example.com/vireo/internal/protocol/objectname"
)

const (
	// MaxStallTimeout is the time without progress after which a call fails, unless LimitStallTimeout has lowered it.
	MaxStallTimeout = 10 * time.Second
	// restoredInfix is between an owner's prefix and the name of an object that a restore has copied from a backup.
	restoredInfix = "restored/"
)

// Store is safe for concurrent use.
type Store struct {
	bucket *blob.Bucket
	// versions is nil unless the bucket is S3.
	versions *s3Versions
	// directory is "" unless the bucket is one.
	directory    string
	clusterID    string
	restoreID    uint64
	stallTimeout time.Duration
	// isClusterDirectoryRequired matters only in a directory.
	isClusterDirectoryRequired *atomic.Bool
	// markerPath is set for a local store. That file exists once the cluster's subdirectory has.
	markerPath string
	// slowUploadBytes is the size of the last large write to a bucket that outlasted stallTimeout, or 0 once one as large has not.
	slowUploadBytes *atomic.Int64
}

// formatKey returns where this cluster keeps name. Its copy of an earlier cluster's object is below its own prefix,
// because that cluster may still be removing objects.
func (s *Store) formatKey(name objectname.Name) string {
	if name.RestoreID == s.restoreID {
		return name.String()
	}
	return s.GetOwner(int(name.Cell)).FormatPrefix() + restoredInfix + name.String()
}

// GetOwner returns the owner of the objects that are now written for cell.
func (s *Store) GetOwner(cell int) objectname.Owner {
	return objectname.Owner{ClusterID: s.clusterID, RestoreID: s.restoreID, Cell: uint32(cell)}
}

// LimitStallTimeout returns the same store, which waits at most timeout for progress.
func (s *Store) LimitStallTimeout(timeout time.Duration) *Store {
	limited := *s
	limited.stallTimeout = min(s.stallTimeout, timeout)
	return &limited
}

// CheckAccess returns nil if the store answers a listing.
func (s *Store) CheckAccess(ctx context.Context) error {
	if s.directory != "" {
		w := s.startWatchdog(ctx)
		defer w.stop()
		return callFileSystem(w.ctx, s.checkDirectory)
	}
	_, err := s.listFirstObject(ctx, s.clusterID+"/")
	return err
}

// listFirstObject returns nil if no key has prefix.
func (s *Store) listFirstObject(ctx context.Context, prefix string) (*blob.ListObject, error) {
	ctx, cancel := context.WithTimeout(ctx, s.stallTimeout)
	defer cancel()
	listed, _, err := s.bucket.ListPage(ctx, blob.FirstPageToken, 1, &blob.ListOptions{Prefix: prefix})
	if len(listed) == 0 {
		return nil, err
	}
	return listed[0], err
}

// List yields the names of the objects that owner may remove, and stops after an error. On the way it removes
// what crashed writers have left in a directory.
func (s *Store) List(ctx context.Context, owner objectname.Owner) iter.Seq2[objectname.Name, error] {
	return func(yield func(objectname.Name, error) bool) {
		prefix, isStopped := owner.FormatPrefix(), false
		visit := func(key string) bool {
			name, isObject := objectname.Parse(strings.TrimPrefix(key, prefix+restoredInfix))
			isStopped = isObject && !yield(name, nil)
			return !isStopped
		}
		if err := s.walkErasableKeys(ctx, prefix, visit); err != nil && !isStopped {
			yield(objectname.Name{}, fmt.Errorf("list objects: %w", err))
		}
	}
}

// walkKeys passes the keys below prefix to visit until that returns false.
func (s *Store) walkKeys(ctx context.Context, prefix string, visit func(key string) bool) error {
	if s.directory != "" {
		return s.walkFiles(ctx, prefix, visit)
	}
	for listing := s.bucket.List(&blob.ListOptions{Prefix: prefix}); ; {
		ctx, cancel := context.WithTimeout(ctx, s.stallTimeout)
		listed, err := listing.Next(ctx)
		cancel()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || !visit(listed.Key) {
			return err
		}
	}
}

// Delete succeeds if the object does not exist. Of an earlier cluster's object, it removes only this cluster's copy.
func (s *Store) Delete(ctx context.Context, name string) error {
	parsed, isValid := objectname.Parse(name)
	if !isValid {
		return ErrForeign
	}
	ctx, cancel := context.WithTimeout(ctx, s.stallTimeout)
	defer cancel()
	if err := s.deleteKey(ctx, s.formatKey(parsed)); gcerrors.Code(err) != gcerrors.NotFound {
		return err
	}
	return nil
}

func (s *Store) deleteKey(ctx context.Context, key string) error {
	if s.versions != nil {
		return s.versions.deleteKey(ctx, key)
	}
	if s.directory == "" {
		return s.bucket.Delete(ctx, key)
	}
	return callFileSystem(ctx, func() error { return s.bucket.Delete(ctx, key) })
}

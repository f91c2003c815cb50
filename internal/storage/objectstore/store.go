// Package objectstore keeps the payloads and outputs that are too large for the log in a
// bucket or a directory.
//
// Invariants:
//
//   - An object is written once, under a new name, and is durable when Write returns.
//   - A read reaches io.EOF only if the content matches the reference's size and checksum.
//   - A stream reads only its own objects.
//   - A transfer uses bounded memory, and fails if the store makes no progress.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	"example.com/vireo/internal/protocol/objectname"
)

const maxStallTimeout = 10 * time.Second

// Store is safe for concurrent use.
type Store struct {
	bucket *blob.Bucket
	// directory is "" unless the bucket is one.
	directory    string
	clusterID    string
	restoreID    uint64
	stallTimeout time.Duration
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
	ctx, cancel := context.WithTimeout(ctx, s.stallTimeout)
	defer cancel()
	_, _, err := s.bucket.ListPage(ctx, blob.FirstPageToken, 1, &blob.ListOptions{Prefix: s.clusterID + "/"})
	return err
}

// List yields the names of owner's objects, and stops after an error. On the way it removes
// what crashed writers have left in a directory.
func (s *Store) List(ctx context.Context, owner objectname.Owner) iter.Seq2[objectname.Name, error] {
	listing := s.bucket.List(&blob.ListOptions{Prefix: owner.FormatPrefix()})
	readKey := func() (string, error) {
		ctx, cancel := context.WithTimeout(ctx, s.stallTimeout)
		defer cancel()
		listed, err := listing.Next(ctx)
		if err != nil {
			return "", err
		}
		if s.isAbandonedFile(listed) {
			err = s.Delete(ctx, listed.Key)
		}
		return listed.Key, err
	}
	return func(yield func(objectname.Name, error) bool) {
		for {
			key, err := readKey()
			if errors.Is(err, io.EOF) {
				return
			} else if err != nil {
				yield(objectname.Name{}, fmt.Errorf("list objects: %w", err))
				return
			}
			name, isObject := objectname.Parse(key)
			if isObject && !yield(name, nil) {
				return
			}
		}
	}
}

// Delete succeeds if the object does not exist.
func (s *Store) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, s.stallTimeout)
	defer cancel()
	err := s.bucket.Delete(ctx, name)
	if gcerrors.Code(err) == gcerrors.NotFound {
		return nil
	}
	return err
}

// watchdog cancels a transfer that waits for the store for too long. It is paused while the
// transfer waits for its other end.
type watchdog struct {
	ctx     context.Context // the transfer is the scope of this context
	cancel  context.CancelCauseFunc
	timer   *time.Timer
	timeout time.Duration
}

func (s *Store) startWatchdog(ctx context.Context) *watchdog {
	w := &watchdog{timeout: s.stallTimeout}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.timer = time.AfterFunc(w.timeout, func() { w.cancel(fmt.Errorf("the object store made no progress for %v", w.timeout)) })
	return w
}

func (w *watchdog) pause()  { w.timer.Stop() }
func (w *watchdog) resume() { w.timer.Reset(w.timeout) }

func (w *watchdog) stop() {
	w.pause()
	w.cancel(nil)
}

// explainError replaces the error of a cancelled transfer by the cause.
func (w *watchdog) explainError(err error) error {
	if w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	return err
}

package objectstore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"sync"
	"sync/atomic"

	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // registers its URL scheme

	pb "example.com/vireo/api/vireov1"
)

// ErrNotConfigured means that the chain has no object store.
var ErrNotConfigured = errors.New("the cluster file has no object_store")

// Opener holds a node's Store. It is safe for concurrent use.
type Opener struct {
	clusterID, roleDirectory string

	// isInUse is the store's isClusterDirectoryRequired.
	isInUse atomic.Bool

	mutex sync.Mutex
	store *Store
}

// NewOpener takes the node's directory from `vireo init`, which locates the store of `vireo up`.
func NewOpener(clusterID, roleDirectory string) *Opener {
	return &Opener{clusterID: clusterID, roleDirectory: roleDirectory}
}

// MarkInUse makes the absence of the cluster's directory an outage, also before the store is open.
func (o *Opener) MarkInUse() { o.isInUse.Store(true) }

// GetStore opens the store of a committed chain on the first call. No later chain names another one.
func (o *Opener) GetStore(ctx context.Context, chain *pb.Chain) (_ *Store, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.store == nil {
		o.store, err = o.open(ctx, chain, &o.isInUse)
	}
	return o.store, err
}

// OpenDirectory opens the store in directory, which it creates if necessary. It waits for that disk without limit.
func OpenDirectory(directory, clusterID string, restoreID uint64) (*Store, error) {
	store := &Store{clusterID: clusterID, restoreID: restoreID, stallTimeout: math.MaxInt64, isClusterDirectoryRequired: new(atomic.Bool)}
	return store, store.openDirectory(directory, true)
}

// CheckStore verifies that a proposed chain's store can be listed.
func (o *Opener) CheckStore(ctx context.Context, chain *pb.Chain) error {
	if chain.GetObjectStore().GetUrl() == pb.LocalObjectStoreURL && !hasLocalDirectory(o.roleDirectory) {
		return fmt.Errorf(`the url %q is only for "vireo up", with objects/ in its data directory; name a bucket or a directory that all nodes share`, pb.LocalObjectStoreURL)
	}
	store, err := o.open(ctx, chain, new(atomic.Bool))
	if err != nil {
		return err
	}
	return errors.Join(store.CheckAccess(ctx), store.bucket.Close())
}

func (o *Opener) open(ctx context.Context, chain *pb.Chain, isInUse *atomic.Bool) (*Store, error) {
	if chain.GetObjectStore() == nil {
		return nil, ErrNotConfigured
	}
	store, address := &Store{clusterID: o.clusterID, restoreID: chain.RestoreId, stallTimeout: MaxStallTimeout}, chain.ObjectStore.Url
	store.isClusterDirectoryRequired, store.slowUploadBytes = isInUse, new(atomic.Int64)
	w := store.startWatchdog(ctx)
	defer w.stop()
	parsed, err := url.Parse(address)
	switch {
	case err != nil:
	case address == pb.LocalObjectStoreURL:
		store.isClusterDirectoryRequired = new(atomic.Bool) // it is no mount point, and a restore may have left it empty
		err = callFileSystem(w.ctx, func() error { return store.openLocalDirectory(o.roleDirectory) })
	case parsed.Scheme == "file":
		err = callFileSystem(w.ctx, func() error { return store.openDirectory(parsed.Path, false) })
	case !blob.DefaultURLMux().ValidBucketScheme(parsed.Scheme):
		err = fmt.Errorf("this program has no driver for %s://; build it with -tags gcs or -tags azure", parsed.Scheme)
	default:
		store.bucketURL = parsed
		// A driver may keep the context for refreshing its credentials.
		store.bucket, err = openBucket(context.WithoutCancel(ctx), address)
	}
	if err != nil {
		return nil, fmt.Errorf("open the object store: %w", err)
	}
	return store, nil
}

// PrepareDirectory is CreateClusterDirectory with the timeout for a silent file system.
func (s *Store) PrepareDirectory(ctx context.Context) error {
	w := s.startWatchdog(ctx)
	defer w.stop()
	return callFileSystem(w.ctx, s.CreateClusterDirectory)
}

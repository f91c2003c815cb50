package objectstore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // registers its URL scheme

	pb "example.com/vireo/api/vireov1"
)

// ErrNotConfigured means that the chain has no object store.
var ErrNotConfigured = errors.New("the cluster file has no object_store")

// Opener holds a node's Store. It is safe for concurrent use.
type Opener struct {
	clusterID, roleDirectory string

	mutex sync.Mutex
	store *Store
}

// NewOpener takes the node's directory from `vireo init`, which locates the store of `vireo up`.
func NewOpener(clusterID, roleDirectory string) *Opener {
	return &Opener{clusterID: clusterID, roleDirectory: roleDirectory}
}

// GetStore opens the store of a committed chain on the first call. No later chain names another one.
func (o *Opener) GetStore(ctx context.Context, chain *pb.Chain) (_ *Store, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.store == nil {
		o.store, err = o.open(ctx, chain, true)
	}
	return o.store, err
}

// OpenDirectory opens the store in directory, which it creates if necessary. It waits for that disk without limit.
func OpenDirectory(directory, clusterID string, restoreID uint64) (*Store, error) {
	store := &Store{clusterID: clusterID, restoreID: restoreID, stallTimeout: math.MaxInt64, isClusterDirectoryRequired: new(atomic.Bool)}
	return store, store.openDirectory(directory, true)
}

// CheckStore verifies that a proposed chain's store can be listed, and that it keeps no version that this node cannot erase.
func (o *Opener) CheckStore(ctx context.Context, chain *pb.Chain) error {
	if chain.GetObjectStore().GetUrl() == pb.LocalObjectStoreURL && !hasLocalDirectory(o.roleDirectory) {
		return fmt.Errorf(`the url %q is only for "vireo up", with objects/ in its data directory; name a bucket or a directory that all nodes share`, pb.LocalObjectStoreURL)
	}
	store, err := o.open(ctx, chain, false)
	if err != nil {
		return err
	}
	err = store.CheckAccess(ctx)
	if err == nil {
		_, err = store.probeVersioning(ctx)
	}
	return errors.Join(err, store.bucket.Close())
}

// PrepareStore creates the cluster's subdirectory in a shared directory, and does nothing in any other store.
// It is only for a store to which no object can have been written, since it would fill an empty mount point.
func (o *Opener) PrepareStore(ctx context.Context, chain *pb.Chain) error {
	if !strings.HasPrefix(chain.GetObjectStore().GetUrl(), "file:") {
		return nil
	}
	store, err := o.open(ctx, chain, false)
	if err != nil {
		return err
	}
	w := store.startWatchdog(ctx)
	defer w.stop()
	return errors.Join(callFileSystem(w.ctx, store.createClusterDirectory), store.bucket.Close())
}

// open requires the cluster's subdirectory in a shared directory if isPrepared.
func (o *Opener) open(ctx context.Context, chain *pb.Chain, isPrepared bool) (*Store, error) {
	if chain.GetObjectStore() == nil {
		return nil, ErrNotConfigured
	}
	store, address := &Store{clusterID: o.clusterID, restoreID: chain.RestoreId, stallTimeout: MaxStallTimeout}, chain.ObjectStore.Url
	store.isClusterDirectoryRequired, store.slowUploadBytes = new(atomic.Bool), new(atomic.Int64)
	w := store.startWatchdog(ctx)
	defer w.stop()
	parsed, err := url.Parse(address)
	switch {
	case err != nil:
	case address == pb.LocalObjectStoreURL:
		err = callFileSystem(w.ctx, func() error { return store.openLocalDirectory(o.roleDirectory) })
	case parsed.Scheme == "file":
		store.isClusterDirectoryRequired.Store(isPrepared)
		err = callFileSystem(w.ctx, func() error { return store.openDirectory(parsed.Path, false) })
	case !blob.DefaultURLMux().ValidBucketScheme(parsed.Scheme):
		err = fmt.Errorf("this program has no driver for %s://; build it with -tags gcs or -tags azure", parsed.Scheme)
	default:
		// A driver may keep the context for refreshing its credentials.
		store.bucket, err = openBucket(context.WithoutCancel(ctx), address)
		var client *s3.Client
		if err == nil && store.bucket.As(&client) {
			store.versions = &s3Versions{client: client, bucketName: parsed.Host, keyPrefix: parsed.Query().Get("prefix")}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the object store: %w", err)
	}
	return store, nil
}

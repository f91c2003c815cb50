package worker

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/objectstore"
)

// ConcurrentTransfers limits the transfers of one batch, one join or one prefetch.
const ConcurrentTransfers = 8

// ObjectClient is a worker's access to the object store. It contacts nobody until an item
// needs the store. It is safe for concurrent use.
type ObjectClient struct {
	// Lifetime ends with the worker.
	Lifetime context.Context
	Opener   *objectstore.Opener
	Logger   *slog.Logger

	// chain is nil until a batch has named a store.
	chain                   atomic.Pointer[pb.Chain]
	readOutage, writeOutage outage
	readChecker             readChecker
	downloadLimiter         downloadLimiter
	access                  storeAccess
	// failedReads maps the name of each object of suspendReads to its *suspension.
	failedReads     sync.Map
	prefetchedBytes atomic.Int64
	// suspensionMutex keeps concurrent failures of one item from starting a suspension each.
	suspensionMutex sync.Mutex
}

// ApplySettings takes the settings of a batch.
func (c *ObjectClient) ApplySettings(settings *wire.StoreSettings) {
	if settings.Url == "" || c.chain.Load() != nil {
		return
	}
	// The URL aliases the memory of its batch.
	c.chain.Store(&pb.Chain{ObjectStore: &pb.ObjectStore{Url: strings.Clone(settings.Url)}, RestoreId: settings.RestoreId})
}

// HasStore reports whether a batch has named an object store.
func (c *ObjectClient) HasStore() bool { return c.chain.Load() != nil }

type largeOutputKey struct{}

// WithLargeOutputCheck returns the context in which AllowsLargeOutputs calls isAllowed.
func WithLargeOutputCheck(ctx context.Context, isAllowed func() bool) context.Context {
	return context.WithValue(ctx, largeOutputKey{}, isAllowed)
}

// AllowsLargeOutputs tells a handler that has found an output above pb.MaxPayloadBytes
// whether to read the rest of it.
func AllowsLargeOutputs(ctx context.Context) bool {
	isAllowed, hasCheck := ctx.Value(largeOutputKey{}).(func() bool)
	return hasCheck && isAllowed()
}

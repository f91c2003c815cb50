package worker

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/objectstore"
)

// After a failed transfer, further ones fail at once until a probe in the background has succeeded, so that
// an outage delays one batch only. A store may list its objects and yet not read or write them, and a full one
// still reads. So reads and writes recover separately, each by a probe of its own kind.

const (
	storeProbeInterval = 250 * time.Millisecond
	// maxObjectProbeInterval ends the backoff of the probes that download a whole object.
	maxObjectProbeInterval = 8 * time.Second
	// probeBytes is the size of the smallest output in the store. A server may keep a tiny object with its metadata.
	probeBytes = pb.MaxPayloadBytes + 1
)

var errStoreUnavailable = errors.New("the object store is unavailable")

// probeNonce keeps the probes of different processes apart, since a store may limit the rate of writes to one name.
var probeNonce = rand.Uint64()

// storeCall is a transfer or a probe.
type storeCall func(context.Context, *objectstore.Store) error

// outage holds the probe of one kind of transfer, or nil while that kind works.
type outage struct{ atomic.Pointer[storeCall] }

// ReadObject returns the content of object, which must be one of stream's. A store with a known latency gets more than stallTimeout.
// itemObjects are all objects that the same item needs, including object. After a failure, they are prefetched together.
func (c *ObjectClient) ReadObject(
	ctx context.Context, stallTimeout time.Duration, stream string, object *pb.Object, itemObjects []*pb.Object,
) (content []byte, err error) {
	if suspended, hasFailed := c.failedReads.Load(object.Name); hasFailed {
		return suspended.(*suspension).takeContent(ctx, object.Name)
	}
	// The probe outlives the memory of the batch, which these alias.
	stream, object = strings.Clone(stream), cloneObject(object)
	var isDeferred bool
	read := func(ctx context.Context, store *objectstore.Store) (err error) {
		limitedTimeout := c.readChecker.limitStallTimeout(stallTimeout)
		content, err = store.LimitStallTimeout(c.readChecker.addLatency(ctx, limitedTimeout)).ReadAll(ctx, stream, object)
		if c.readChecker.observeRead(err); !isOutage(err) || ctx.Err() != nil {
			return err
		}
		c.suspendReads(limitedTimeout, stream, object, itemObjects)
		if isDeferred = limitedTimeout < min(stallTimeout, objectstore.MaxStallTimeout); isDeferred {
			return nil // a short pause is no outage
		}
		c.readChecker.observeError(err)
		return err
	}
	probe := newReadProbe(stream, object, 1, io.Discard)
	if err := c.readChecker.checkObject(ctx, stallTimeout, func() error { return c.runTransfer(c.Lifetime, &c.readOutage, probe, probe) }); err != nil {
		if errors.Is(err, errCheckTimeout) {
			c.suspendReads(stallTimeout, stream, object, itemObjects)
		}
		return nil, err
	}
	err = c.runTransfer(ctx, &c.readOutage, read, probe)
	if isDeferred {
		return nil, errStoreUnavailable
	}
	if err == nil {
		c.access.update(func(state *wire.StoreAccess) { state.HasRead = true })
	}
	return content, err
}

func cloneObject(object *pb.Object) *pb.Object {
	object = proto.CloneOf(object)
	object.Name = strings.Clone(object.Name)
	return object
}

func newReadProbe(stream string, object *pb.Object, maxBytes int64, destination io.Writer) storeCall {
	return func(ctx context.Context, store *objectstore.Store) error {
		reader, err := store.Open(ctx, stream, object)
		if err != nil {
			return err
		}
		defer reader.Close()
		_, err = io.Copy(destination, io.LimitReader(reader, maxBytes))
		return err
	}
}

func newWriteProbe(cell int) storeCall {
	return func(ctx context.Context, store *objectstore.Store) error {
		// Each probe overwrites the last. No request refers to this name, so a sweep removes it.
		_, err := store.Write(ctx, objectname.Name{Owner: store.GetOwner(cell), Nonce: probeNonce}, bytes.NewReader(make([]byte, probeBytes)), nil)
		return err
	}
}

// WriteOutput stores an output of the request with id.
func (c *ObjectClient) WriteOutput(ctx context.Context, id *pb.RequestID, request *pb.Request, output []byte) (object *pb.Object, err error) {
	cell := int(id.Cell)
	write := func(ctx context.Context, store *objectstore.Store) (err error) {
		name := objectname.New(store.GetOwner(cell), request.Stream, request.Key)
		name.Term, name.Sequence = id.Term, id.Sequence
		object, err = store.Write(ctx, name, bytes.NewReader(output), nil)
		return err
	}
	err = c.runTransfer(ctx, &c.writeOutage, write, newWriteProbe(cell))
	if !errors.Is(err, objectstore.ErrNotConfigured) && ctx.Err() == nil {
		c.access.update(func(state *wire.StoreAccess) {
			state.HasWritten, state.NeedsWrite = state.HasWritten || err == nil, isOutage(err)
		})
	}
	return object, err
}

// DiscardOutputs deletes, in the background, results of WriteOutput that were never reported. objects may contain nil.
// A sweep cannot tell them from outputs on their way to the log, so they would fill the store while their request is unfinished.
func (c *ObjectClient) DiscardOutputs(objects []*pb.Object) {
	go func() {
		ctx, chain := c.Lifetime, c.chain.Load()
		for _, object := range objects {
			if object == nil {
				continue
			}
			deleteObject := func(ctx context.Context, store *objectstore.Store) error { return store.Delete(ctx, object.Name) }
			if c.callStore(ctx, chain, deleteObject) == nil {
				continue
			}
			c.probeUntilRecovery(ctx, chain, maxObjectProbeInterval, checkAccess)
			if err := c.callStore(ctx, chain, deleteObject); err != nil {
				c.Logger.Warn("could not delete the parts of a failed split; they stay until its request expires", "error", err)
				return
			}
		}
	}()
}

func checkAccess(ctx context.Context, store *objectstore.Store) error { return store.CheckAccess(ctx) }

// checkListingOrWrite is the probe of writes after a failed read. A store that refuses listings may still transfer objects.
func checkListingOrWrite(ctx context.Context, store *objectstore.Store) error {
	if err := checkAccess(ctx, store); !isOutage(err) {
		return err
	}
	return newWriteProbe(0)(ctx, store)
}

// runTransfer calls transfer, unless its kind has an outage. The probe of the latest item
// replaces that of earlier ones, so that one unreadable object does not stop the others.
func (c *ObjectClient) runTransfer(ctx context.Context, kind *outage, transfer, probe storeCall) error {
	if current := kind.Load(); current != nil {
		kind.CompareAndSwap(current, &probe)
		return errStoreUnavailable
	}
	chain := c.chain.Load()
	if chain == nil {
		return objectstore.ErrNotConfigured
	}
	err := c.callStore(ctx, chain, transfer)
	if isOutage(err) && ctx.Err() == nil {
		if c.beginOutage(chain, kind, probe) {
			c.Logger.Warn("the object store failed; large items wait until it answers", "error", err)
		}
		c.beginOutage(chain, &c.readOutage, checkAccess)
		c.beginOutage(chain, &c.writeOutage, checkListingOrWrite)
	}
	return err
}

func (c *ObjectClient) callStore(ctx context.Context, chain *pb.Chain, call storeCall) error {
	openContext, cancel := context.WithTimeout(ctx, objectstore.MaxStallTimeout)
	defer cancel()
	store, err := c.Opener.GetStore(openContext, chain)
	if err != nil {
		return err
	}
	return call(ctx, store)
}

// beginOutage returns false if kind already has one.
func (c *ObjectClient) beginOutage(chain *pb.Chain, kind *outage, probe storeCall) bool {
	if !kind.CompareAndSwap(nil, &probe) {
		return false
	}
	go func() {
		defer kind.Store(nil)
		probe := func(ctx context.Context, store *objectstore.Store) error { return (*kind.Load())(ctx, store) }
		if kind != &c.writeOutage { // a probe of reads fails for one bad object too
			c.probeUntilRecovery(c.Lifetime, chain, storeProbeInterval, probe)
			return
		}
		for time.Sleep(storeProbeInterval); c.Lifetime.Err() == nil && isOutage(c.callStore(c.Lifetime, chain, probe)); time.Sleep(storeProbeInterval) {
			// A worker that only reads lacks nothing once its reads work.
			c.access.update(func(state *wire.StoreAccess) { state.HasOutage = state.NeedsWrite || c.readOutage.Load() != nil })
		}
		c.access.update(func(state *wire.StoreAccess) { state.HasOutage, state.NeedsWrite = false, false })
	}()
	return true
}

func (c *ObjectClient) probeUntilRecovery(ctx context.Context, chain *pb.Chain, maxInterval time.Duration, probe storeCall) {
	for err, interval := errStoreUnavailable, storeProbeInterval; isOutage(err) && ctx.Err() == nil; interval = min(2*interval, maxInterval) {
		time.Sleep(interval)
		err = c.callStore(ctx, chain, probe)
	}
}

func isOutage(err error) bool {
	return err != nil && !errors.Is(err, objectstore.ErrLost) && !errors.Is(err, objectstore.ErrForeign)
}

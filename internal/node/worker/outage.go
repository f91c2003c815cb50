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
	"example.com/vireo/internal/storage/objectstore"
)

// After a failed transfer, further ones fail at once until a probe in the background has succeeded, so that
// an outage delays one batch only. A store may list its objects and yet not read or write them, and a full one
// still reads. So reads and writes recover separately, each by a probe of its own kind.

const (
	storeProbeInterval = 250 * time.Millisecond
	// probeBytes is the size of the smallest output in the store. A server may keep a tiny object with its metadata.
	probeBytes = pb.MaxPayloadBytes + 1
)

var errStoreUnavailable = errors.New("the object store is unavailable")

// storeCall is a transfer or a probe.
type storeCall func(context.Context, *objectstore.Store) error

// outage holds the probe of one kind of transfer, or nil while that kind works.
type outage struct{ atomic.Pointer[storeCall] }

// ReadObject returns the content of object, which must be one of stream's.
func (c *ObjectClient) ReadObject(ctx context.Context, stallTimeout time.Duration, stream string, object *pb.Object) (content []byte, err error) {
	// The probe outlives the memory of the batch, which these alias.
	stream, object = strings.Clone(stream), proto.CloneOf(object)
	object.Name = strings.Clone(object.Name)
	read := func(ctx context.Context, store *objectstore.Store) (err error) {
		content, err = store.ReadAll(ctx, stream, object)
		return err
	}
	err = c.runTransfer(ctx, stallTimeout, &c.readOutage, read, func(ctx context.Context, store *objectstore.Store) error {
		reader, err := store.Open(ctx, stream, object)
		if err != nil {
			return err
		}
		defer reader.Close()
		_, err = io.Copy(io.Discard, io.LimitReader(reader, 1))
		return err
	})
	return content, err
}

// WriteOutput stores an output of the request with id.
func (c *ObjectClient) WriteOutput(ctx context.Context, id *pb.RequestID, request *pb.Request, output []byte) (object *pb.Object, err error) {
	template, cell := objectname.New(objectname.Owner{}, request.Stream, request.Key), int(id.Cell)
	template.Term, template.Sequence = id.Term, id.Sequence
	writeContent := func(ctx context.Context, store *objectstore.Store, content []byte) (*pb.Object, error) {
		name := template
		name.Owner, name.Nonce = store.GetOwner(cell), rand.Uint64()
		return store.Write(ctx, name, bytes.NewReader(content), nil)
	}
	write := func(ctx context.Context, store *objectstore.Store) (err error) {
		object, err = writeContent(ctx, store, output)
		return err
	}
	err = c.runTransfer(ctx, objectstore.MaxStallTimeout, &c.writeOutage, write, func(ctx context.Context, store *objectstore.Store) error {
		_, err := writeContent(ctx, store, make([]byte, probeBytes)) // a sweep removes it, like the output of a lost attempt
		return err
	})
	return object, err
}

// runTransfer calls transfer, unless its kind has an outage. The probe of the latest item
// replaces that of earlier ones, so that one unreadable object does not stop the others.
func (c *ObjectClient) runTransfer(ctx context.Context, stallTimeout time.Duration, kind *outage, transfer, probe storeCall) error {
	if current := kind.Load(); current != nil {
		kind.CompareAndSwap(current, &probe)
		return errStoreUnavailable
	}
	chain, err := c.loadChain(ctx)
	if err != nil {
		return err
	}
	if err = c.callStore(ctx, chain, stallTimeout, transfer); isOutage(err) && ctx.Err() == nil {
		if c.beginOutage(chain, kind, probe) {
			c.Logger.Warn("the object store failed; large items wait until it answers", "error", err)
		}
		for _, other := range []*outage{&c.readOutage, &c.writeOutage} {
			c.beginOutage(chain, other, func(ctx context.Context, store *objectstore.Store) error { return store.CheckAccess(ctx) })
		}
	}
	return err
}

func (c *ObjectClient) callStore(ctx context.Context, chain *pb.Chain, stallTimeout time.Duration, call storeCall) error {
	openContext, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	store, err := c.Opener.GetStore(openContext, chain)
	if err != nil {
		return err
	}
	return call(ctx, store.LimitStallTimeout(stallTimeout))
}

// beginOutage returns false if kind already has one.
func (c *ObjectClient) beginOutage(chain *pb.Chain, kind *outage, probe storeCall) bool {
	if !kind.CompareAndSwap(nil, &probe) {
		return false
	}
	go func() {
		defer kind.Store(nil)
		for err := errStoreUnavailable; isOutage(err) && c.Lifetime.Err() == nil; {
			time.Sleep(storeProbeInterval)
			err = c.callStore(c.Lifetime, chain, objectstore.MaxStallTimeout, *kind.Load())
		}
	}()
	return true
}

func isOutage(err error) bool {
	return err != nil && !errors.Is(err, objectstore.ErrLost) && !errors.Is(err, objectstore.ErrForeign)
}

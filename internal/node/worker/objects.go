package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/objectstore"
)

const settingsTimeout = 2 * time.Second

// ObjectClient is a worker's access to the object store. It contacts nobody until an item
// needs the store. It is safe for concurrent use.
type ObjectClient struct {
	// Lifetime ends with the worker.
	Lifetime context.Context
	Dialer   transport.Dialer
	// Addresses are those of the log nodes of one cell.
	Addresses []string
	Opener    *objectstore.Opener
	Stage     string
	Logger    *slog.Logger

	settingsMutex sync.Mutex
	// chain is nil until a dispatcher or a log node has named a store.
	chain atomic.Pointer[pb.Chain]
	// hasSettings is set once a dispatcher has said whether there is a store.
	hasSettings             atomic.Bool
	readOutage, writeOutage outage
	readChecker             readChecker
	// failedReads maps the name of each object of suspendReads to its *suspension.
	failedReads     sync.Map
	prefetchedBytes atomic.Int64
}

// ApplySettings takes the settings of a batch. The log nodes at Addresses may all have been replaced.
func (c *ObjectClient) ApplySettings(settings *wire.StoreSettings) {
	c.hasSettings.Store(true)
	if settings.IsInUse {
		c.Opener.MarkInUse()
	}
	if settings.Url == "" || c.chain.Load() != nil {
		return
	}
	stage := &pb.Stage{Name: c.Stage}
	if settings.IsAtMostOnce {
		stage.Effect = pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE
	}
	// The URL aliases the memory of its batch.
	c.chain.Store(&pb.Chain{Stages: []*pb.Stage{stage}, ObjectStore: &pb.ObjectStore{Url: strings.Clone(settings.Url)}, RestoreId: settings.RestoreId})
}

// loadChain returns a chain that names the store, or else an error.
func (c *ObjectClient) loadChain(ctx context.Context) (*pb.Chain, error) {
	c.settingsMutex.Lock()
	defer c.settingsMutex.Unlock()
	if c.chain.Load() == nil {
		chain, err := c.fetchChain(ctx)
		if err != nil {
			return nil, err
		}
		c.chain.Store(chain)
	}
	return c.chain.Load(), nil
}

// CanRunTwice reports whether the worker's stage is known not to be at_most_once.
func (c *ObjectClient) CanRunTwice() bool {
	return slices.ContainsFunc(c.chain.Load().GetStages(), func(stage *pb.Stage) bool {
		return (stage.Name == c.Stage || stage.Group == c.Stage) && stage.Effect != pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE
	})
}

// fetchChain believes any log node that there is a store, and a leader that there is none.
// A dispatcher's chain may be older, so it decides only if no leader answers.
func (c *ObjectClient) fetchChain(ctx context.Context) (*pb.Chain, error) {
	answers := make(chan *wire.ObjectSettings, len(c.Addresses))
	for _, address := range c.Addresses {
		go func() { answers <- c.askLogNode(ctx, address) }()
	}
	for range c.Addresses {
		settings := <-answers
		if settings.GetChain().GetObjectStore() != nil {
			return settings.Chain, nil
		} else if settings.GetIsLeader() {
			return nil, objectstore.ErrNotConfigured
		}
	}
	if c.hasSettings.Load() && ctx.Err() == nil {
		return nil, objectstore.ErrNotConfigured
	}
	c.Logger.Warn("no log node named the object store; large items wait", "addresses", c.Addresses)
	return nil, fmt.Errorf("none of the log nodes at %q named the object store", c.Addresses)
}

// askLogNode returns nil without an answer.
func (c *ObjectClient) askLogNode(ctx context.Context, address string) *wire.ObjectSettings {
	ctx, cancel := context.WithTimeout(ctx, settingsTimeout)
	defer cancel()
	connection, err := c.Dialer.Dial(ctx, address, transport.ChannelObjects)
	if err != nil {
		return nil
	}
	link, settings := transport.NewLink(connection), &wire.ObjectSettings{}
	context.AfterFunc(ctx, func() { _ = link.Close() })
	if link.Receive(settings) != nil {
		return nil
	}
	return settings
}

// MayStoreOutputs is false if the cluster has no object store. It may ask the log nodes.
func (c *ObjectClient) MayStoreOutputs(ctx context.Context) bool {
	_, err := c.loadChain(ctx)
	return !errors.Is(err, objectstore.ErrNotConfigured)
}

type largeOutputKey struct{}

// WithLargeOutputCheck returns the context in which AllowsLargeOutputs calls isAllowed.
func WithLargeOutputCheck(ctx context.Context, isAllowed func(context.Context) bool) context.Context {
	return context.WithValue(ctx, largeOutputKey{}, isAllowed)
}

// AllowsLargeOutputs tells a handler that has found an output above pb.MaxPayloadBytes
// whether to read the rest of it.
func AllowsLargeOutputs(ctx context.Context) bool {
	isAllowed, hasCheck := ctx.Value(largeOutputKey{}).(func(context.Context) bool)
	return hasCheck && isAllowed(ctx)
}

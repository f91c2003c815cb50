// Package dispatcher runs a dispatch.Dispatcher on real links. Every log node has one,
// and `vireo dispatcher` is one by itself. It has no disk and takes part in no election.
package dispatcher

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// drainTimeout bounds the wait for other nodes, from the end of the last batch.
	drainTimeout = 15 * time.Second
	pollInterval = 5 * time.Millisecond
)

// Options configures a Host.
type Options struct {
	// Address is where workers and other dispatchers reach Mux.
	Name, Address string
	// IsDedicated means that the process is not a log node.
	IsDedicated bool
	// HasGeneratedName is that of wire.HostHello.
	HasGeneratedName bool
	// OwnCell is the cell of the log node, and 0 in a dedicated host.
	OwnCell int
	// Partition selects the cells that the host serves.
	Partition int
	// Cells and AddedCellCount are those of config.Topology.
	Cells          []config.Cell
	AddedCellCount int
	Mux            *transport.Mux
	Dialer         transport.Dialer
	ParsePolicy    scheduler.PolicyParser
	Logger         *slog.Logger
	// HandleReports takes what workers send to a leader in this process. It is nil in a dedicated host.
	HandleReports func([]*wire.Item)
}

// Host is a shard of the stages that the coordinator assigns to it.
type Host struct {
	options    Options
	loop       *eventLoop
	peers      *transport.PeerSet
	lastLinkID atomic.Uint64
	// awaitsAddition means that the last leader that announced itself is of a cell that the cluster has not registered yet.
	awaitsAddition atomic.Bool
	// announcedCells passes the leaders' lists of added cells to connectCells.
	announcedCells chan []*pb.AddedCell
}

// New returns a host that connects once Run is called.
func New(options Options) *Host {
	h := &Host{options: options, announcedCells: make(chan []*pb.AddedCell)}
	h.peers = transport.NewPeerSet(options.Dialer, transport.ChannelTransfer, nil, h.servePeer, options.Logger)
	h.loop = newEventLoop(options.Mux, h.peers, options.Logger, dispatch.NewDispatcher(dispatch.DispatcherConfig{
		Name: options.Name, Address: options.Address, Partition: options.Partition, ParsePolicy: options.ParsePolicy, OwnsMessages: true,
		Zone: options.Dialer.Zone, FirstNonce: dispatch.NewFirstNonce(options.Name, rand.Uint64()),
	}))
	return h
}

// Run serves until ctx ends or the listener fails.
func (h *Host) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { h.loop.run(ctx); return nil })
	tasks.Go(func() error { h.loop.measureLoad(ctx); return nil })
	tasks.Go(func() error { h.peers.Run(ctx); return nil })
	tasks.Go(func() error { return h.options.Mux.ServeLinks(ctx, transport.ChannelWorker, h.serveWorker) })
	tasks.Go(func() error {
		serve := func(link *transport.Link) error { return h.servePeer(ctx, "", link) }
		return h.options.Mux.ServeHostLinks(ctx, transport.ChannelTransfer, h.options.Dialer.LoadHistoryID, serve)
	})
	tasks.Go(func() error { h.connectCells(ctx); return nil })
	return tasks.Wait()
}

// Leave makes the host pass on its workers and its items.
func (h *Host) Leave() {
	h.loop.post(event{inspect: func(now time.Duration, core *dispatch.Dispatcher) { core.Leave(now) }})
}

// Drain returns once the running batches have finished, and other
// nodes have the results. Call it after Leave.
func (h *Host) Drain(ctx context.Context) {
	h.waitUntil(ctx, dispatch.Never, func(now time.Duration, core *dispatch.Dispatcher) bool {
		return core.IsDrained(now) || !core.HasBatch()
	})
	h.waitUntil(ctx, drainTimeout, func(now time.Duration, core *dispatch.Dispatcher) bool { return core.IsDrained(now) })
}

// CheckReadiness reports ready while the host hears the leader of some cell, or its partition is being added.
func (h *Host) CheckReadiness() (state string, isReady bool) {
	if h.waitUntil(context.Background(), 10*pollInterval, func(now time.Duration, core *dispatch.Dispatcher) bool { return core.HasLeader(now) }) {
		return "serving", true
	}
	// Helm waits for the new pods before it adds their cells.
	if h.awaitsAddition.Load() {
		return "waiting_for_cell", true
	}
	return "no_leader", false
}

// WaitForReservedRate returns the sum of the streams' reserved rates, once a leader has
// sent the chain, or 0 when ctx ends.
func (h *Host) WaitForReservedRate(ctx context.Context) float64 {
	rates := make(chan float64, 1)
	if !h.waitUntil(ctx, dispatch.Never, func(_ time.Duration, core *dispatch.Dispatcher) bool {
		rate, isKnown := core.SumReservedRates()
		if isKnown {
			rates <- rate
		}
		return isKnown
	}) {
		return 0
	}
	return <-rates
}

// waitUntil reports whether condition, which runs on the loop, held before the timeout.
func (h *Host) waitUntil(ctx context.Context, timeout time.Duration, condition func(time.Duration, *dispatch.Dispatcher) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		result := make(chan bool, 1)
		h.loop.post(event{inspect: func(now time.Duration, core *dispatch.Dispatcher) { result <- condition(now, core) }})
		select {
		case isMet := <-result:
			if isMet {
				return true
			}
		case <-ctx.Done():
		}
	}
	return false
}

// openLink registers link with the loop. peerAddress is set for a link that this host
// dialled to another dispatcher. The caller calls the returned function when it closes.
func (h *Host) openLink(link *transport.Link, peerAddress string) (id dispatch.LinkID, closeLink func()) {
	id = dispatch.LinkID(h.lastLinkID.Add(1))
	h.loop.post(event{link: id, opened: link, peerAddress: peerAddress})
	return id, func() { h.loop.post(event{link: id, isClosed: true}) }
}

func (h *Host) serveWorker(link *transport.Link) error {
	id, closeLink := h.openLink(link, "")
	defer closeLink()
	for {
		message := &wire.FromWorker{}
		err := link.Receive(message)
		if errors.Is(err, transport.ErrPeerSilent) {
			h.loop.post(event{inspect: func(_ time.Duration, core *dispatch.Dispatcher) { core.MarkLinkSilent(id) }})
		}
		if err != nil {
			return err
		}
		if message.Reports != nil && h.options.HandleReports != nil {
			h.options.HandleReports(message.Reports.Items)
		} else {
			h.loop.post(event{link: id, fromWorker: message})
		}
	}
}

func (h *Host) servePeer(_ context.Context, address string, link *transport.Link) error {
	id, closeLink := h.openLink(link, address)
	defer closeLink()
	for {
		message := &wire.DispatchMessage{}
		if err := link.Receive(message); err != nil {
			return err
		}
		h.loop.post(event{link: id, message: message})
	}
}

package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// maxQueuedBatches is far above what a dispatcher prefetches. Further batches are
// returned as revoked.
const maxQueuedBatches = 64

var errSessionEnded = errors.New("session ended")

// session is one period in which the worker is connected to the cluster. This file
// holds its reaction to messages; runner.go holds the batch loop. The errors of
// Send are ignored throughout: they close the link, which its reader reports.
type session struct {
	Config
	peers *transport.PeerSet
	stop  context.CancelCauseFunc

	mutex sync.Mutex
	// changed is signalled when the runner may have something to do.
	changed   sync.Cond
	hosts     []*host
	directory *wire.Directory
	// dispatcher is nil while no host claims the stage.
	dispatcher *dispatcherState
	// lastHost sent the last batch that started, so its link must stay for the result.
	lastHost *host
	// isLeaving is set by a drain or by an unavailable executor. In the second
	// case isUnavailable is set too, and batches are returned instead of run.
	isLeaving, isUnavailable bool
	reportedState            State
}

// host is an open link to a log node or a dispatcher.
type host struct {
	address string
	link    *transport.Link
	// epoch is that of the host's claim, or 0 if it has none.
	epoch uint64
}

// dispatcherState is the worker's state under one claim.
type dispatcherState struct {
	host  *host
	epoch uint64
	queue []queuedBatch
	// The steps of joining and leaving, in order.
	hasJoined, hasSentDrain, isDrained bool
}

type queuedBatch struct {
	*wire.Batch
	host        *host
	arrivalTime time.Time
}

// newSession takes the directory of the previous session, or nil.
func newSession(config Config, directory *wire.Directory) *session {
	// The hosts may all have restarted since, so its version no longer counts.
	s := &session{Config: config, directory: &wire.Directory{Addresses: directory.GetAddresses()}}
	s.changed.L = &s.mutex
	s.peers = transport.NewPeerSet(config.Dialer, transport.ChannelWorker, nil, s.serveLink, config.Logger)
	s.updateLocked()
	return s
}

// run returns nil once the worker has left its dispatcher in order.
func (s *session) run(drainContext context.Context) error {
	ctx, stop := context.WithCancelCause(context.WithoutCancel(drainContext))
	s.stop = stop
	defer context.AfterFunc(drainContext, s.beginDrain)()
	defer s.beginDrain() // wakes an idle runner after a rejection
	// The runner is not awaited, because a handler that hangs cannot be stopped.
	go func() {
		s.runBatches(ctx)
		stop(errSessionEnded)
	}()
	s.peers.Run(ctx)
	if err := context.Cause(ctx); !errors.Is(err, errSessionEnded) {
		return err
	}
	return nil
}

func (s *session) serveLink(_ context.Context, address string, link *transport.Link) error {
	_ = link.Send(&wire.FromWorker{Hello: s.Hello})
	h := &host{address: address, link: link}
	s.mutex.Lock()
	s.hosts = append(s.hosts, h)
	s.mutex.Unlock()
	defer s.removeHost(h)
	for {
		var message wire.ToWorker
		if err := link.Receive(&message); err != nil {
			return err
		}
		s.handleMessage(h, &message)
	}
}

func (s *session) removeHost(removed *host) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hosts = slices.DeleteFunc(s.hosts, func(h *host) bool { return h == removed }); len(s.hosts) == 0 {
		s.directory = &wire.Directory{Addresses: s.directory.Addresses}
	}
	s.updateLocked()
}

func (s *session) handleMessage(h *host, message *wire.ToWorker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.changed.Signal()
	isObeyed := s.dispatcher != nil && s.dispatcher.host == h
	switch {
	case message.Rejection != "":
		s.stop(fmt.Errorf("%w: %s", ErrRejected, message.Rejection))
	case message.Claim != nil:
		if h.epoch = 0; message.Claim.IsActive {
			h.epoch = message.Claim.Epoch
		}
		s.updateLocked()
	case message.Directory != nil && message.Directory.Version >= s.directory.Version:
		s.directory = message.Directory
		s.updateLocked()
	case message.Batch != nil:
		if !isObeyed || message.Batch.Epoch != s.dispatcher.epoch || s.isUnavailable || len(s.dispatcher.queue) == maxQueuedBatches {
			_ = h.link.Send(&wire.FromWorker{RevokedBatch: message.Batch.Id})
			return
		}
		s.dispatcher.queue = append(s.dispatcher.queue, queuedBatch{Batch: message.Batch, host: h, arrivalTime: time.Now()})
	case isObeyed && message.RevokeBatch != 0:
		s.revokeBatchesLocked(func(batch queuedBatch) bool { return batch.Id == message.RevokeBatch })
	case isObeyed && message.Drained:
		s.dispatcher.isDrained = true
	}
}

// updateLocked derives the dispatcher, the links and the state from the claims and the directory.
func (s *session) updateLocked() {
	var claimant *host
	for _, h := range s.hosts {
		if h.epoch > 0 && (claimant == nil || h.epoch > claimant.epoch) {
			claimant = h
		}
	}
	if current := s.dispatcher; current != nil && (current.host != claimant || current.epoch != claimant.epoch) {
		s.revokeBatchesLocked(func(queuedBatch) bool { return true })
		s.dispatcher = nil
	}
	if s.dispatcher == nil && claimant != nil {
		s.dispatcher = &dispatcherState{host: claimant, epoch: claimant.epoch}
	}
	s.peers.SetAddresses(s.listAddressesLocked())
	s.reportStateLocked()
	s.changed.Signal()
}

// listAddressesLocked leaves out the log nodes while a host that is none of them serves
// the worker. The keepalives of a whole fleet would be a load on them.
func (s *session) listAddressesLocked() []string {
	addresses := slices.Clone(s.directory.Addresses)
	if s.dispatcher == nil || slices.Contains(s.Addresses, s.dispatcher.host.address) {
		addresses = append(addresses, s.Addresses...)
	}
	if s.dispatcher != nil {
		addresses = append(addresses, s.dispatcher.host.address)
	}
	if s.lastHost != nil {
		addresses = append(addresses, s.lastHost.address)
	}
	return addresses
}

func (s *session) reportStateLocked() {
	state := StateNoLeader
	switch {
	case s.isUnavailable:
		state = StateHandlerUnavailable
	case s.isLeaving:
		state = StateDraining
	case s.dispatcher != nil && s.dispatcher.hasJoined:
		state = StateServing
	}
	if state != s.reportedState {
		s.reportedState = state
		s.OnStateChange(state)
	}
}

func (s *session) revokeBatchesLocked(matches func(queuedBatch) bool) {
	s.dispatcher.queue = slices.DeleteFunc(s.dispatcher.queue, func(batch queuedBatch) bool {
		if !matches(batch) {
			return false
		}
		_ = batch.host.link.Send(&wire.FromWorker{RevokedBatch: batch.Id})
		return true
	})
}

// findNextLink returns the link to the next stage's dispatcher, or nil.
func (s *session) findNextLink() *transport.Link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, h := range s.hosts {
		if h.address == s.directory.NextAddress {
			return h.link
		}
	}
	return nil
}

// beginDrain asks for no more batches. Those already dispatched still run.
func (s *session) beginDrain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaveLocked()
}

// markUnavailable leaves the dispatcher and returns its batches, beginning with
// unstarted if that is not nil.
func (s *session) markUnavailable(cause error, unstarted *queuedBatch) {
	s.Logger.Warn("the handler is unavailable; returning queued batches", "error", cause)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isUnavailable = true
	// The drain goes first, or the dispatcher would send the batches straight back.
	s.leaveLocked()
	if unstarted != nil {
		_ = unstarted.host.link.Send(&wire.FromWorker{RevokedBatch: unstarted.Id})
	}
	if s.dispatcher != nil {
		s.revokeBatchesLocked(func(queuedBatch) bool { return true })
	}
}

func (s *session) leaveLocked() {
	s.isLeaving = true
	s.reportStateLocked()
	if current := s.dispatcher; current != nil && current.hasJoined && !current.hasSentDrain {
		current.hasSentDrain = true
		_ = current.host.link.Send(&wire.FromWorker{Drain: true})
	}
	s.changed.Signal()
}

// Package replica is the pure state machine of one worker: which dispatcher it obeys,
// which batch it runs next, and where the result goes. The worker process and the
// simulators both run it.
//
// Invariants:
//   - A batch starts only while its link is open and its claim has the highest epoch
//     among the open links. The queue is returned when either ceases to hold.
//   - A batch leaves the queue once: it runs, or is reported as revoked. It is never both.
//   - The worker joins a dispatcher while it runs nothing, so the dispatcher's view of
//     it is complete.
package replica

import (
	"cmp"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// maxQueuedBatches is far above what a dispatcher prefetches. Further batches are
// returned as revoked.
const maxQueuedBatches = 64

// State tells whether a worker takes batches, and if not, why.
type State string

// The states of a worker.
const (
	StateHandlerUnavailable State = "handler_unavailable"
	StateNoLeader           State = "no_leader"
	StateServing            State = "serving"
	StateDraining           State = "draining"
)

// Send is a message for a host. A message for a closed link is dropped.
type Send[Link comparable] struct {
	Link    Link
	Message *wire.FromWorker
}

// Batch is a batch that has arrived.
type Batch[Link comparable] struct {
	*wire.Batch
	ArrivedAt time.Duration
	host      *host[Link]
}

// Session is one period in which a worker is connected to the cluster. Link is the
// caller's handle of a connection. It is not safe for concurrent use.
type Session[Link comparable] struct {
	hello *wire.WorkerHello
	// seeds are the addresses of the log nodes that the worker asks first.
	seeds []string
	hosts []*host[Link]
	// directory is the highest of the open links, or else the last that was.
	directory *wire.Directory
	// dispatcher is nil while no host claims the stage.
	dispatcher *dispatcher[Link]
	// isLeaving is set by a drain or by an unavailable handler. In the second case
	// isUnavailable is set too, and batches are returned instead of run.
	isLeaving, isUnavailable bool

	sends           []Send[Link]
	hasNewAddresses bool
}

// host is an open link to a log node or a dispatcher.
type host[Link comparable] struct {
	link    Link
	address string
	// epoch is that of the host's claim, or 0 if it has none.
	epoch uint64
	// awaitsAnswers holds from a claim until its release. Closing the link before that
	// would put the host's batches in doubt.
	awaitsAnswers bool
	// The host may send batches from hasJoined until it answers a drain, even under an old claim.
	hasJoined, isDraining bool
	// directory is nil until the host has sent one.
	directory *wire.Directory
}

// dispatcher is the worker's state under one claim.
type dispatcher[Link comparable] struct {
	host      *host[Link]
	epoch     uint64
	queue     []Batch[Link]
	hasJoined bool
}

// NewSession returns a session without links. knownAddresses come from an earlier
// session's ListKnownAddresses, in case the seeds have been replaced.
func NewSession[Link comparable](hello *wire.WorkerHello, seeds, knownAddresses []string) *Session[Link] {
	return &Session[Link]{hello: hello, seeds: seeds, directory: &wire.Directory{Addresses: knownAddresses}, hasNewAddresses: true}
}

// ListKnownAddresses returns the hosts of the last directory.
func (s *Session[Link]) ListKnownAddresses() []string { return s.directory.Addresses }

// GetState describes the worker.
func (s *Session[Link]) GetState() State {
	switch {
	case s.isUnavailable:
		return StateHandlerUnavailable
	case s.isLeaving:
		return StateDraining
	case s.dispatcher != nil && s.dispatcher.hasJoined:
		return StateServing
	}
	return StateNoLeader
}

// TakeSends returns the messages to send, in order. They are valid until the next call of any method.
func (s *Session[Link]) TakeSends() []Send[Link] {
	sends := s.sends
	s.sends = s.sends[:0]
	return sends
}

// TakeAddresses returns the hosts to keep links to, or nil if they have not changed. It
// leaves out the seeds while another host serves the worker and hears every cell, since the
// keepalives of a whole fleet would be a load on the log nodes.
func (s *Session[Link]) TakeAddresses() []string {
	if !s.hasNewAddresses {
		return nil
	}
	s.hasNewAddresses = false
	addresses := slices.Clone(s.directory.Addresses)
	if s.dispatcher == nil || s.directory.IsCellMissing || slices.Contains(s.seeds, s.dispatcher.host.address) {
		addresses = append(addresses, s.seeds...)
	}
	for _, h := range s.hosts {
		if h.awaitsAnswers {
			addresses = append(addresses, h.address)
		}
	}
	return addresses
}

func (s *Session[Link]) send(h *host[Link], message *wire.FromWorker) {
	s.sends = append(s.sends, Send[Link]{h.link, message})
}

// AddLink reports a new link to the host at address.
func (s *Session[Link]) AddLink(link Link, address string) {
	added := &host[Link]{link: link, address: address}
	s.hosts = append(s.hosts, added)
	s.send(added, &wire.FromWorker{Hello: s.hello})
}

// CloseLink reports the end of a link.
func (s *Session[Link]) CloseLink(link Link) {
	s.hosts = slices.DeleteFunc(s.hosts, func(h *host[Link]) bool { return h.link == link })
	s.followDirectories()
	s.followClaims()
}

// followDirectories forgets the version of a closed link, which no other host may ever reach.
func (s *Session[Link]) followDirectories() {
	var highest *wire.Directory
	for _, h := range s.hosts {
		if h.directory != nil && (highest == nil || h.directory.Version > highest.Version) {
			highest = h.directory
		}
	}
	s.directory, s.hasNewAddresses = cmp.Or(highest, s.directory), true
}

// HandleMessage takes any message but a rejection.
func (s *Session[Link]) HandleMessage(now time.Duration, link Link, message *wire.ToWorker) {
	index := slices.IndexFunc(s.hosts, func(h *host[Link]) bool { return h.link == link })
	if index < 0 {
		return
	}
	h := s.hosts[index]
	switch isObeyed := s.dispatcher != nil && s.dispatcher.host == h; {
	case message.Batch != nil:
		if !isObeyed || message.Batch.Epoch != s.dispatcher.epoch || s.isUnavailable || len(s.dispatcher.queue) == maxQueuedBatches {
			s.send(h, &wire.FromWorker{RevokedBatch: message.Batch.Id})
		} else {
			s.dispatcher.queue = append(s.dispatcher.queue, Batch[Link]{message.Batch, now, h})
		}
	case message.Claim != nil:
		if h.epoch, h.awaitsAnswers = 0, message.Claim.Epoch != 0; message.Claim.IsActive {
			h.epoch = message.Claim.Epoch
		}
		h.hasJoined = h.hasJoined && h.awaitsAnswers
		s.followClaims()
	case message.Directory != nil:
		h.directory = message.Directory
		s.followDirectories()
	case isObeyed && message.RevokeBatch != 0:
		s.revokeBatches(func(batch Batch[Link]) bool { return batch.Id == message.RevokeBatch })
	case message.Drained:
		h.isDraining = false
	}
}

func (s *Session[Link]) followClaims() {
	var claimant *host[Link]
	for _, h := range s.hosts {
		if h.epoch > 0 && (claimant == nil || h.epoch > claimant.epoch) {
			claimant = h
		}
	}
	if current := s.dispatcher; current != nil && (current.host != claimant || current.epoch != claimant.epoch) {
		s.revokeBatches(func(Batch[Link]) bool { return true })
		s.dispatcher = nil
	}
	if s.dispatcher == nil && claimant != nil {
		s.dispatcher = &dispatcher[Link]{host: claimant, epoch: claimant.epoch}
	}
	s.hasNewAddresses = true
}

func (s *Session[Link]) revokeBatches(matches func(Batch[Link]) bool) {
	s.dispatcher.queue = slices.DeleteFunc(s.dispatcher.queue, func(batch Batch[Link]) bool {
		if !matches(batch) {
			return false
		}
		s.send(batch.host, &wire.FromWorker{RevokedBatch: batch.Id})
		return true
	})
}

// StartBatch is called while the worker runs nothing. It returns the batch to run, if
// there is one, and otherwise joins a new dispatcher.
func (s *Session[Link]) StartBatch() (batch Batch[Link], found bool) {
	switch current := s.dispatcher; {
	case current == nil:
	case len(current.queue) > 0:
		batch = current.queue[0]
		current.queue = slices.Delete(current.queue, 0, 1)
		return batch, true
	case !current.hasJoined && !s.isLeaving:
		current.hasJoined, current.host.hasJoined = true, true
		s.send(current.host, &wire.FromWorker{ReadyEpoch: current.epoch})
	}
	return batch, false
}

// FinishBatch sends the result of batch, which ran from startedAt to now. Without a link
// to the next stage, the outputs go there through this stage's dispatcher.
func (s *Session[Link]) FinishBatch(now, startedAt time.Duration, batch Batch[Link], result *wire.BatchResult) {
	result.Epoch, result.Id = batch.Epoch, batch.Id
	result.RunUs, result.WaitUs = (now - startedAt).Microseconds(), (startedAt - batch.ArrivedAt).Microseconds()
	if index := slices.IndexFunc(s.hosts, func(h *host[Link]) bool { return h.address == s.directory.NextAddress }); index >= 0 {
		if transfer := batch.TakeForwarded(result); transfer != nil {
			s.send(s.hosts[index], &wire.FromWorker{Transfer: transfer})
		}
	}
	s.send(batch.host, &wire.FromWorker{Result: result})
}

// Leave asks for no more batches. Those already dispatched still run.
func (s *Session[Link]) Leave() {
	s.isLeaving = true
	for _, h := range s.hosts {
		if h.hasJoined {
			h.hasJoined, h.isDraining = false, true
			s.send(h, &wire.FromWorker{Drain: true})
		}
	}
}

// HasLeft reports whether no batch can follow, once StartBatch has found none.
func (s *Session[Link]) HasLeft() bool {
	return s.isLeaving && !slices.ContainsFunc(s.hosts, func(h *host[Link]) bool { return h.isDraining })
}

// MarkUnavailable leaves the dispatcher and returns its batches, beginning with those
// that StartBatch returned but that provably did not start.
func (s *Session[Link]) MarkUnavailable(unstarted ...Batch[Link]) {
	s.isUnavailable = true
	// The drain goes first, or the dispatcher would send the batches straight back.
	s.Leave()
	for _, batch := range unstarted {
		s.send(batch.host, &wire.FromWorker{RevokedBatch: batch.Id})
	}
	if s.dispatcher != nil {
		s.revokeBatches(func(Batch[Link]) bool { return true })
	}
}

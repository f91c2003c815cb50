// Package replica is the pure state machine of one worker: which shard of its stage it serves,
// which batch it runs next, and where the result goes. The worker process and the
// simulators both run it.
//
// A worker has links to all shards of its stage, and is joined to one at a time. Each join
// begins a new epoch. The shard ends it by a Redirect, and the worker by a Leave.
//
// Invariants:
//   - A batch is queued only under the worker's current epoch, and starts only while its link is open.
//   - A batch leaves the queue once: it runs, or is reported as revoked. It is never both.
//   - The worker joins a shard while it has no batch to run, so the shard's view of it is complete.
package replica

import (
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

// GetLink returns the link on which the batch arrived.
func (b Batch[Link]) GetLink() Link { return b.host.link }

// Session is one period in which a worker is connected to the cluster. Link is the
// caller's handle of a connection. It is not safe for concurrent use.
type Session[Link comparable] struct {
	hello *wire.WorkerHello
	// seeds are the addresses of the log nodes that the worker asks first.
	seeds []string
	hosts []*host[Link]
	// knownAddresses are those of the hosts' directories, or else the last that were.
	knownAddresses  []string
	hasNewAddresses bool

	// shard is the host that the worker serves, or will join after its batches. It may be nil.
	shard     *host[Link]
	hasJoined bool
	lastEpoch uint64
	queue     []Batch[Link]
	// completedBatches counts all results, and failedBatches the last ones that had only lost attempts.
	completedBatches, failedBatches uint32
	// isLeaving is set with isDraining or isUnavailable. With an unavailable handler, batches are returned instead of run.
	isLeaving, isDraining, isUnavailable bool

	sends []Send[Link]
}

// NewSession returns a session without links. knownAddresses come from an earlier
// session's ListKnownAddresses, in case the seeds have been replaced.
func NewSession[Link comparable](hello *wire.WorkerHello, seeds, knownAddresses []string) *Session[Link] {
	return &Session[Link]{hello: hello, seeds: seeds, knownAddresses: knownAddresses, hasNewAddresses: true}
}

// GetState describes the worker.
func (s *Session[Link]) GetState() State {
	switch {
	case s.isUnavailable:
		return StateHandlerUnavailable
	case s.isLeaving:
		return StateDraining
	case s.shard != nil && s.lastEpoch > 0:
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

func (s *Session[Link]) send(h *host[Link], message *wire.FromWorker) {
	s.sends = append(s.sends, Send[Link]{h.link, message})
}

// HandleMessage takes any message but a rejection.
func (s *Session[Link]) HandleMessage(now time.Duration, link Link, message *wire.ToWorker) {
	index := slices.IndexFunc(s.hosts, func(h *host[Link]) bool { return h.link == link })
	if index < 0 {
		return
	}
	switch h := s.hosts[index]; {
	case message.Batch != nil:
		if !s.isCurrent(h, message.Batch.Epoch) || s.isUnavailable || len(s.queue) == maxQueuedBatches {
			s.send(h, &wire.FromWorker{RevokedBatch: message.Batch.Id})
		} else {
			s.queue = append(s.queue, Batch[Link]{message.Batch, now, h})
		}
	case message.RevokeBatch != 0:
		s.revokeBatches(func(batch Batch[Link]) bool { return batch.host == h && batch.Id == message.RevokeBatch })
	case message.IsPing:
		s.send(h, &wire.FromWorker{IsPingAnswer: true})
	default:
		s.handleMembership(h, message)
	}
}

func (s *Session[Link]) isCurrent(h *host[Link], epoch uint64) bool {
	return h == s.shard && s.hasJoined && epoch == s.lastEpoch
}

func (s *Session[Link]) revokeBatches(matches func(Batch[Link]) bool) {
	s.queue = slices.DeleteFunc(s.queue, func(batch Batch[Link]) bool {
		if !matches(batch) {
			return false
		}
		s.send(batch.host, &wire.FromWorker{RevokedBatch: batch.Id})
		return true
	})
}

// StartBatch is called while the worker runs nothing. It returns the batch to run, if
// there is one, and otherwise joins its shard. Before a batch with NeedsStartReport, the caller flushes its sends.
func (s *Session[Link]) StartBatch() (batch Batch[Link], found bool) {
	switch {
	case len(s.queue) > 0:
		batch = s.queue[0]
		s.queue = slices.Delete(s.queue, 0, 1)
		if batch.NeedsStartReport {
			s.send(batch.host, &wire.FromWorker{StartedBatch: batch.Id})
		}
		return batch, true
	case s.shard != nil && !s.hasJoined && !s.isLeaving:
		s.lastEpoch++
		s.hasJoined, s.shard.epoch = true, s.lastEpoch
		s.send(s.shard, &wire.FromWorker{Join: &wire.Join{Epoch: s.lastEpoch, CompletedBatches: s.completedBatches, FailedBatches: s.failedBatches}})
	}
	return batch, false
}

// FinishBatch sends the result of batch, which ran from startedAt to now. Without a link
// to an item's destination, its output goes there through the batch's own shard.
func (s *Session[Link]) FinishBatch(now, startedAt time.Duration, batch Batch[Link], result *wire.BatchResult) {
	result.Epoch, result.Id = batch.Epoch, batch.Id
	result.RunUs, result.WaitUs = (now - startedAt).Microseconds(), (startedAt - batch.ArrivedAt).Microseconds()
	s.completedBatches++
	s.failedBatches++
	if !result.HasOnlyLostAttempts() {
		s.failedBatches = 0
	}
	for _, forwarding := range batch.TakeForwardings(result) {
		target := s.findHost(forwarding.Address)
		if target == nil || !s.needsLink(target) || target.directory.GetIsClosing() && !forwarding.IsToLeader {
			continue
		}
		switch transfer := batch.Forward(forwarding, result); {
		case transfer == nil:
		case forwarding.IsToLeader:
			s.send(target, &wire.FromWorker{Reports: transfer})
		default:
			s.send(target, &wire.FromWorker{Transfer: transfer})
		}
	}
	s.send(batch.host, &wire.FromWorker{Result: result})
}

// ReportTimeout is called instead of FinishBatch if the handler does not return, before the worker exits.
func (s *Session[Link]) ReportTimeout(batch Batch[Link]) {
	s.send(batch.host, &wire.FromWorker{TimedOutBatch: batch.Id})
}

// Leave asks for no more batches. Those already dispatched still run.
func (s *Session[Link]) Leave() {
	s.isDraining = true
	s.leaveShard()
}

func (s *Session[Link]) leaveShard() {
	if s.hasJoined && !s.isLeaving {
		s.send(s.shard, &wire.FromWorker{Leave: &wire.Leave{IsFinal: true}})
	}
	s.isLeaving = true
}

// HasLeft reports whether no batch can follow, and every shard has had its answers.
func (s *Session[Link]) HasLeft() bool {
	return s.isLeaving && !slices.ContainsFunc(s.hosts, func(h *host[Link]) bool { return h.epoch != 0 })
}

// MarkUnavailable leaves the shard and returns its batches, beginning with those
// that StartBatch returned but that provably did not start.
func (s *Session[Link]) MarkUnavailable(unstarted ...Batch[Link]) {
	s.isUnavailable = true
	// The leave goes first, or the shard would send the batches straight back.
	s.leaveShard()
	for _, batch := range unstarted {
		s.send(batch.host, &wire.FromWorker{RevokedBatch: batch.Id})
	}
	s.revokeBatches(func(Batch[Link]) bool { return true })
}

// MarkAvailable undoes MarkUnavailable, unless Leave was called too.
func (s *Session[Link]) MarkAvailable() {
	if s.isUnavailable && !s.isDraining {
		s.isUnavailable, s.isLeaving, s.hasJoined = false, false, false
		s.followDirectories()
	}
}

// Package replica is the pure state machine of one worker: which shard of its stage each slot serves,
// which batch it runs next, and where the result goes. The worker process and the
// simulators both run it.
//
// A worker has one link to each shard of its stage, which its slots share. A slot is joined to one shard at a
// time. Each join begins an epoch, whose number is unique in the worker and so names the slot too. The
// shard ends it by a Redirect, and the worker by a Leave.
//
// Invariants:
//   - A batch is queued only under its slot's current epoch, and starts only while its link is open.
//   - A batch leaves the queue once: it runs, or is reported as revoked. It is never both.
//   - A slot joins a shard while it has no batch to run, so the shard's view of it is complete.
//   - No other batch runs beside an exclusive one.
//   - A nonce that was answered as unstarted never starts.
package replica

import (
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// maxQueuedBatches is far above what a dispatcher prefetches for a slot. Further batches are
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
	Slot      int
	host      *host[Link]
}

// GetLink returns the link on which the batch arrived.
func (b Batch[Link]) GetLink() Link { return b.host.link }

// Session lasts from the first time that a handler is ready until the worker has drained. Link is the
// caller's handle of a connection. It is not safe for concurrent use.
type Session[Link comparable] struct {
	hello *wire.WorkerHello
	// seeds are the addresses of the log nodes that the worker asks first.
	seeds []string
	hosts []*host[Link]
	// knownAddresses are those of the hosts' directories, or else the last that were.
	knownAddresses  []string
	hasNewAddresses bool
	leaders         []usedLeader
	partitions      partitionState

	slots []*slot[Link]
	// lastEpoch is that of the last join of any slot.
	lastEpoch                                       uint64
	isDraining, hasAnnouncedDrain, hasAbandonedSlot bool
	intents                                         intentState

	sends []Send[Link]
}

// NewSession returns a session without links.
func NewSession[Link comparable](hello *wire.WorkerHello, seeds []string) *Session[Link] {
	s := &Session[Link]{hello: hello, seeds: seeds, hasNewAddresses: true}
	for index := range hello.CountSlots() {
		s.slots = append(s.slots, &slot[Link]{index: index})
	}
	return s
}

// GetState describes the worker. It serves while any slot does, and each stage is ready in some slot.
func (s *Session[Link]) GetState() State {
	state := StateHandlerUnavailable
	for _, l := range s.slots {
		switch {
		case l.isUnavailable:
		case s.isDraining:
			return StateDraining
		case s.lacksStage():
		case l.shard != nil && l.epoch > 0:
			return StateServing
		default:
			state = StateNoLeader
		}
	}
	return state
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
		s.queueBatch(now, h, message.Batch)
	case message.RevokeBatch != 0:
		for _, l := range s.slots {
			s.revokeBatches(l, func(batch Batch[Link]) bool { return batch.host == h && batch.Id == message.RevokeBatch })
		}
	case message.IsPing:
		s.send(h, &wire.FromWorker{IsPingAnswer: true})
	case message.IntentQuery != nil:
		s.send(h, &wire.FromWorker{IntentAnswer: s.answerIntentQuery(message.IntentQuery)})
	default:
		s.handleMembership(h, message)
	}
}

func (s *Session[Link]) queueBatch(now time.Duration, h *host[Link], batch *wire.Batch) {
	s.intents.releaseBatches(batch.CommittedNonces...)
	l := s.findJoinedSlot(h, batch.Epoch)
	// A draining slot keeps its epoch, so it can be sent a batch after another slot's exclusive one.
	isReserved := func(other *slot[Link]) bool { return other != l && other.hasExclusiveBatch() }
	if l == nil || !l.canRun(batch) || l.isFenced(batch) || len(l.queue) == maxQueuedBatches || !batch.HasValidMembers(s.hello.CountStages()) ||
		(s.isDraining && slices.ContainsFunc(s.slots, isReserved)) {
		s.send(h, &wire.FromWorker{RevokedBatch: batch.Id})
		return
	}
	l.queue = append(l.queue, Batch[Link]{batch, now, l.index, h})
	if batch.IsExclusive {
		s.reserveMachine(l)
	}
}

func (s *Session[Link]) revokeBatches(l *slot[Link], matches func(Batch[Link]) bool) {
	l.queue = slices.DeleteFunc(l.queue, func(batch Batch[Link]) bool {
		if !matches(batch) {
			return false
		}
		s.send(batch.host, &wire.FromWorker{RevokedBatch: batch.Id})
		return true
	})
}

// StartBatch is called while a slot runs nothing. It returns the batch to run, if
// there is one, and otherwise joins the slot's shard. Before a batch with NeedsStartReport, the caller flushes its sends.
func (s *Session[Link]) StartBatch(slotIndex int) (batch Batch[Link], found bool) {
	l := s.slots[slotIndex]
	l.running = nil
	if l.delaysDrain {
		l.delaysDrain = false
		s.drainUnlessDelayed()
	}
	if !s.CanStart(slotIndex) {
		return batch, false
	}
	if len(l.queue) == 0 {
		s.joinShard(l)
		return batch, false
	}
	batch = l.queue[0]
	l.running, l.queue = batch.Batch, slices.Delete(l.queue, 0, 1)
	s.intents.recordStart(batch.Batch)
	if batch.NeedsStartReport {
		s.send(batch.host, &wire.FromWorker{StartedBatch: batch.Id})
	}
	return batch, true
}

func (s *Session[Link]) joinShard(l *slot[Link]) {
	s.announceStages()
	s.lastEpoch++
	l.fencedNonce = 0
	l.hasJoined, l.epoch, l.shard.epochs[l.index] = true, s.lastEpoch, s.lastEpoch
	s.send(l.shard, &wire.FromWorker{Join: &wire.Join{
		Epoch: l.epoch, Slot: uint32(l.index), Stage: uint32(l.stage), CompletedBatches: l.completedBatches, FailedBatches: l.failedBatches,
	}})
}

// FinishBatch sends the result of batch, which ran from startedAt to now. Without a link
// to an item's destination, its output goes there through the batch's own shard.
func (s *Session[Link]) FinishBatch(now, startedAt time.Duration, batch Batch[Link], result *wire.BatchResult) {
	result.Epoch, result.Id = batch.Epoch, batch.Id
	result.RunUs, result.WaitUs = (now - startedAt).Microseconds(), (startedAt - batch.ArrivedAt).Microseconds()
	s.intents.recordResult(batch.Batch, result)
	l := s.slots[batch.Slot]
	l.completedBatches++
	l.failedBatches++
	if !result.HasOnlyLostAttempts() {
		l.failedBatches = 0
	}
	s.expireLeaders(now)
	for _, forwarding := range batch.TakeForwardings(result) {
		if forwarding.IsToLeader {
			s.markLeaderUsed(now, forwarding.Address)
		}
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

// AnnounceDrain precedes a Leave that an operator has requested.
func (s *Session[Link]) AnnounceDrain() {
	s.hasAnnouncedDrain = true
	for _, h := range s.hosts {
		s.send(h, &wire.FromWorker{IsDraining: true})
	}
}

// Leave asks for no more batches. Those already dispatched still run.
func (s *Session[Link]) Leave() {
	s.isDraining = true
	for _, l := range s.slots {
		s.leaveShard(l)
	}
}

func (s *Session[Link]) leaveShard(l *slot[Link]) {
	if l.hasJoined && !l.isLeaving {
		s.send(l.shard, &wire.FromWorker{Leave: &wire.Leave{Slot: uint32(l.index), IsFinal: true}})
	}
	l.isLeaving = true
}

// HasLeft reports whether the worker drains, no slot has a batch or can get one, and every shard has had its answers.
func (s *Session[Link]) HasLeft() bool {
	return s.isDraining && !slices.ContainsFunc(s.slots, func(l *slot[Link]) bool { return !l.isLeaving || l.running != nil || len(l.queue) > 0 }) &&
		!slices.ContainsFunc(s.hosts, (*host[Link]).hasOpenEpoch)
}

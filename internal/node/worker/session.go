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

// maxQueuedBatches is far above what a leader prefetches. Further batches are
// returned as revoked.
const maxQueuedBatches = 64

var errSessionEnded = errors.New("session ended")

// session is one period in which the worker is connected to its cell. This file
// holds its reaction to messages; runner.go holds the batch loop. The errors of
// Send are ignored throughout: they close the link, which its reader reports.
type session struct {
	Config
	peers *transport.PeerSet
	stop  context.CancelCauseFunc

	mutex sync.Mutex
	// changed is signalled when the runner may have something to do.
	changed sync.Cond
	cell    *membership
	leader  *leaderState // nil while the leader of cell.highestTerm is unknown
	running *queuedBatch // nil between batches
	held    *heldResults // nil outside a handover
	// isLeaving is set by a drain or by an unavailable executor. In the second
	// case isUnavailable is set too, and batches are returned instead of run.
	isLeaving, isUnavailable bool
	reportedState            State
}

// leaderState is the worker's state with one leader: one link in one term.
type leaderState struct {
	link  *transport.Link
	term  uint64
	queue []queuedBatch
	// The steps of joining and leaving, in order.
	hasJoined, hasSentDrain, isDrained bool
}

type queuedBatch struct {
	*wire.Batch
	// link takes the result. The session's mutex guards it, since a handover changes it.
	link                   *transport.Link
	arrivalTime, startTime time.Time
}

func newSession(config Config, cell *membership) *session {
	s := &session{Config: config, cell: cell}
	s.changed.L = &s.mutex
	s.peers = transport.NewPeerSet(config.Dialer, transport.ChannelWorker, cell.addresses, s.serveLink, config.Logger)
	s.reportStateLocked()
	return s
}

func (s *session) reportStateLocked() {
	state := StateNoLeader
	switch {
	case s.isUnavailable:
		state = StateHandlerUnavailable
	case s.isLeaving:
		state = StateDraining
	case s.leader != nil && s.leader.hasJoined:
		state = StateServing
	}
	if state != s.reportedState {
		s.reportedState = state
		s.OnStateChange(state)
	}
}

// run returns nil once the worker has left its leader in order.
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

func (s *session) serveLink(_ context.Context, _ string, link *transport.Link) error {
	defer s.forgetLink(link)
	_ = link.Send(&wire.FromWorker{Hello: s.Hello})
	for {
		var message wire.ToWorker
		if err := link.Receive(&message); err != nil {
			return err
		}
		s.handleMessage(link, &message)
	}
}

func (s *session) handleMessage(link *transport.Link, message *wire.ToWorker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.changed.Signal()
	switch {
	case message.Rejection != "":
		s.stop(fmt.Errorf("%w: %s", ErrRejected, message.Rejection))
	case message.Leadership != nil:
		s.handleLeadershipLocked(link, message.Leadership)
		s.reportStateLocked()
	case s.leader == nil || s.leader.link != link:
		// The sender has been superseded.
	case message.Batch != nil:
		s.enqueueBatchLocked(message.Batch)
	case message.RevokeBatch != 0:
		s.revokeBatchLocked(message.RevokeBatch)
	case message.Drained:
		s.leader.isDrained = true
	case message.HoldResults:
		s.held = &heldResults{term: s.leader.term}
	}
}

func (s *session) handleLeadershipLocked(link *transport.Link, leadership *wire.Leadership) {
	if leadership.Term < s.cell.highestTerm {
		return
	}
	s.cell.highestTerm = leadership.Term
	if !leadership.Leading {
		s.leader = nil
		return
	}
	if s.leader == nil || s.leader.link != link || s.leader.term != leadership.Term {
		s.leader = &leaderState{link: link, term: leadership.Term}
		s.deliverHeldResultsLocked()
	}
	if len(leadership.MemberAddresses) > 0 {
		s.cell.addresses = leadership.MemberAddresses
		s.peers.SetAddresses(leadership.MemberAddresses)
	}
}

func (s *session) enqueueBatchLocked(batch *wire.Batch) {
	switch leader := s.leader; {
	case batch.Term != leader.term:
	case s.isUnavailable || len(leader.queue) == maxQueuedBatches:
		_ = leader.link.Send(&wire.FromWorker{RevokedBatch: batch.Id})
	default:
		leader.queue = append(leader.queue, queuedBatch{Batch: batch, link: leader.link, arrivalTime: time.Now()})
	}
}

func (s *session) revokeBatchLocked(id uint64) {
	leader := s.leader
	if index := slices.IndexFunc(leader.queue, func(batch queuedBatch) bool { return batch.Id == id }); index >= 0 {
		leader.queue = slices.Delete(leader.queue, index, index+1)
		_ = leader.link.Send(&wire.FromWorker{RevokedBatch: id})
	}
}

func (s *session) forgetLink(link *transport.Link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.leader != nil && s.leader.link == link {
		s.leader = nil
		s.reportStateLocked()
		s.changed.Signal()
	}
}

// beginDrain asks for no more batches. Those already dispatched still run.
func (s *session) beginDrain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaveLocked()
}

// markUnavailable leaves the leader and returns its batches, beginning with
// unstarted if that is not nil.
func (s *session) markUnavailable(cause error, unstarted *queuedBatch) {
	s.Logger.Warn("the handler is unavailable; returning queued batches", "error", cause)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isUnavailable = true
	// The drain goes first, or the leader would send the batches straight back.
	s.leaveLocked()
	leader := s.leader
	if leader == nil {
		return
	}
	if unstarted != nil && unstarted.Term == leader.term {
		_ = unstarted.link.Send(&wire.FromWorker{RevokedBatch: unstarted.Id})
	}
	for len(leader.queue) > 0 {
		s.revokeBatchLocked(leader.queue[0].Id)
	}
}

func (s *session) leaveLocked() {
	s.isLeaving = true
	s.reportStateLocked()
	if leader := s.leader; leader != nil && leader.hasJoined && !leader.hasSentDrain {
		leader.hasSentDrain = true
		_ = leader.link.Send(&wire.FromWorker{Drain: true})
	}
	s.changed.Signal()
}

package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/tick"
)

var errSessionEnded = errors.New("session ended")

type queuedBatch = replica.Batch[*transport.Link]

// session runs a replica.Session on real links. This file holds the links; runner.go
// holds the batch loop of a slot. The errors of sending are ignored throughout: they close the
// link, which its reader reports.
type session struct {
	Config
	peers *transport.PeerSet
	stop  context.CancelCauseFunc
	// startTime is the origin of the worker's clock.
	startTime time.Time
	slots     []*slot

	mutex         sync.Mutex
	core          *replica.Session[*transport.Link]
	links         map[*transport.Link]struct{}
	reportedState replica.State
	// hasLeft is closed when isEnding is set: the core has left, and no slot joins again.
	hasLeft  chan struct{}
	isEnding bool
	// timeoutError is that of the first batch whose timeout ends the worker, or nil.
	timeoutError error
}

// newSession takes the result of each slot's readiness check.
func newSession(config Config, reports []outageReport) *session {
	s := &session{Config: config, startTime: time.Now(), links: map[*transport.Link]struct{}{}, hasLeft: make(chan struct{})}
	s.core = replica.NewSession[*transport.Link](config.Hello, config.Addresses)
	s.peers = transport.NewPeerSet(config.Dialer, transport.ChannelWorker, nil, s.serveLink, config.Logger)
	s.peers.IsOptional, s.peers.IsShard = s.isOptional, s.isShard
	for index, report := range reports {
		s.slots = append(s.slots, newSlot(s, index))
		if report.err != nil {
			s.Logger.Warn("waiting for the handler to become ready", "slot", index, "error", report.err)
			s.core.MarkStagesUnready(index, report.stages)
		}
	}
	s.carryOutLocked()
	return s
}

// run returns nil once the worker has left its dispatcher in order.
func (s *session) run(drainContext context.Context) error {
	ctx, stop := context.WithCancelCause(context.WithoutCancel(drainContext))
	s.stop = stop
	defer context.AfterFunc(drainContext, func() {
		s.update(func() {
			s.core.AnnounceDrain()
			s.core.Leave()
		})
	})()
	// The slots are not awaited, because a handler that hangs cannot be stopped.
	s.update(func() {
		for _, l := range s.slots {
			l.startRecovery(ctx, s.getAllStages()&^s.core.GetReadyStages(l.index))
			go l.runBatches(ctx)
		}
	})
	go s.stopAfterLeaving(ctx)
	go s.wakeIdleSlots(ctx)
	go s.reloadSeeds(ctx)
	s.peers.Run(ctx)
	if err := context.Cause(ctx); !errors.Is(err, errSessionEnded) {
		return err
	}
	return nil
}

// stopAfterLeaving cannot flush for long, because a stalled link closes itself.
func (s *session) stopAfterLeaving(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-s.hasLeft:
	}
	s.mutex.Lock()
	links, cause := slices.Collect(maps.Keys(s.links)), cmp.Or(s.timeoutError, errSessionEnded)
	s.mutex.Unlock()
	for _, link := range links {
		_ = link.Flush(ctx)
	}
	s.stop(cause)
}

// wakeIdleSlots lets them check their executors, and see the end of ctx.
func (s *session) wakeIdleSlots(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(tick.ComputeDelay()):
		}
		s.mutex.Lock()
		for _, l := range s.slots {
			l.changed.Signal()
		}
		s.mutex.Unlock()
	}
}

// reloadSeeds follows replacements of log nodes, also those that happened while the worker had no link.
func (s *session) reloadSeeds(ctx context.Context) {
	for {
		cells := s.LoadCells()
		seeds := s.Addresses
		if cell := int(s.Hello.Cell); cell < len(cells) {
			seeds = slices.Concat(seeds, cells[cell].Addresses)
		}
		s.update(func() {
			s.core.SetSeeds(seeds)
			s.core.CheckPartitions(cells)
		})
		select {
		case <-ctx.Done():
			return
		case <-time.After(replica.PartitionCheckInterval - tick.Interval + tick.ComputeDelay()):
		}
	}
}

func (s *session) serveLink(_ context.Context, address string, link *transport.Link) error {
	link.SetSenderCount(len(s.slots))
	s.update(func() {
		s.links[link] = struct{}{}
		s.core.AddLink(link, address)
	})
	defer s.update(func() {
		delete(s.links, link)
		s.core.CloseLink(link)
	})
	for {
		var message wire.ToWorker
		if err := link.Receive(&message); err != nil {
			return err
		}
		if message.Rejection != "" {
			rejection := fmt.Errorf("%w: %s", ErrRejected, message.Rejection)
			time.AfterFunc(replica.RejectionDelay, func() { s.stopIfRejected(rejection) })
		}
		s.update(func() { s.core.HandleMessage(time.Since(s.startTime), link, &message) })
	}
}

func (s *session) stopIfRejected(rejection error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.core.IsRejected() {
		s.stop(rejection)
	}
}

func (s *session) isOptional(address string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.core.IsOptional(address)
}

func (s *session) isShard(address string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.core.ListKnownAddresses(), address)
}

// update calls change, which uses the core, and carries out what follows.
func (s *session) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.carryOutLocked()
}

func (s *session) carryOutLocked() {
	if state := s.core.GetState(); state != s.reportedState {
		s.reportedState = state
		s.OnStateChange(state)
	}
	for _, send := range s.takeSendsLocked() {
		_ = send.Link.Send(send.Message)
	}
	s.peers.SetAddresses(s.core.TakeAddresses())
	for _, l := range s.slots {
		if s.core.CanStart(l.index) {
			l.cancelIdleCheck()
			l.changed.Signal()
		}
	}
	if !s.isEnding && s.core.HasLeft() {
		s.isEnding = true
		close(s.hasLeft)
	}
}

// takeSendsLocked gives each message the worker's clock, from which its receiver bounds the expiries of later batches.
func (s *session) takeSendsLocked() []replica.Send[*transport.Link] {
	sends := s.core.TakeSends()
	for _, send := range sends {
		send.Message.ClockUs = time.Since(s.startTime).Microseconds()
	}
	return sends
}

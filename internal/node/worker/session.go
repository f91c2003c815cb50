package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

var errSessionEnded = errors.New("session ended")

type queuedBatch = replica.Batch[*transport.Link]

// session runs a replica.Session on real links. This file holds the links; runner.go
// holds the batch loop. The errors of sending are ignored throughout: they close the
// link, which its reader reports.
type session struct {
	Config
	peers *transport.PeerSet
	stop  context.CancelCauseFunc
	// startTime is the origin of the worker's clock.
	startTime time.Time
	// hasRejoined means that the worker has left an earlier session because its handler was unavailable.
	hasRejoined bool
	pauses      pauseDetector
	// backgroundSlots has an element for each result that waits while the runner continues.
	backgroundSlots chan struct{}

	mutex sync.Mutex
	// changed is signalled when the runner may have something to do.
	changed       sync.Cond
	core          *replica.Session[*transport.Link]
	links         map[*transport.Link]struct{}
	reportedState replica.State
	// cancelIdleCheck ends the readiness check of an idle runner, if one is running.
	cancelIdleCheck context.CancelFunc
}

func newSession(config Config, knownAddresses []string) *session {
	s := &session{
		Config: config, startTime: time.Now(), links: map[*transport.Link]struct{}{}, cancelIdleCheck: func() {},
		core: replica.NewSession[*transport.Link](config.Hello, config.Addresses, knownAddresses), backgroundSlots: make(chan struct{}, maxBackgroundBatches),
	}
	s.changed.L = &s.mutex
	s.peers = transport.NewPeerSet(config.Dialer, transport.ChannelWorker, nil, s.serveLink, config.Logger)
	s.peers.IsOptional = s.isOptional
	s.carryOutLocked()
	return s
}

// run returns nil once the worker has left its dispatcher in order.
func (s *session) run(drainContext context.Context) error {
	ctx, stop := context.WithCancelCause(context.WithoutCancel(drainContext))
	s.stop = stop
	beginDrain := func() { s.update(s.core.Leave) }
	defer context.AfterFunc(drainContext, beginDrain)()
	defer beginDrain() // wakes an idle runner after a rejection
	// The runner is not awaited, because a handler that hangs cannot be stopped.
	go func() {
		s.runBatches(ctx)
		stop(errSessionEnded)
	}()
	go s.reloadSeeds(ctx)
	s.peers.Run(ctx)
	if err := context.Cause(ctx); !errors.Is(err, errSessionEnded) {
		return err
	}
	return nil
}

// reloadSeeds follows replacements of log nodes, also those that happened while the worker had no link.
func (s *session) reloadSeeds(ctx context.Context) {
	for {
		seeds := slices.Concat(s.Addresses, s.LoadAddresses())
		s.mutex.Lock()
		s.core.SetSeeds(seeds)
		s.peers.SetAddresses(s.core.TakeAddresses())
		s.mutex.Unlock()
		select {
		case <-ctx.Done():
			return
		case <-time.After(seedReloadInterval):
		}
	}
}

func (s *session) serveLink(_ context.Context, address string, link *transport.Link) error {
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
		s.update(func() {
			if message.Batch != nil {
				s.cancelIdleCheck()
			}
			s.core.HandleMessage(time.Since(s.startTime), link, &message)
		})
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

// update calls change, which uses the core, and carries out what follows.
func (s *session) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.carryOutLocked()
	s.changed.Signal()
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
}

// takeSendsLocked gives each message the worker's clock, from which its receiver bounds the expiries of later batches.
func (s *session) takeSendsLocked() []replica.Send[*transport.Link] {
	sends := s.core.TakeSends()
	for _, send := range sends {
		send.Message.ClockUs = time.Since(s.startTime).Microseconds()
	}
	return sends
}

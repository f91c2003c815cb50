package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// A leader that has granted nothing for livenessTimeout, beyond the pause between demands, is paused or cut off.
	livenessTimeout = 150 * time.Millisecond
	// chainConfirmationLifetime equals that of a grant, so every link that can admit requests also confirms the chain.
	chainConfirmationLifetime = 300 * time.Millisecond
	// successorJoinTimeout is shorter than the lifetime of the previous leader's last grant.
	successorJoinTimeout = 100 * time.Millisecond
)

// leaderSession is one term of one leader, on one link.
type leaderSession struct {
	link *transport.Link
	// control connects on first use.
	control                *grpc.ClientConn
	adoptedAt, lastGrantAt time.Duration
	// minClockOffset is a lower bound of the log clock minus the gateway's clock. It is set with lastGrantAt.
	minClockOffset time.Duration
	// openDemands have had no grant yet. The oldest is first.
	openDemands []sentDemand
}

// run keeps a link to every member of the cell until ctx is cancelled.
func (r *route) run(ctx context.Context) {
	options := r.gateway.options
	options.Dialer.CountActiveCells = func() int { return len(r.gateway.listActiveRoutes()) }
	var members *transport.MemberSet
	var historyID uint64
	members = transport.NewMemberSet(options.Dialer, transport.ChannelGateway, r.cell, r.seeds.ListAddresses(),
		func(_ context.Context, address string, link *transport.Link) error {
			r.enterHistory(&historyID)
			return r.serveLink(address, link, members)
		},
		options.Logger.With("cell", r.cell))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { members.Run(ctx) })

	ticker := time.NewTicker(admission.DemandInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			r.handleTick()
		}
	}
}

// enterHistory forgets the highest term if the topology has named another history since historyID, which r.mutex
// guards. After a return from a recovery to the former members, the terms are lower.
func (r *route) enterHistory(historyID *uint64) {
	loadHistoryID := r.gateway.options.Dialer.LoadHistoryID
	if loadHistoryID == nil {
		return
	}
	current := loadHistoryID(r.cell)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if current == *historyID {
		return
	}
	if r.leader != nil {
		r.dropLeaderLocked()
	}
	*historyID, r.term, r.isTransferringLeadership = current, 0, false
}

func (r *route) handleTick() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.gateway.getTime()
	if r.leader != nil {
		if now-r.leader.lastGrantAt > livenessTimeout+admission.MaxDemandInterval-admission.DemandInterval {
			r.isLive.Store(false)
		}
		if r.gate.IsDemandDue(now) {
			r.sendDemandLocked(now)
		}
	}
	r.expireCallsLocked(now)
	r.duplicates.expireHotKeys(now)
	r.pruneLookupsLocked(now)
	r.sendLookupsLocked(now)
	r.flushLocked(now)
}

func (r *route) sendDemandLocked(now time.Duration) {
	message := &wire.FromGateway{Term: r.term, ClockUs: now.Microseconds(), Demand: r.gate.NextDemand(now), IsDraining: r.gateway.isDraining.Load()}
	if r.isLive.Load() {
		message.Refusals = r.refusals.takeReports(now)
	}
	r.leader.openDemands = append(r.leader.openDemands, sentDemand{message.Demand.Sequence, now})
	_ = r.leader.link.Send(message)
}

func (r *route) serveLink(address string, link *transport.Link, members *transport.MemberSet) error {
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.isLeaderLocked(link) && !r.isTransferringLeadership {
			r.dropLeaderLocked()
		}
	}()
	hello := &wire.GatewayHello{
		Name: r.gateway.options.Name, HasGeneratedName: r.gateway.options.HasGeneratedName,
		Cell: uint32(r.cell), CellCount: uint32(r.gateway.countOriginalCells()),
	}
	if countAdditions := r.gateway.options.CountUnseenAdditions; countAdditions != nil {
		hello.UnseenAdditionCount = uint32(countAdditions(r.cell))
	}
	if err := link.Send(&wire.FromGateway{Hello: hello}); err != nil {
		return err
	}
	var decoder wire.ToGatewayDecoder
	for message := &decoder.Message; ; {
		if err := link.Receive(&decoder); err != nil {
			return err
		}
		if message.Rejection != "" {
			return errors.New(message.Rejection)
		}
		if err := r.handleMessage(address, link, message, members); err != nil {
			return err
		}
	}
}

func (r *route) handleMessage(address string, link *transport.Link, message *wire.ToGateway, members *transport.MemberSet) error {
	replies, err := wire.UnpackReplies(r.cell, message.Replies)
	if err != nil {
		return err
	}
	r.gateway.updateCells(r.cell, message)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.gateway.getTime()
	leadership := message.Leadership
	isCurrent := leadership != nil && leadership.Term >= r.term
	members.HandleLeadership(address, leadership)
	if isCurrent && leadership.Leading {
		if len(leadership.MemberAddresses) > 0 {
			r.memberAddresses.Store(&leadership.MemberAddresses)
		}
		if leadership.Term > r.term || !r.isLeaderLocked(link) {
			if leadership.HandedOver && leadership.Term == r.term+1 && r.leader != nil {
				r.isTransferringLeadership = true
			}
			if err := r.adoptLeaderLocked(address, link, leadership.Term, message.Chain, now); err != nil {
				return err
			}
		}
	}
	if !r.isLeaderLocked(link) {
		return nil
	}
	if message.Chain != nil {
		r.gate.UpdateChain(message.Chain)
		if r.cell < len(r.gateway.listActiveRoutes()) { // an inactive cell misses changes, such as revocations
			r.gateway.catalogs.install(r.cell, message.Chain, r.gateway.hasLiveCell)
		}
	}
	if message.Grant != nil {
		r.committedIndex.Store(message.CommittedIndex)
		r.confirmChainLocked(message.Grant.Sequence)
		r.leader.updateClockOffset(message.Grant.Sequence, wire.FromMicroseconds(message.LogClockUs), now)
		r.installGrantLocked(message.Grant, now)
	}
	r.exchangeLoadsLocked(message.PartitionLoad)
	r.handleRepliesLocked(replies, message.Replies, now)
	r.forwardCallsLocked(message.MovedTags)
	if isCurrent && !leadership.Leading {
		r.isTransferringLeadership = leadership.HandedOver
		if !r.isTransferringLeadership {
			r.dropLeaderLocked()
		}
	}
	r.sendLookupsLocked(now)
	r.flushLocked(now)
	return nil
}

// confirmChainLocked takes the sequence of a grant, before updateClockOffset removes its demand. A grant may have waited
// in the socket ahead of a newer chain, so it proves only that no change from before its demand was missed.
func (r *route) confirmChainLocked(sequence uint64) {
	for _, demand := range r.leader.openDemands {
		if demand.sequence == sequence {
			r.chainConfirmedUntil.Store(int64(demand.sentAt + chainConfirmationLifetime))
			return
		}
	}
}

func (r *route) installGrantLocked(grant *wire.Grant, now time.Duration) {
	// A successor takes a stage to be unavailable until its dispatchers have answered, moments later.
	isIncomplete := r.isTransferringLeadership && (grant.RefusalCode == pb.CodeUnavailable || r.gate.HasUnavailableRoute(grant))
	if !isIncomplete || now-r.leader.adoptedAt >= successorJoinTimeout {
		r.isTransferringLeadership = false
		r.gate.Install(now, grant)
	}
	r.leader.lastGrantAt = now
	r.lastGrantAt.Store(int64(now))
	r.isLive.Store(true)
}

func (r *route) isLeaderLocked(link *transport.Link) bool {
	return r.leader != nil && r.leader.link == link
}

func (r *route) adoptLeaderLocked(address string, link *transport.Link, term uint64, chain *pb.Chain, now time.Duration) error {
	conn, err := control.NewLogNodeConn(r.gateway.options.Dialer.RestrictToCell(uint32(r.cell)), address)
	if err != nil {
		return err
	}
	if r.leader != nil {
		r.dropLeaderLocked()
	}
	r.term, r.leader = term, &leaderSession{link: link, control: conn, adoptedAt: now}
	if r.isTransferringLeadership {
		r.gate.FollowSuccessor()
	} else {
		r.gate.Reset(chain)
	}
	r.sendDemandLocked(now)
	r.resendCallsLocked(now)
	r.gateway.options.Logger.Info("following a leader", "cell", r.cell, "term", term, "address", address, "open_calls", r.open.Len())
	return nil
}

func (r *route) dropLeaderLocked() {
	r.flushNowLocked(r.gateway.getTime())
	// Close can wait seconds for an unresponsive peer.
	go func(conn *grpc.ClientConn) { _ = conn.Close() }(r.leader.control)
	r.leader = nil
	r.isLive.Store(false)
}

// getControlConn returns the leader's control plane, or nil without a leader.
func (r *route) getControlConn() *grpc.ClientConn {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader == nil {
		return nil
	}
	return r.leader.control
}

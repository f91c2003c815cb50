package cell

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog"
)

// The methods of termObserver and observeCommit run on the apply goroutine, in log order.

const memberPollInterval = 100 * time.Millisecond

// termObserver starts and stops the node's leader.
type termObserver struct{ node *Node }

func (o termObserver) PrepareLeading(term uint64) {
	n := o.node
	n.recovery = cmp.Or(n.recovery, &recovery{})
	n.recovery.term = term
	if err := n.recovery.update(n.ledger); err != nil {
		n.stop(fmt.Errorf("prepare the requests of term %d: %w", term, err))
	}
}

func (o termObserver) BeginLeading(term uint64) {
	n := o.node
	recovered := cmp.Or(n.recovery, &recovery{})
	n.recovery = nil
	n.prepareInitialStore()
	l := newLeader(n, term)
	n.ledger.SetLeading(true)
	// Dispatchers and gateways answer while the requests are being rebuilt.
	n.leader.Store(l)
	leadership := &wire.Leadership{Term: term, Leading: true, MemberAddresses: n.listMemberAddresses(), HandedOver: recovered.term == term}
	n.peers.announceLeadership(leadership, l.chain)
	if err := l.recoverRequests(recovered); err != nil {
		n.stop(fmt.Errorf("recover the requests of earlier terms: %w", err))
		return
	}
	l.start()
}

func (o termObserver) EndLeading(term uint64) {
	n := o.node
	n.ledger.SetLeading(false)
	if l := n.leader.Swap(nil); l != nil {
		l.cancel()
		n.peers.announceLeadership(&wire.Leadership{Term: term, HandedOver: l.isTransferring.Load()}, nil)
		n.logger.Info("no longer leading the cell", "term", term)
	}
}

// observeCommit sees each committed record before the ledger stores it.
func (n *Node) observeCommit(entry raftlog.Entry, clock time.Duration) {
	if n.recovery != nil {
		n.recovery.entries = append(n.recovery.entries, entry.Data)
		if entry.Term >= n.recovery.term && len(entry.Data) > 0 {
			n.recovery = nil // another node leads
		}
	}
	n.anchors.observeIndex(entry.Index)
	if len(entry.Data) == 0 {
		return // Raft's own entry, such as a membership change, is no proposal and has no clock
	}
	n.enforceFeatureLevel()
	l := n.leader.Load()
	isOwn := l != nil && l.term == entry.Term
	n.anchors.observe(n.getTime(), entry.Term, clock, entry.Live || isOwn)
	if isOwn {
		l.post(func() { l.handleCommit(entry.Index) })
	}
}

// announceMembers lets gateways and dispatchers follow changes of the members, until ctx ends.
// A follower does so too, because they may not know the leader's address.
func (n *Node) announceMembers(ctx context.Context) {
	for ctx.Err() == nil {
		previous := n.peers.getLeadership()
		n.peers.announceMembers(n.listMemberAddresses(), previous)
		select {
		case <-ctx.Done():
		case <-time.After(memberPollInterval):
		}
	}
}

// watchMembers ends the term if another node should lead.
func (l *leader) watchMembers() {
	ticker := time.NewTicker(memberPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-ticker.C:
			if l.node.log.Status().NeedsTransfer {
				l.leaveForReplacement()
				return
			}
		}
	}
}

// transferLeadership loses no work: the dispatchers keep theirs, and repeat to the
// successor what has not committed.
func (l *leader) transferLeadership(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	l.isTransferring.Store(true)
	return l.node.log.TransferLeadership(ctx)
}

// leaveForReplacement ends the term even if the transfer fails.
func (l *leader) leaveForReplacement() {
	if err := l.transferLeadership(l.node.running); err != nil {
		l.node.logger.Warn("resigning without a leadership transfer", "error", err)
		l.node.log.Resign(l.term)
	}
}

func (n *Node) listMemberAddresses() []string {
	var addresses []string
	for _, member := range n.log.Status().Members {
		addresses = append(addresses, member.Address)
	}
	// A recovered disk may run at a new address. Only a gateway can ask to record that, and no other member can lead meanwhile.
	for _, listed := range n.identity.Members {
		if listed.Name == n.name && slices.Equal(n.listVoterNames(), []string{n.name}) {
			addresses = append(addresses, listed.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

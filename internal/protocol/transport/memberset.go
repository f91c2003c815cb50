package transport

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"example.com/vireo/internal/protocol/wire"
)

// MemberSet keeps one link to each log node of a cell, and follows changes of its members.
// Only the leader of the highest term removes an address. Each node that this leader lists may add
// others, which leads to a later leader whose addition the caller has missed.
type MemberSet struct {
	peers *PeerSet

	mutex sync.Mutex
	term  uint64
	// leaderAddresses are the seeds until a leader has announced term.
	leaderAddresses []string
	// announced has the last list of each node, by its address.
	announced map[string][]string
}

// NewMemberSet returns a set that connects to seeds once Run is called.
func NewMemberSet(dialer Dialer, channel Channel, cell int, seeds []string, serve ServeFunc, logger *slog.Logger) *MemberSet {
	peers := NewPeerSet(dialer.RestrictToCell(uint32(cell)), channel, seeds, serve, logger)
	peers.linkedNames = new(sync.Map)
	return &MemberSet{peers: peers, leaderAddresses: seeds, announced: map[string][]string{}}
}

// Run is PeerSet.Run.
func (set *MemberSet) Run(ctx context.Context) { set.peers.Run(ctx) }

// HandleLeadership adopts the members that the node at address has announced. It never blocks.
func (set *MemberSet) HandleLeadership(address string, leadership *wire.Leadership) {
	if len(leadership.GetMemberAddresses()) == 0 {
		return
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.announced[address] = leadership.MemberAddresses
	if leadership.Leading && leadership.Term >= set.term {
		set.term, set.leaderAddresses = leadership.Term, leadership.MemberAddresses
	}
	addresses := slices.Clone(set.leaderAddresses)
	for _, member := range set.leaderAddresses {
		addresses = append(addresses, set.announced[member]...)
	}
	set.peers.SetAddresses(addresses)
}

package transport

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/vireo/internal/protocol/wire"
)

// MemberSet keeps one link to each log node of a cell, and follows changes of its members.
// Only the leader of the highest term removes an address. Each node that this leader lists may add
// others, which leads to a later leader whose addition the caller has missed.
type MemberSet struct {
	peers     *PeerSet
	cell      int
	linkCount atomic.Int32

	mutex sync.Mutex
	term  uint64
	// leaderAddresses are the seeds until a leader has announced term.
	leaderAddresses []string
	// announced has the last list of each node, by its address.
	announced map[string][]string
	// reloadedSeeds were loaded while the set had no link. The next leader's list replaces them.
	reloadedSeeds []string
}

// NewMemberSet returns a set that connects to seeds once Run is called.
func NewMemberSet(dialer Dialer, channel Channel, cell int, seeds []string, serve ServeFunc, logger *slog.Logger) *MemberSet {
	set := &MemberSet{cell: cell, leaderAddresses: seeds, announced: map[string][]string{}}
	set.peers = NewPeerSet(dialer.RestrictToCell(uint32(cell)), channel, seeds, func(ctx context.Context, address string, link *Link) error {
		set.linkCount.Add(1)
		defer set.linkCount.Add(-1)
		return serve(ctx, address, link)
	}, logger)
	set.peers.linkedNames = new(sync.Map)
	return set
}

// Run is PeerSet.Run.
func (set *MemberSet) Run(ctx context.Context) {
	if set.peers.dialer.LoadAddresses != nil {
		go func() {
			for sleepUnlessCancelled(ctx, maxReconnectDelay) {
				set.reloadSeeds()
			}
		}()
	}
	set.peers.Run(ctx)
}

// reloadSeeds finds a cell whose members were all replaced while the set had no link.
func (set *MemberSet) reloadSeeds() {
	if set.linkCount.Load() > 0 {
		return
	}
	seeds := set.peers.dialer.LoadAddresses(set.cell)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.linkCount.Load() == 0 {
		set.reloadedSeeds = seeds
		set.updatePeersLocked()
	}
}

// HandleLeadership adopts the members that the node at address has announced. It never blocks.
func (set *MemberSet) HandleLeadership(address string, leadership *wire.Leadership) {
	if len(leadership.GetMemberAddresses()) == 0 {
		return
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.announced[address] = leadership.MemberAddresses
	if leadership.Leading && leadership.Term >= set.term {
		set.term, set.leaderAddresses, set.reloadedSeeds = leadership.Term, leadership.MemberAddresses, nil
	}
	set.updatePeersLocked()
}

func (set *MemberSet) updatePeersLocked() {
	members := slices.Concat(set.leaderAddresses, set.reloadedSeeds)
	addresses := slices.Clone(members)
	for _, member := range members {
		addresses = append(addresses, set.announced[member]...)
	}
	set.peers.SetAddresses(addresses)
}

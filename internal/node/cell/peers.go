package cell

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

const (
	rejectionTimeout = time.Second
	// gatewaySilenceTimeout is far above admission.DemandInterval, and far below the timeout of a link.
	gatewaySilenceTimeout = 500 * time.Millisecond
)

// peer is the link of a gateway or a dispatcher. It outlives terms.
type peer struct {
	id        int
	name      string
	isGateway bool
	// hasGeneratedName is that of a gateway's hello.
	hasGeneratedName bool
	link             *transport.Link
	// isDraining is known only to a leader, and only of a gateway.
	isDraining atomic.Bool
	// silentAt is the time.Duration on the node's clock that follows a gateway's last demand by gatewaySilenceTimeout.
	silentAt atomic.Int64
}

// send queues message. It fails only on a closed link, which the link's reader
// reports.
func (p *peer) send(message transport.Message) { _ = p.link.Send(message) }

// peerRegistry tells every gateway and dispatcher whether this node leads. Its lock
// orders the announcements, so each peer's last one is the current one.
type peerRegistry struct {
	mutex      sync.Mutex
	peers      map[int]*peer
	lastID     int
	leadership *wire.Leadership
	chain      *pb.Chain // nil unless leading
	partition  int
}

// add takes the hello of a gateway, or nil for a dispatcher.
func (r *peerRegistry) add(link *transport.Link, hello *wire.GatewayHello) *peer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastID++
	added := &peer{id: r.lastID, name: hello.GetName(), isGateway: hello != nil, hasGeneratedName: hello.GetHasGeneratedName(), link: link}
	r.peers[added.id] = added
	r.informLocked(added)
	return added
}

func (r *peerRegistry) remove(removed *peer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.peers, removed.id)
}

func (r *peerRegistry) announceLeadership(leadership *wire.Leadership, chain *pb.Chain) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.leadership, r.chain = leadership, chain
	r.informAllLocked()
}

// announceMembers does nothing unless addresses are new, and previous, which was read before them, is still the last announcement.
func (r *peerRegistry) announceMembers(addresses []string, previous *wire.Leadership) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leadership == previous && !slices.Equal(addresses, previous.MemberAddresses) {
		r.leadership = proto.CloneOf(previous)
		r.leadership.MemberAddresses = addresses
		r.informAllLocked()
	}
}

func (r *peerRegistry) getLeadership() *wire.Leadership {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.leadership
}

// announceChain does nothing unless term is being led.
func (r *peerRegistry) announceChain(term uint64, chain *pb.Chain) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isLeadingLocked(term) {
		return
	}
	hasCellChange := len(chain.AddedCells) > len(r.chain.AddedCells) || chain.CountActiveAddedCells() > r.chain.CountActiveAddedCells()
	r.chain = chain
	for _, p := range r.peers {
		if p.isGateway {
			p.send(&wire.ToGateway{Chain: chain})
		} else if hasCellChange {
			r.informLocked(p)
		}
	}
}

func (r *peerRegistry) isLeadingLocked(term uint64) bool {
	return r.leadership.Leading && r.leadership.Term == term
}

func (r *peerRegistry) informAllLocked() {
	for _, p := range r.peers {
		r.informLocked(p)
	}
}

func (r *peerRegistry) informLocked(p *peer) {
	if p.isGateway {
		p.send(&wire.ToGateway{Leadership: r.leadership, Chain: r.chain})
	} else {
		leadership := proto.CloneOf(r.leadership)
		leadership.AddedCells, leadership.Partition = r.chain.GetAddedCells(), uint32(r.partition)
		p.send(&wire.DispatchMessage{Leadership: leadership})
	}
}

func (r *peerRegistry) listGateways() []string {
	return r.listNames(func(p *peer) bool { return p.isGateway })
}

func (r *peerRegistry) listServingGateways() []string {
	return r.listNames(func(p *peer) bool { return p.isGateway && !p.isDraining.Load() })
}

// selectSilentGateways returns those of names that have no link with a recent demand. A restarted gateway can have two links.
func (r *peerRegistry) selectSilentGateways(names []string, now time.Duration) []string {
	activeNames := r.listNames(func(p *peer) bool { return int64(now) < p.silentAt.Load() })
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(activeNames, name) })
}

func (r *peerRegistry) selectPeers(isSelected func(*peer) bool) (selected []*peer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, p := range r.peers {
		if isSelected(p) {
			selected = append(selected, p)
		}
	}
	return selected
}

func (r *peerRegistry) listNames(isSelected func(*peer) bool) []string {
	var names []string
	for _, p := range r.selectPeers(isSelected) {
		names = append(names, p.name)
	}
	slices.Sort(names)
	return names
}

// reject sends message, which carries reason, as a link's last.
func (n *Node) reject(link *transport.Link, message transport.Message, reason string) error {
	n.logger.Warn("rejecting a peer", "address", link.RemoteAddr().String(), "reason", reason)
	ctx, cancel := context.WithTimeout(context.Background(), rejectionTimeout)
	defer cancel()
	return errors.Join(errors.New(reason), link.Send(message), link.Flush(ctx))
}

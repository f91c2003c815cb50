package raftlog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
)

// peerLinks carries messages between log nodes. Entries have links of their
// own, so that a 16 MiB entry cannot delay a heartbeat. Both sides dial and
// either side's link serves both directions, so a restarted node is reachable
// without waiting for its peers' backoff.
type peerLinks struct {
	node     *Node
	peerSets [2]*transport.PeerSet
	// contacts belongs to the ticker's goroutine.
	contacts []Member

	mutex sync.Mutex
	// links are ordered by age. The newest is used, because an older one may
	// lead to a machine that lost power.
	links      map[route][]*peerLink
	compressor entryCompressor
}

type peerLink struct {
	*transport.Link
	isDialed bool
	// The remaining fields are guarded by peerLinks.mutex.
	roundTrip roundTripMeter
	// compressedProbeCount counts down the probe intervals for which entries are compressed.
	compressedProbeCount int
}

type route struct {
	name   string
	isBulk bool
}

func newPeerLinks(node *Node) *peerLinks {
	p := &peerLinks{node: node, links: map[route][]*peerLink{}}
	for i, isBulk := range []bool{false, true} {
		serve := func(_ context.Context, _ string, link *transport.Link) error { return p.serveDialedLink(link, isBulk) }
		p.peerSets[i] = transport.NewPeerSet(node.options.Dialer, transport.ChannelRaft, nil, serve, node.options.Logger)
	}
	return p
}

func (p *peerLinks) start() {
	p.node.goroutines.Go(func() { p.node.acceptLinks(transport.ChannelRaft, p.serveAcceptedLink) })
	for _, peerSet := range p.peerSets {
		p.node.goroutines.Go(func() { peerSet.Run(p.node.lifetime) })
	}
}

func (p *peerLinks) setContacts(contacts []Member) {
	if slices.Equal(contacts, p.contacts) {
		return
	}
	p.contacts = contacts
	addresses := make([]string, len(contacts))
	for i, contact := range contacts {
		addresses[i] = contact.Address
	}
	for _, peerSet := range p.peerSets {
		peerSet.SetAddresses(addresses)
	}
}

// queueEnvelope returns the link that the caller must flush, or nil if envelope is dropped.
func (p *peerLinks) queueEnvelope(name string, envelope *logpb.Envelope) *transport.Link {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	links := p.links[route{name, replica.IsBulk(envelope)}]
	if len(links) == 0 {
		return nil
	}
	link, message := links[len(links)-1], transport.Message(envelope)
	if entries := envelope.Raft.GetEntries(); len(entries) > 0 && link.compressedProbeCount > 0 && !p.compressor.isExempt(entries) {
		message = p.compressor.wrapEnvelope(envelope)
	}
	if link.Queue(message) != nil {
		return nil
	}
	return link.Link
}

func (p *peerLinks) sendHello(link *transport.Link, isBulk bool) error {
	hello := &logpb.Hello{ClusterId: p.node.options.ClusterID, Name: p.node.options.Name, IsBulk: isBulk}
	if clocks := p.node.options.Clocks; clocks != nil {
		hello.Clock = clocks.GetClock()
	}
	return link.Write(hello)
}

func (p *peerLinks) serveDialedLink(link *transport.Link, isBulk bool) error {
	hello := &logpb.Hello{}
	if err := p.sendHello(link, isBulk); err != nil {
		return err
	}
	if err := link.Receive(hello); err != nil {
		return err
	}
	return p.serveLink(link, hello, true)
}

func (p *peerLinks) serveAcceptedLink(link *transport.Link) error {
	hello := &logpb.Hello{}
	if err := link.Receive(hello); err != nil {
		return err
	}
	if err := p.sendHello(link, hello.IsBulk); err != nil {
		return err
	}
	return p.serveLink(link, hello, false)
}

func (p *peerLinks) serveLink(link *transport.Link, hello *logpb.Hello, isDialed bool) error {
	if expected := p.node.options.ClusterID; hello.ClusterId != expected {
		return fmt.Errorf("node %q belongs to cluster %q, expected %q", hello.Name, hello.ClusterId, expected)
	}
	if clocks := p.node.options.Clocks; clocks != nil && hello.Clock != nil {
		clocks.ReceiveClock(strings.Clone(hello.Name), hello.Clock)
	}
	key := route{strings.Clone(hello.Name), hello.IsBulk}
	added := &peerLink{Link: link, isDialed: isDialed, roundTrip: roundTripMeter{origin: time.Now()}}
	p.mutex.Lock()
	p.links[key] = append(p.links[key], added)
	p.mutex.Unlock()
	defer p.removeLink(key, link)
	// Heartbeats must not wait for the state machine.
	withReplica := p.node.withReplica
	if key.isBulk {
		withReplica = p.node.withReplicaAndApply
	}
	for {
		envelope := &logpb.Envelope{}
		if err := link.Receive(envelope); err != nil {
			return err
		}
		if err := decompressEntries(envelope.Raft); err != nil {
			return err
		}
		if envelope.Report != nil && p.isUnreachedReplacement(key.name) {
			continue
		}
		if envelope.Probe == nil {
			withReplica(func(r *replica.Replica) { r.Receive(envelope) })
			continue
		}
		p.mutex.Lock()
		added.roundTrip.recordProbe(time.Now(), envelope.Probe)
		p.mutex.Unlock()
	}
}

// isUnreachedReplacement reports whether name is a replacement that has not answered at its recorded address. It
// could catch up over the links that it has dialed, but a mistyped address can be corrected only until it has the vote.
func (p *peerLinks) isUnreachedReplacement(name string) (isUnreached bool) {
	p.mutex.Lock()
	isReached := slices.ContainsFunc(p.links[route{name: name}], func(link *peerLink) bool { return link.isDialed })
	p.mutex.Unlock()
	if !isReached {
		p.node.withReplica(func(r *replica.Replica) { isUnreached = r.IsReplacement(name) })
	}
	return isUnreached
}

// probeLinks sends a probe on each link for entries, and returns the known round trips by the
// member's name. Two members may send on different links, so the slower one counts.
func (p *peerLinks) probeLinks() map[string]time.Duration {
	roundTrips := map[string]time.Duration{}
	var probed []*peerLink
	p.mutex.Lock()
	now := time.Now()
	for key, links := range p.links {
		if !key.isBulk {
			continue
		}
		for _, link := range links {
			roundTrip, isKnown := link.roundTrip.getMedian(now)
			if isKnown {
				roundTrips[key.name] = max(roundTrips[key.name], roundTrip)
			}
			link.compressedProbeCount--
			if roundTrip >= minCompressedRoundTrip {
				link.compressedProbeCount = compressionProbeCount
			}
			_ = link.Queue(&logpb.Envelope{Probe: link.roundTrip.buildProbe(now)}) // the reader reports a closed link
		}
		probed = append(probed, links...)
	}
	p.mutex.Unlock()
	for _, link := range probed {
		link.TryFlush()
	}
	return roundTrips
}

func (p *peerLinks) removeLink(key route, link *transport.Link) {
	p.mutex.Lock()
	p.links[key] = slices.DeleteFunc(p.links[key], func(other *peerLink) bool { return other.Link == link })
	wasLast := len(p.links[key]) == 0
	if wasLast {
		delete(p.links, key)
	}
	p.mutex.Unlock()
	if wasLast {
		p.node.withReplica(func(r *replica.Replica) { r.ReportClosedLink(key.name) })
	}
}

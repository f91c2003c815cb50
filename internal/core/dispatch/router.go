package dispatch

import (
	"time"

	"example.com/vireo/internal/core/steering"
	"example.com/vireo/internal/protocol/wire"
)

// routerOwner is a Leader or a Dispatcher.
type routerOwner interface {
	send(link LinkID, message *wire.DispatchMessage)
	// listSends returns the messages of the current pass.
	listSends() []Send
	// describeLoad returns the content of a ping.
	describeLoad(now time.Duration) *wire.HostLoad
}

// router sends items to the shards of their stages. It keeps each item until its shard has answered a
// later ping, and sends it to another shard if that one falls silent first.
type router struct {
	shards *steering.Table
	// outboxes has an element for each stage that has been sent to.
	outboxes []*outbox
}

func (l *Leader) listSends() []Send     { return l.pending.Sends }
func (d *Dispatcher) listSends() []Send { return d.pending.Sends }

// add queues an item that must not linger.
func (r *router) add(now time.Duration, stage uint32, item *wire.Item) {
	r.getOutbox(stage).add(now, item)
}

// getOutbox creates the outbox if needed.
func (r *router) getOutbox(stage uint32) *outbox {
	for _, box := range r.outboxes {
		if box.stage == stage {
			return box
		}
	}
	added := &outbox{stage: stage}
	r.outboxes = append(r.outboxes, added)
	return added
}

func (r *router) addLink(link LinkID, address string) {
	peer := r.shards.GetPeer(address)
	r.requeueTransfers(LinkID(peer.Link))
	peer.SetLink(uint64(link))
}

func (r *router) closeLink(link LinkID) {
	if peer := r.shards.FindPeerByLink(uint64(link)); peer != nil {
		peer.SetLink(0)
		r.requeueTransfers(link)
	}
}

// listAwaitedAddresses returns the hosts that have not acknowledged some transfer.
func (r *router) listAwaitedAddresses() (addresses []string) {
	for _, box := range r.outboxes {
		for _, transfer := range box.sent {
			addresses = append(addresses, r.shards.FindPeerByLink(uint64(transfer.link)).Address)
		}
	}
	return addresses
}

func (r *router) requeueTransfers(link LinkID) {
	for _, box := range r.outboxes {
		box.requeue(link)
	}
}

func (r *router) handleAnswer(now time.Duration, link LinkID, answer *wire.HostLoad) {
	peer := r.shards.FindPeerByLink(uint64(link))
	if peer == nil {
		return
	}
	peer.ObserveAnswer(now, answer.Shards)
	for _, box := range r.outboxes {
		box.acknowledge(now, func(transfer sentTransfer) bool { return transfer.link == link && transfer.isPinged })
		for _, transfer := range box.sent {
			if transfer.link == link {
				peer.RequestPing(transfer.NeedsAcknowledgement)
			}
		}
	}
}

// flush sends the transfers and pings that are due, and returns the time of the next call.
// It leaves an outbox as it is if its next transfer is for the router's own host, and returns those.
func (r *router) flush(now, interval time.Duration, owner routerOwner) (wakeAt time.Duration, local []*outbox) {
	// The outboxes that are due go first, so that the others can share their writes.
	wakeAt = Never
	var storage [8]*outbox
	waiting := storage[:0]
	flush := func(box *outbox) (dueAt time.Duration) {
		dueAt, isLocal := r.flushOutbox(now, interval, box, owner)
		if isLocal {
			local = append(local, box)
		}
		return dueAt
	}
	for _, box := range r.outboxes {
		if flush(box) != Never {
			waiting = append(waiting, box)
		}
	}
	for _, box := range waiting {
		box.joinMessages(owner.listSends())
		wakeAt = min(wakeAt, flush(box))
	}
	ping := func(peer *steering.Peer) {
		for _, box := range r.outboxes {
			box.markPinged(LinkID(peer.Link))
		}
		owner.send(LinkID(peer.Link), &wire.DispatchMessage{Ping: owner.describeLoad(now)})
	}
	divert := func(peer *steering.Peer) { r.requeueTransfers(LinkID(peer.Link)) }
	return min(wakeAt, r.shards.Poll(now, ping, divert)), local
}

// flushOutbox returns the time of the next call, and whether the next transfer is for the router's own host.
func (r *router) flushOutbox(now, interval time.Duration, box *outbox, owner routerOwner) (wakeAt time.Duration, isLocal bool) {
	var peer *steering.Peer
	selectLink := func(items []*wire.Item) LinkID {
		peer = r.shards.Select(box.stage, findTightestDeadline(items))
		if peer == nil {
			return 0
		}
		return LinkID(peer.Link)
	}
	wakeAt = box.flush(now, interval, selectLink, func(link LinkID, transfer *wire.Transfer) {
		peer.RequestPing(transfer.NeedsAcknowledgement)
		owner.send(link, &wire.DispatchMessage{Transfer: transfer})
	})
	return wakeAt, r.shards.IsSelf(peer)
}

func findTightestDeadline(items []*wire.Item) time.Duration {
	tightestUs := items[0].TotalTimeUs
	for _, item := range items {
		tightestUs = min(tightestUs, item.TotalTimeUs)
	}
	return wire.FromMicroseconds(tightestUs)
}

package simulation

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/planning/baseline"
	"example.com/vireo/internal/protocol/wire"
)

// node is a machine that hosts dispatchers. A log node is a member of every cell.
type node struct {
	*machine
	// host is nil while the process is down.
	host *host
}

// host is a node's process, driven as node/dispatcher and node/cell do.
type host struct {
	*process
	node  *node
	core  *dispatch.Dispatcher
	links map[dispatch.LinkID]*endpoint
	peers *peerSet
	// members is indexed by cell.
	members   []*member
	startedAt time.Duration
	isLeaving bool
}

func (w *world) findNode(address string) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == address })]
}

func (n *node) start() {
	w := n.world
	if n == w.lostNode {
		return
	}
	w.trace("%s starts", n.name)
	h := &host{node: n, startedAt: w.now, links: map[dispatch.LinkID]*endpoint{}}
	h.process, n.host = n.newProcess(h.takeOutput), h
	h.core = dispatch.NewDispatcher(dispatch.DispatcherConfig{
		Name: n.name, Address: n.name, ParsePolicy: baseline.ParsePolicy, FirstNonce: dispatch.NewFirstNonce(n.name, w.random.Uint64()),
		OwnsMessages: w.drawChance(0.8),
	})
	h.peers = &peerSet{process: h.process, serve: func(target *node, local, remote *endpoint) {
		h.serveLink(local)
		target.host.serveLink(remote)
		h.core.AddPeerLink(local.id, target.name)
	}}
	for _, c := range w.cells {
		h.members = append(h.members, &member{host: h, cell: c})
		members := &peerSet{process: h.process, serve: func(target *node, local, remote *endpoint) {
			h.serveLink(local)
			target.host.members[c.index].serveLink(remote)
		}}
		members.setAddresses(w.listLogAddresses())
	}
}

func (w *world) listLogAddresses() (addresses []string) {
	for _, n := range w.logNodes {
		addresses = append(addresses, n.name)
	}
	return addresses
}

func (h *host) openLink(end *endpoint) (handleClose func()) {
	h.links[end.id] = end
	return func() {
		delete(h.links, end.id)
		if end.hasTimedOut {
			h.core.MarkLinkSilent(end.id)
		}
		h.core.CloseLink(h.getTime(), end.id)
	}
}

func (h *host) serveLink(end *endpoint) {
	listen(end, func(received *wire.DispatchMessage) {
		if received.Leadership == nil {
			h.core.HandleMessage(h.getTime(), end.id, received)
			return
		}
		end.send(&wire.DispatchMessage{Term: received.Leadership.Term, Hello: &wire.HostHello{
			Name: h.name, Address: h.name, IsDedicated: !slices.Contains(h.world.logNodes, h.node),
		}})
	}, h.openLink(end))
}

func (h *host) serveWorker(end *endpoint) {
	listen(end, func(received *wire.FromWorker) {
		h.world.observeAnswer(end, received)
		h.core.HandleWorkerMessage(h.getTime(), end.id, received)
		for _, m := range h.members {
			if m.leader != nil {
				m.leader.core.HandleWorkerReports(h.getTime(), received.Reports.GetItems())
			}
		}
	}, h.openLink(end))
}

func (h *host) takeOutput() (wakeAt time.Duration) {
	output := h.core.TakeOutput(h.getTime())
	for _, send := range output.WorkerSends {
		h.world.observeBatch(h.links[send.Link], send.Message.Batch)
		h.links[send.Link].send(send.Message)
	}
	for _, send := range output.Sends {
		h.world.observeReports(h.process, send.Message.Transfer)
		h.links[send.Link].send(send.Message)
	}
	if len(output.FaultyLinks) > 0 {
		h.world.reportViolation("faulty_link", "%s rejects the result of a correct worker", h.name)
	}
	h.peers.setAddresses(output.PeerAddresses)
	wakeAt = output.WakeAt
	for _, m := range h.members {
		if m.leader != nil {
			wakeAt = min(wakeAt, m.leader.takeOutput())
		}
	}
	return wakeAt
}

// stop ends the process, and starts another after downtime.
func (h *host) stop(closeDelay, downtime time.Duration) {
	h.world.trace("%s exits", h.name)
	h.exit(closeDelay)
	h.node.host, h.world.healedAt = nil, max(h.world.healedAt, h.world.now+downtime)
	h.deposeLeaders(h.world.drawDuration(20*time.Millisecond, 400*time.Millisecond))
	h.world.schedule(downtime, h.node.start)
}

func (h *host) deposeLeaders(electionTime time.Duration) {
	for _, c := range h.world.cells {
		if c.leader != nil && c.leader.host == h {
			c.depose(electionTime, 0)
		}
	}
}

// leave stops the process gracefully, in the steps and with the timeouts of a log node.
func (h *host) leave(downtime time.Duration) {
	w := h.world
	h.isLeaving = true
	h.core.Leave(h.getTime())
	h.deposeLeaders(5 * time.Millisecond)
	h.poll(w.now+15*time.Second, func() bool { return h.core.IsDrained(h.getTime()) }, func() {
		if w.level == levelAll {
			h.recordOutage(lostOutage) // other faults may have kept its items or its results here
		}
		h.stop(0, downtime)
	})
}

// poll calls next once condition holds, or at the time end.
func (h *host) poll(end time.Duration, condition func() bool, next func()) {
	h.world.healedAt = max(h.world.healedAt, h.world.now+20*time.Millisecond)
	if condition() || h.world.now >= end {
		next()
	} else {
		h.post(5*time.Millisecond, func() { h.poll(end, condition, next) })
	}
}

package cell

import (
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/ops/pathtrace"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// serveDispatcher reads the link of a dispatcher, of any cell's node or of its own, until it closes.
func (n *Node) serveDispatcher(link *transport.Link) error {
	host := n.peers.add(link, nil)
	defer n.peers.remove(host)
	id := dispatch.LinkID(host.id)
	var joined *leader
	defer func() {
		if l := joined; l != nil {
			l.post(func() {
				delete(l.hostLinks, id)
				l.core.CloseLink(l.now, id)
			})
		}
	}()
	for {
		message := &wire.DispatchMessage{}
		if err := link.Receive(message); err != nil {
			return err
		}
		l := n.leader.Load()
		if l == nil || l.term != message.Term {
			continue
		}
		pathtrace.RecordItems(pathtrace.ReportReceive, message.Transfer.GetItems())
		if l != joined {
			joined = l
			l.post(func() { l.hostLinks[id] = host })
		}
		l.post(func() { l.core.HandleMessage(l.now, id, message) })
	}
}

// handleWorkerReports drops them unless the node leads. Their shard reports them too.
func (n *Node) handleWorkerReports(reports []*wire.Item) {
	if l := n.leader.Load(); l != nil {
		pathtrace.RecordItems(pathtrace.ReportReceive, reports)
		l.post(func() { l.core.HandleWorkerReports(l.now, reports) })
	}
}

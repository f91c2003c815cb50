package sim

import (
	"maps"
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/planning/baseline"
	"example.com/vireo/internal/protocol/wire"
)

// node is a log node or a dedicated dispatcher.
type node struct {
	machine
	name string
	// cell is nil for a dedicated dispatcher.
	cell      *cell
	partition int
	// host is nil while the process is down.
	host *host
	// usage has sums over the measured interval.
	usage NodeUsage
}

// host runs one process's dispatch.Dispatcher. It has a link to every leader, every other
// host and every worker of its partition; a real one has only those that it may need.
type host struct {
	eventLoop
	node        *node
	core        *dispatch.Dispatcher
	connections map[dispatch.LinkID]*connection
	workerLinks map[dispatch.LinkID]*workerLink
}

func (c *cluster) startHost(n *node) {
	h := &host{node: n, connections: map[dispatch.LinkID]*connection{}, workerLinks: map[dispatch.LinkID]*workerLink{}}
	h.eventLoop, n.host = c.newEventLoop(&n.machine, &c.config.Platform.Costs.Dispatcher, &n.usage.Dispatcher, h.carryOut), h
	h.core = dispatch.NewDispatcher(dispatch.DispatcherConfig{
		Name: n.name, Address: n.name, Zone: n.contention.zone, Partition: n.partition, ParsePolicy: baseline.ParsePolicy, FirstNonce: uint64(c.drawLinkID()) << 32,
	})
	for _, other := range c.nodes {
		if other != n && other.host != nil && other.partition == n.partition {
			local, remote := c.connect(h, other.host)
			h.addPeer(local, other.name)
			other.host.addPeer(remote, n.name)
		}
	}
	for _, cell := range c.cells {
		if cell.leader != nil && c.partitions[cell.index] == n.partition {
			cell.leader.connect(h)
		}
	}
	for _, w := range c.workers {
		w.connect(h)
	}
	c.repeat(dispatch.LoadInterval, h.measureLoad)
}

func (h *host) measureLoad() {
	h.core.SetUtilization(float64(h.busyTime)/float64(dispatch.LoadInterval), 0)
	h.core.LimitLoad(math.Inf(1), h.machine.contention.stealRatio)
	h.busyTime = 0
}

func (h *host) addPeer(end *connection, address string) {
	h.connections[end.id] = end
	h.post(func() { h.core.AddPeerLink(end.id, address) })
}

// exit ends the process.
func (h *host) exit() {
	h.isEnded, h.node.host = true, nil
	for _, id := range slices.Sorted(maps.Keys(h.connections)) {
		h.connections[id].close()
	}
	for _, id := range slices.Sorted(maps.Keys(h.workerLinks)) {
		h.workerLinks[id].closeAtWorker()
	}
}

func (h *host) getLoop() *eventLoop { return &h.eventLoop }

func (h *host) handleMessage(id dispatch.LinkID, message *wire.DispatchMessage) {
	h.core.HandleMessage(h.cluster.getNodeTime(), id, message)
}

func (h *host) handleClose(id dispatch.LinkID) {
	delete(h.connections, id)
	delete(h.workerLinks, id)
	h.core.CloseLink(h.cluster.getNodeTime(), id)
}

func (h *host) carryOut() (wakeAt time.Duration) {
	output := h.core.TakeOutput(h.cluster.getNodeTime())
	for _, send := range output.WorkerSends {
		if worker := h.workerLinks[send.Link]; worker != nil {
			worker.sendToWorker(send)
		}
	}
	for _, send := range output.Sends {
		if end := h.connections[send.Link]; end != nil {
			end.send(send.Message)
		}
	}
	return output.WakeAt
}

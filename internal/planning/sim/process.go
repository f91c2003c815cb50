package sim

import (
	"time"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// eventLoop is one thread of a machine. Events that arrive while it is busy or stopped
// are handled together, before its next pass, as in the nodes.
type eventLoop struct {
	cluster *cluster
	machine *machine
	// cost and activity are those of the loop's role.
	cost     *Cost
	activity *Activity
	// finishPass returns the time of the next call, on the node's clock.
	finishPass func() time.Duration
	isEnded    bool

	deferred          []func()
	busyUntil, wakeAt time.Duration
	// busyTime sums the charges since a host last measured its load.
	busyTime time.Duration
}

func (c *cluster) newEventLoop(m *machine, cost *Cost, activity *Activity, finishPass func() time.Duration) eventLoop {
	return eventLoop{cluster: c, machine: m, cost: cost, activity: activity, finishPass: finishPass, busyUntil: c.now, wakeAt: dispatch.Never}
}

func (e *eventLoop) post(handle func()) {
	c := e.cluster
	switch runAt := e.machine.findRunTime(max(c.now, e.busyUntil)); {
	case e.isEnded:
	case len(e.deferred) > 0:
		e.deferred = append(e.deferred, handle)
	case runAt > c.now:
		e.deferred = append(e.deferred, handle)
		c.schedule(runAt, e.resume)
	default:
		handle()
		e.runPass()
	}
}

func (e *eventLoop) resume() {
	if runAt := e.machine.findRunTime(e.cluster.now); runAt > e.cluster.now {
		e.cluster.schedule(runAt, e.resume)
		return
	}
	for index := 0; index < len(e.deferred) && !e.isEnded; index++ {
		e.deferred[index]()
	}
	clear(e.deferred)
	e.deferred = e.deferred[:0]
	e.runPass()
}

func (e *eventLoop) runPass() {
	if c := e.cluster; !e.isEnded {
		if wakeAt := e.finishPass(); wakeAt < e.wakeAt {
			e.wakeAt = max(wakeAt, c.getNodeTime()+time.Microsecond)
			c.schedule(e.wakeAt-startupTime, e.wake)
		}
	}
}

// wake ignores a timer that an earlier one has replaced.
func (e *eventLoop) wake() {
	if e.wakeAt <= e.cluster.getNodeTime() {
		e.wakeAt = dispatch.Never
		e.post(func() {})
	}
}

// charge keeps the loop busy for the time that it takes to send or receive one message.
func (e *eventLoop) charge(size messageSize, way direction) {
	e.cluster.countMessage(e.activity, size, way)
	cost := convertMicros(e.cost.LoopShare * e.cost.sumMicros(size.getActivity(way)))
	e.busyUntil, e.busyTime = max(e.busyUntil, e.cluster.now)+cost, e.busyTime+cost
}

// endpoint is a leader or a host.
type endpoint interface {
	getLoop() *eventLoop
	handleMessage(id dispatch.LinkID, message *wire.DispatchMessage)
	handleClose(id dispatch.LinkID)
}

// connection is one end of a connection between two endpoints.
type connection struct {
	id          dispatch.LinkID
	local, peer endpoint
	outbound    link
}

// connect returns the ends at a and at b.
func (c *cluster) connect(a, b endpoint) (*connection, *connection) {
	id := c.drawLinkID()
	toB, toA := c.newLinks(a.getLoop().machine.contention, b.getLoop().machine.contention)
	return &connection{id, a, b, toB}, &connection{id, b, a, toA}
}

func (c *connection) send(message *wire.DispatchMessage) {
	size, peerLoop := measureItems(message.Transfer.GetItems()), c.peer.getLoop()
	c.local.getLoop().charge(size, sent)
	c.outbound.sendBytes(size.byteCount, func() {
		peerLoop.post(func() {
			peerLoop.charge(size, received)
			c.peer.handleMessage(c.id, message)
		})
	})
}

// close lets the peer see the end of the connection, after the messages in flight.
func (c *connection) close() {
	c.outbound.send(func() { c.peer.getLoop().post(func() { c.peer.handleClose(c.id) }) })
}

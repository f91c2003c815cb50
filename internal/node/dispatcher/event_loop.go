package dispatcher

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/ops/pathtrace"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// maxEventsPerPass bounds the delay of a pass's decisions under load.
const maxEventsPerPass = 32

// event has link and one other field set, or only inspect, or nothing for a timer.
type event struct {
	link       dispatch.LinkID
	message    *wire.DispatchMessage
	fromWorker *wire.FromWorker
	// peerAddress may accompany opened.
	opened      *transport.Link
	peerAddress string
	isClosed    bool
	inspect     func(time.Duration, *dispatch.Dispatcher)
}

// eventLoop gives events to the core one at a time.
//
// While the core is free, the goroutine that posts an event runs it and writes what
// follows, since waking another thread would add to each of a request's twelve hops. Under
// load, run takes over. The queue is bounded by its sources: a worker sends one result per
// batch, and an outbox stops at its limit of unacknowledged bytes.
type eventLoop struct {
	mutex  sync.Mutex
	queued []event
	// isOwned means that one goroutine has the remaining fields.
	isOwned bool
	// backlog passes the ownership to run.
	backlog chan struct{}
	// busyTime sums the durations of the passes since measureLoad last read it.
	busyTime atomic.Int64
	tracer   pathTracer

	core      *dispatch.Dispatcher
	mux       *transport.Mux
	peers     *transport.PeerSet
	logger    *slog.Logger
	links     map[dispatch.LinkID]*transport.Link
	taken     []event
	startTime time.Time
	timer     *time.Timer
	// timerAt is when timer fires, on the core's clock.
	timerAt time.Duration
}

func newEventLoop(mux *transport.Mux, peers *transport.PeerSet, logger *slog.Logger, core *dispatch.Dispatcher) *eventLoop {
	e := &eventLoop{
		backlog: make(chan struct{}, 1), core: core, mux: mux, peers: peers, logger: logger, links: map[dispatch.LinkID]*transport.Link{},
		startTime: time.Now(), timerAt: dispatch.Never,
	}
	e.timer = time.AfterFunc(dispatch.Never, func() { e.post(event{}) })
	return e
}

func (e *eventLoop) post(posted event) {
	e.tracer.traceReceipt(&posted)
	e.mutex.Lock()
	wasOwned := e.isOwned
	if e.isOwned = true; wasOwned {
		e.queued = append(e.queued, posted)
	}
	e.mutex.Unlock()
	if wasOwned {
		return
	}
	var buffer [8]*transport.Link
	written := e.runPass([]event{posted}, buffer[:0], (*transport.Link).Queue)
	if e.takeEvents() {
		e.backlog <- struct{}{}
	}
	for _, link := range written {
		link.TryFlush()
	}
}

// takeEvents moves the queued events to taken. If there are none, it gives up the ownership.
func (e *eventLoop) takeEvents() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	clear(e.taken)
	e.taken, e.queued = e.queued, e.taken[:0]
	e.isOwned = len(e.taken) > 0
	return e.isOwned
}

// run leaves the writing to the links' goroutines, since the core is the bottleneck here.
func (e *eventLoop) run(ctx context.Context) {
	var written []*transport.Link
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.backlog:
		}
		for hasEvents := true; hasEvents; hasEvents = e.takeEvents() {
			for start := 0; start < len(e.taken); start += maxEventsPerPass {
				written = e.runPass(e.taken[start:min(start+maxEventsPerPass, len(e.taken))], written[:0], (*transport.Link).Send)
			}
		}
	}
}

// runPass appends to written the links that it calls send for. It ignores the errors of
// send: they close the link, which its reader reports.
func (e *eventLoop) runPass(events []event, written []*transport.Link, send func(*transport.Link, transport.Message) error) []*transport.Link {
	now := time.Since(e.startTime)
	for index := range events {
		e.handleEvent(now, &events[index])
	}
	output := e.core.TakeOutput(now)
	for _, next := range output.WorkerSends {
		e.tracer.traceBatch(next.Link, next.Message.Batch)
		if link := e.links[next.Link]; link != nil && send(link, next.Message) == nil {
			written = append(written, link)
		}
	}
	for _, next := range output.Sends {
		pathtrace.RecordSend(next.Message.Transfer)
		if link := e.links[next.Link]; link != nil && send(link, next.Message) == nil {
			written = append(written, link)
		}
	}
	for _, id := range output.FaultyLinks {
		if link := e.links[id]; link != nil {
			e.logger.Error("closing the link of a worker whose result does not match its batch, or of a leader with other stage IDs",
				"address", link.RemoteAddr().String())
			_ = link.Close()
		}
	}
	e.peers.SetAddresses(output.PeerAddresses)
	e.mux.RequireFeatureLevel(output.FeatureLevel)
	// A timer that fires early costs one empty pass, which is cheaper than moving it every time.
	if output.WakeAt < e.timerAt || e.timerAt <= now {
		e.timerAt = output.WakeAt
		e.timer.Reset(e.timerAt - now)
	}
	e.busyTime.Add(int64(time.Since(e.startTime) - now))
	return written
}

func (e *eventLoop) handleEvent(now time.Duration, next *event) {
	pathtrace.RecordItems(pathtrace.WorkQueue, next.listItems())
	switch {
	case next.fromWorker != nil:
		if hello := next.fromWorker.Hello; hello != nil {
			e.links[next.link].SetSenderCount(min(hello.CountSlots(), replica.MaxSlotCount))
		}
		e.core.HandleWorkerMessage(now, next.link, next.fromWorker)
	case next.message != nil:
		e.core.HandleMessage(now, next.link, next.message)
	case next.opened != nil:
		e.links[next.link] = next.opened
		if next.peerAddress != "" {
			e.core.AddPeerLink(next.link, next.peerAddress)
		}
	case next.isClosed:
		delete(e.links, next.link)
		e.core.CloseLink(now, next.link)
	case next.inspect != nil:
		next.inspect(now, e.core)
	default:
		e.timerAt = dispatch.Never
	}
}

package cell

import (
	"example.com/vireo/internal/prefetch"
	"example.com/vireo/internal/transport"
	"example.com/vireo/internal/wire"
)

// outboxQueueLength bounds the passes whose messages wait for delivery. Delivery
// never blocks on a peer, so a full queue only slows the event loop to its pace.
const outboxQueueLength = 256

// outbox carries the event loop's messages to their links, in order. Queueing a
// message on a link walks the whole message and wakes a thread, which is more
// than the loop can afford for each batch.
type outbox struct {
	pending []envelope
	queue   chan []envelope
}

type envelope struct {
	peer    *peer
	message transport.Message
}

func newOutbox() outbox { return outbox{queue: make(chan []envelope, outboxQueueLength)} }

// send queues message until the end of the pass.
func (l *leader) send(to *peer, message transport.Message) {
	l.outbox.pending = append(l.outbox.pending, envelope{peer: to, message: message})
}

func (l *leader) flushOutbox() {
	if len(l.outbox.pending) == 0 {
		return
	}
	select {
	case l.outbox.queue <- l.outbox.pending:
	case <-l.ctx.Done():
	}
	l.outbox.pending = nil
}

// deliverOutbox runs beside the event loop.
func (l *leader) deliverOutbox() {
	for {
		select {
		case <-l.ctx.Done():
			return
		case envelopes := <-l.outbox.queue:
			for _, queued := range envelopes {
				prefetchMessage(queued.message)
				queued.peer.send(queued.message)
			}
		}
	}
}

func prefetchMessage(message transport.Message) {
	switch typed := message.(type) {
	case *wire.ToWorker:
		for _, item := range typed.Batch.GetItems() {
			prefetch.Object(item.Id)
			prefetch.Object(item.Request)
		}
	case *wire.ToGateway:
		for _, reply := range typed.Replies {
			prefetch.Object(reply)
		}
	}
}

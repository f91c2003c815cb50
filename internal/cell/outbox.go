package cell

import (
	"context"

	"example.com/vireo/internal/prefetch"
	"example.com/vireo/internal/transport"
	"example.com/vireo/internal/wire"
)

// outboxQueueLength bounds the passes whose messages wait for delivery. Delivery
// never blocks on a peer, so a full queue only slows the event loop to its pace.
const outboxQueueLength = 256

// outbox carries an event loop's messages to their links, in order. Queueing a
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
func (o *outbox) send(to *peer, message transport.Message) {
	o.pending = append(o.pending, envelope{peer: to, message: message})
}

func (o *outbox) flushOutbox(ctx context.Context) {
	if len(o.pending) == 0 {
		return
	}
	select {
	case o.queue <- o.pending:
	case <-ctx.Done():
	}
	o.pending = nil
}

// deliverOutbox runs beside the event loop.
func (o *outbox) deliverOutbox(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case envelopes := <-o.queue:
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

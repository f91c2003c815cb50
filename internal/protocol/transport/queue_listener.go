package transport

import (
	"context"
	"net"
)

// QueueListener is a net.Listener for one of the protocols that share a port. It
// yields the connections that the port's owner offers it.
type QueueListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      <-chan struct{}
	cancel      context.CancelFunc
}

// NewQueueListener returns a listener that closes when ctx ends, at the latest.
func NewQueueListener(ctx context.Context, address net.Addr) *QueueListener {
	ctx, cancel := context.WithCancel(ctx)
	return &QueueListener{address: address, connections: make(chan net.Conn), closed: ctx.Done(), cancel: cancel}
}

// Offer reports whether Accept took connection before ctx ended or the listener closed.
func (listener *QueueListener) Offer(ctx context.Context, connection net.Conn) bool {
	select {
	case listener.connections <- connection:
		return true
	case <-listener.closed:
	case <-ctx.Done():
	}
	return false
}

// Accept implements net.Listener.
func (listener *QueueListener) Accept() (net.Conn, error) {
	select {
	case connection := <-listener.connections:
		return connection, nil
	case <-listener.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (listener *QueueListener) Close() error {
	listener.cancel()
	return nil
}

// Addr implements net.Listener.
func (listener *QueueListener) Addr() net.Addr { return listener.address }

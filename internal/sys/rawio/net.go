package rawio

import (
	"context"
	"net"
)

// Dial is net.Dialer.DialContext followed by Wrap.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return Wrap(connection), nil
}

// Listener applies Wrap to the connections that it accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (listener Listener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(connection), nil
}

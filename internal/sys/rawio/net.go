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

package httpstage

import (
	"context"
	"net"
	"sync"
	"time"
)

// writeErrorDelay bounds the wait for a response after a request could not be written.
const writeErrorDelay = time.Second

// serviceConnection delays a write error until net/http has read what the service sent, and closes
// the connection. A service may refuse a request by its header and close before it has read the
// body, and net/http drops that response if it sees the write error first.
type serviceConnection struct {
	net.Conn
	closeOnce sync.Once
	closed    chan struct{}
}

func dialService(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &serviceConnection{Conn: connection, closed: make(chan struct{})}, nil
}

func (c *serviceConnection) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	if err != nil {
		select {
		case <-c.closed:
		case <-time.After(writeErrorDelay):
		}
	}
	return count, err
}

func (c *serviceConnection) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

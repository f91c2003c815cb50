//go:build !linux

package rawio

import (
	"context"
	"net"
	"time"
)

// Timer sleeps with time.Sleep.
type Timer struct{}

// NewTimer returns a timer that the caller must close.
func NewTimer() (*Timer, error) { return &Timer{}, nil }

// SleepUntil never returns before deadline.
func (*Timer) SleepUntil(deadline time.Time) error {
	time.Sleep(time.Until(deadline))
	return nil
}

// Close does nothing.
func (*Timer) Close() error { return nil }

// Dial is net.Dialer.DialContext.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, address)
}

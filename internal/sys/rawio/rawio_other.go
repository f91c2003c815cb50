//go:build !linux

package rawio

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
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

// ReadThreadCPUTime returns the CPU time that the calling thread has used.
func ReadThreadCPUTime() (time.Duration, error) {
	var used unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used)
	return time.Duration(used.Nano()), err
}

// Wrap returns connection.
func Wrap(connection net.Conn) net.Conn { return connection }

// ListenWithTimestamps listens on a TCP address, without timestamps.
func ListenWithTimestamps(ctx context.Context, address string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}

// EnableTimestamps is not supported.
func EnableTimestamps(net.Listener) error { return errors.ErrUnsupported }

// RefuseConnections is not supported.
func RefuseConnections(net.Listener) error { return errors.ErrUnsupported }

// SocketMonitor records nothing.
type SocketMonitor struct{}

// NewSocketMonitor never fails.
func NewSocketMonitor() (*SocketMonitor, error) { return &SocketMonitor{}, nil }

// Run returns at once.
func (*SocketMonitor) Run(context.Context) {}

// TimedReader dates data by its read.
type TimedReader struct{ connection net.Conn }

// NewTimedReader returns a reader of connection.
func (*SocketMonitor) NewTimedReader(connection net.Conn) *TimedReader {
	return &TimedReader{connection}
}

// IsPolled returns false.
func (*TimedReader) IsPolled() bool { return false }

// HasPolledInput returns false.
func (*TimedReader) HasPolledInput() bool { return false }

// Release does nothing.
func (*TimedReader) Release() {}

// Read is that of the connection.
func (r *TimedReader) Read(buffer []byte) (count int, arrival Arrival, err error) {
	count, arrivedAt, err := ReadTimed(r.connection, buffer)
	return count, Arrival{arrivedAt, arrivedAt}, err
}

// ReadTimed is connection.Read, with the time of the read.
func ReadTimed(connection net.Conn, buffer []byte) (count int, arrivedAt time.Time, err error) {
	count, err = connection.Read(buffer)
	return count, time.Now(), err
}

// ReadTCPState knows no state.
func ReadTCPState(net.Conn) (_ TCPState, isKnown bool) { return TCPState{}, false }

// ReserveDescriptors does nothing.
func ReserveDescriptors(int) {}

// TryWrite writes nothing, which leaves data to an ordinary write.
func TryWrite(syscall.RawConn, []byte) (count int) { return 0 }

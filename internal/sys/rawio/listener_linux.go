package rawio

import (
	"context"
	"errors"
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// ListenWithTimestamps listens on a TCP address, with EnableTimestamps in effect from the
// first connection on. It ignores a failure of that, which EnableTimestamps then reports.
func ListenWithTimestamps(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		_ = setOption(raw, unix.SO_TIMESTAMPNS, 1)
		return nil
	}}
	return config.Listen(ctx, "tcp", address)
}

// EnableTimestamps makes the kernel record when data arrives on listener's connections,
// including those that wait to be accepted. It has no effect on those already established.
func EnableTimestamps(listener net.Listener) error {
	return setListenerOption(listener, unix.SO_TIMESTAMPNS, 1)
}

// RefuseConnections makes the kernel refuse new connections to listener, while Accept still
// returns the established ones. Closing a listener resets those, after their clients have
// sent a request. It binds the listener to an interface that does not exist.
func RefuseConnections(listener net.Listener) error {
	return setListenerOption(listener, unix.SO_BINDTOIFINDEX, math.MaxInt32)
}

func setListenerOption(listener net.Listener, option, value int) error {
	socket, isSocket := listener.(syscall.Conn)
	if !isSocket {
		return errors.ErrUnsupported
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return setOption(raw, option, value)
}

func setOption(raw syscall.RawConn, option, value int) error {
	var optionError error
	err := raw.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, option, value)
	})
	return errors.Join(err, optionError)
}

// ReserveDescriptors grows the process's descriptor table to count entries, if its limit allows.
// Otherwise the kernel doubles it during a burst of connections, and each time Accept
// waits for an RCU grace period, which takes tens of milliseconds.
func ReserveDescriptors(count int) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(uint64(count), limit.Cur))-1); err == nil {
		_ = unix.Close(descriptor)
	}
}

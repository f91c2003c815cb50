package rawio

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"syscall"
	"time"
	"unsafe"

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

// timestampMessage is the argument of one recvmsg call, with the buffers that it points to.
type timestampMessage struct {
	header  unix.Msghdr
	vector  unix.Iovec
	control struct {
		header    unix.Cmsghdr
		arrivedAt unix.Timespec
	}
}

// ReadTimed is connection.Read, and also returns when the data reached this machine. For data
// that waited in several segments, the kernel may give the time of the last one. Unless
// connection comes from Wrap, arrivedAt is the time of the read.
func ReadTimed(connection net.Conn, buffer []byte) (count int, arrivedAt time.Time, err error) {
	socket, isRaw := connection.(*rawConnection)
	if !isRaw || len(buffer) == 0 {
		count, err = connection.Read(buffer)
		return count, time.Now(), err
	}
	message := &timestampMessage{vector: unix.Iovec{Base: &buffer[0]}}
	message.vector.SetLen(len(buffer))
	message.header.Iov, message.header.Control = &message.vector, (*byte)(unsafe.Pointer(&message.control))
	message.header.SetIovlen(1)
	message.header.SetControllen(int(unsafe.Sizeof(message.control)))
	count, err = transferBytes(socket.raw.Read, unix.SYS_RECVMSG, unsafe.Pointer(&message.header), 0)
	switch {
	case count == 0:
		return 0, time.Now(), cmp.Or(err, io.EOF)
	case message.control.header.Type == unix.SCM_TIMESTAMPNS:
		// The kernel offers only the system time, so a step of it distorts the reads that span the step.
		return count, time.Unix(message.control.arrivedAt.Unix()), nil
	default:
		return count, socket.estimateArrivalTime(), nil
	}
}

// estimateArrivalTime dates data that has no timestamp, at most two kernel ticks too early, and
// enables timestamps for the next read. Data has none if its connection was established before
// EnableTimestamps, or if it arrived before the kernel had started to record them.
func (connection *rawConnection) estimateArrivalTime() time.Time {
	arrivedAt := time.Now() // a pause after this line makes the result earlier
	_ = connection.raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		var tick unix.Timespec
		if err == nil && unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &tick) == nil {
			arrivedAt = arrivedAt.Add(-time.Duration(info.Last_data_recv)*time.Millisecond - time.Duration(tick.Nano()))
		}
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	})
	return arrivedAt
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

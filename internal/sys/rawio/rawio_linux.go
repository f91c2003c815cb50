package rawio

import (
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer sleeps on a timerfd. It is for one goroutine at a time.
type Timer struct {
	file *os.File
	raw  syscall.RawConn
}

// NewTimer returns a timer that the caller must close.
func NewTimer() (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	return &Timer{file: file, raw: raw}, err
}

// SleepUntil never returns nil before deadline.
func (timer *Timer) SleepUntil(deadline time.Time) error {
	var errno syscall.Errno
	err := timer.raw.Read(func(descriptor uintptr) (isDone bool) {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return true
		}
		// Arming the timer clears its expiration count, so it is never read.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(remaining.Nanoseconds())}
		_, _, errno = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		return errno != 0
	})
	if errno != 0 {
		return os.NewSyscallError("timerfd_settime", errno)
	}
	return err
}

// Close releases the timer's file descriptor.
func (timer *Timer) Close() error { return timer.file.Close() }

// ReadThreadCPUTime returns the CPU time that the calling thread has used.
func ReadThreadCPUTime() (time.Duration, error) {
	var used unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0)
	if errno != 0 {
		return 0, os.NewSyscallError("clock_gettime", errno)
	}
	return time.Duration(used.Nano()), nil
}

type rawConnection struct {
	net.Conn
	raw syscall.RawConn
}

// Wrap returns connection with cheaper Read and Write methods, if it is a TCP
// connection. Deadlines and Close work as usual.
func Wrap(connection net.Conn) net.Conn {
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			return &rawConnection{Conn: connection, raw: raw}
		}
	}
	return connection
}

// SyscallConn implements syscall.Conn.
func (connection *rawConnection) SyscallConn() (syscall.RawConn, error) { return connection.raw, nil }

// TryWrite writes what the kernel takes at once, and returns 0 after an error.
func TryWrite(descriptor syscall.RawConn, data []byte) (count int) {
	_ = descriptor.Write(func(fd uintptr) (isDone bool) {
		if written, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data))); errno == 0 {
			count = int(written)
		}
		return true
	})
	return count
}

func (connection *rawConnection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := transferBytes(connection.raw.Read, unix.SYS_READ, unsafe.Pointer(&buffer[0]), len(buffer))
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (connection *rawConnection) Write(buffer []byte) (int, error) {
	written := 0
	for written < len(buffer) {
		count, err := transferBytes(connection.raw.Write, unix.SYS_WRITE, unsafe.Pointer(&buffer[written]), len(buffer)-written)
		if err != nil {
			return written, err
		}
		written += count
	}
	return written, nil
}

// transferBytes repeats one read or write system call until it makes progress.
// poll waits in the network poller each time that its argument returns false.
func transferBytes(poll func(func(uintptr) bool) error, call uintptr, pointer unsafe.Pointer, lengthOrFlags int) (int, error) {
	var count uintptr
	var errno syscall.Errno
	err := poll(func(descriptor uintptr) (isDone bool) {
		for errno = unix.EINTR; errno == unix.EINTR; {
			count, _, errno = unix.RawSyscall(call, descriptor, uintptr(pointer), uintptr(lengthOrFlags))
		}
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	}
	return int(count), nil
}

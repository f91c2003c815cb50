package rawio

import (
	"fmt"
	"io"
	"net"
	"os"
	"sync"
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
	call := newSystemCall(unix.SYS_WRITE, unsafe.Pointer(unsafe.SliceData(data)), len(data))
	call.isSingleAttempt = true
	count, _ = call.finish(descriptor.Write(call.attempt))
	return count
}

func (connection *rawConnection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	call := newSystemCall(unix.SYS_READ, unsafe.Pointer(&buffer[0]), len(buffer))
	count, err := call.finish(connection.raw.Read(call.attempt))
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (connection *rawConnection) Write(buffer []byte) (int, error) {
	written := 0
	for written < len(buffer) {
		call := newSystemCall(unix.SYS_WRITE, unsafe.Pointer(&buffer[written]), len(buffer)-written)
		count, err := call.finish(connection.raw.Write(call.attempt))
		if err != nil {
			return written, err
		}
		written += count
	}
	return written, nil
}

// systemCall is one read or write, which a syscall.RawConn repeats until it makes progress.
type systemCall struct {
	number, lengthOrFlags uintptr
	pointer               unsafe.Pointer
	isSingleAttempt       bool
	count                 uintptr
	errno                 syscall.Errno
	// attempt is runAttempt, bound once, since a closure and its variables would take four allocations per call.
	attempt func(descriptor uintptr) (isDone bool)
}

var systemCalls = sync.Pool{New: func() any {
	call := &systemCall{}
	call.attempt = call.runAttempt
	return call
}}

// newSystemCall returns a call that the caller must finish.
func newSystemCall(number uintptr, pointer unsafe.Pointer, lengthOrFlags int) *systemCall {
	call := systemCalls.Get().(*systemCall) // the pool holds one type
	call.number, call.pointer, call.lengthOrFlags = number, pointer, uintptr(lengthOrFlags)
	return call
}

// runAttempt returns false to wait in the network poller.
func (call *systemCall) runAttempt(descriptor uintptr) (isDone bool) {
	for call.errno = unix.EINTR; call.errno == unix.EINTR; {
		call.count, _, call.errno = unix.RawSyscall(call.number, descriptor, uintptr(call.pointer), call.lengthOrFlags)
	}
	return call.errno != unix.EAGAIN || call.isSingleAttempt
}

// finish takes the error of the syscall.RawConn, and releases call.
func (call *systemCall) finish(pollError error) (int, error) {
	count, errno := int(call.count), call.errno
	*call = systemCall{attempt: call.attempt}
	systemCalls.Put(call)
	switch {
	case pollError != nil:
		return 0, pollError
	case errno != 0:
		return 0, errno
	}
	return count, nil
}

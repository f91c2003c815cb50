package rawio

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// pollInterval is the usual error of Arrival.Earliest.
	pollInterval = 5 * time.Millisecond
	// maxPolledSockets is the most sockets with unread data for which a poll proves the others empty.
	maxPolledSockets = 4096
)

// SocketMonitor records when each of its sockets last had no unread data. The kernel dates data that waited in
// several segments by the last one, so only that bounds the first. A blocked read proves nothing, since its process may be paused.
type SocketMonitor struct {
	epoll    int
	lastPoll atomic.Pointer[socketPoll]
}

// socketPoll is immutable.
type socketPoll struct {
	startedAt time.Time
	// emptyAt holds, for each descriptor with unread data, the start of the last poll that found none.
	emptyAt map[int32]time.Time
}

func (p *socketPoll) getEmptyTime(descriptor int32) time.Time {
	if emptyAt, hasData := p.emptyAt[descriptor]; hasData {
		return emptyAt
	}
	return p.startedAt
}

// NewSocketMonitor returns a monitor that the caller must Run.
func NewSocketMonitor() (*SocketMonitor, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll: %w", err)
	}
	monitor := &SocketMonitor{epoll: epoll}
	monitor.lastPoll.Store(&socketPoll{})
	return monitor, nil
}

// Run polls until ctx ends, and then releases the monitor.
func (m *SocketMonitor) Run(ctx context.Context) {
	defer func() { _ = unix.Close(m.epoll) }()
	events := make([]unix.EpollEvent, maxPolledSockets)
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		previous, poll := m.lastPoll.Load(), &socketPoll{startedAt: time.Now()}
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(m.epoll), uintptr(unsafe.Pointer(&events[0])), maxPolledSockets, 0, 0, 0)
		if errno != 0 || count == maxPolledSockets {
			continue
		}
		poll.emptyAt = make(map[int32]time.Time, count)
		for _, event := range events[:count] {
			poll.emptyAt[event.Fd] = previous.getEmptyTime(event.Fd)
		}
		m.lastPoll.Store(poll)
	}
}

// TimedReader reads one accepted connection. It is for one goroutine at a time.
type TimedReader struct {
	connection net.Conn
	monitor    *SocketMonitor
	// watchedAt is zero unless the monitor polls the socket. Earlier polls say nothing about it.
	watchedAt time.Time
	// emptyAt precedes the arrival of all unread data.
	emptyAt time.Time
	// descriptor is -1 unless the monitor has started to poll the socket. It does not change.
	descriptor int32

	// The remaining fields serve the present Read, and save it their allocations.
	message timestampMessage
	call    *systemCall
	attempt func(descriptor uintptr) (isDone bool)
}

// NewTimedReader expects that nothing has been written to connection. Unless that comes from Wrap, data is dated by its read.
func (m *SocketMonitor) NewTimedReader(connection net.Conn) *TimedReader {
	r := &TimedReader{connection: connection, monitor: m, emptyAt: time.Now(), descriptor: -1}
	r.attempt = r.runAttempt
	socket, isRaw := connection.(*rawConnection)
	if !isRaw {
		return r
	}
	r.emptyAt = socket.estimateTime(func(info *unix.TCPInfo) uint32 { return info.Last_data_sent }) // starts at the handshake
	if r.controlEpoll(unix.EPOLL_CTL_ADD) {
		r.watchedAt = time.Now()
		_ = socket.raw.Control(func(descriptor uintptr) { r.descriptor = int32(descriptor) })
	}
	return r
}

// IsPolled reports whether HasPolledInput works, until Release. Any goroutine may call it.
func (r *TimedReader) IsPolled() bool { return r.descriptor >= 0 }

// HasPolledInput reports whether the last poll found unread data, or the peer's close. Any goroutine may call it.
func (r *TimedReader) HasPolledInput() bool {
	_, hasInput := r.monitor.lastPoll.Load().emptyAt[r.descriptor]
	return hasInput
}

// Release ends the polls of the socket, as its Close does.
func (r *TimedReader) Release() {
	if !r.watchedAt.IsZero() {
		r.watchedAt = time.Time{}
		r.controlEpoll(unix.EPOLL_CTL_DEL)
	}
}

func (r *TimedReader) controlEpoll(operation int) (hasSucceeded bool) {
	_ = r.connection.(*rawConnection).raw.Control(func(descriptor uintptr) {
		event := &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
		hasSucceeded = unix.EpollCtl(r.monitor.epoll, operation, int(descriptor), event) == nil
	})
	return hasSucceeded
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

// Read is that of the connection. arrival.Latest is exact if the data came in one segment.
func (r *TimedReader) Read(buffer []byte) (count int, arrival Arrival, err error) {
	count, arrival.Latest, err = r.readTimed(buffer)
	if _, isRaw := r.connection.(*rawConnection); !isRaw {
		r.emptyAt = arrival.Latest
	}
	arrival.Earliest = r.emptyAt
	return count, arrival, err
}

// ReadTimed is connection.Read, and also returns when the data reached this machine. For data
// that waited in several segments, the kernel may give the time of the last one. Unless
// connection comes from Wrap, arrivedAt is the time of the read.
func ReadTimed(connection net.Conn, buffer []byte) (count int, arrivedAt time.Time, err error) {
	r := &TimedReader{connection: connection}
	r.attempt = r.runAttempt
	return r.readTimed(buffer)
}

func (r *TimedReader) readTimed(buffer []byte) (count int, arrivedAt time.Time, err error) {
	socket, isRaw := r.connection.(*rawConnection)
	if !isRaw || len(buffer) == 0 {
		count, err = r.connection.Read(buffer)
		return count, time.Now(), err
	}
	message := &r.message
	*message = timestampMessage{vector: unix.Iovec{Base: &buffer[0]}}
	message.vector.SetLen(len(buffer))
	message.header.Iov, message.header.Control = &message.vector, (*byte)(unsafe.Pointer(&message.control))
	message.header.SetIovlen(1)
	message.header.SetControllen(int(unsafe.Sizeof(message.control)))
	r.call = newSystemCall(unix.SYS_RECVMSG, unsafe.Pointer(&message.header), 0)
	count, err = r.call.finish(socket.raw.Read(r.attempt))
	r.call, message.vector.Base = nil, nil
	switch {
	case count == 0:
		return 0, time.Now(), cmp.Or(err, io.EOF)
	case message.control.header.Type == unix.SCM_TIMESTAMPNS:
		// The kernel offers only the system time, so a step of it distorts the reads that span the step.
		arrivedAt = time.Unix(message.control.arrivedAt.Unix())
	default:
		// The connection was established before EnableTimestamps, or the kernel had not started to record them.
		arrivedAt = socket.estimateTime(func(info *unix.TCPInfo) uint32 { return info.Last_data_recv })
		_ = setOption(socket.raw, unix.SO_TIMESTAMPNS, 1)
	}
	return count, arrivedAt, nil
}

// runAttempt uses only evidence from before the system call, which itself empties the socket.
func (r *TimedReader) runAttempt(descriptor uintptr) (isDone bool) {
	if !r.watchedAt.IsZero() {
		polledAt := r.monitor.lastPoll.Load().getEmptyTime(int32(descriptor))
		if polledAt.After(r.watchedAt) && polledAt.After(r.emptyAt) {
			r.emptyAt = polledAt
		}
	}
	startedAt := time.Now()
	isDone = r.call.runAttempt(descriptor)
	if !isDone {
		r.emptyAt = startedAt
	}
	return isDone
}

// estimateTime dates an event from its age in milliseconds, at most two kernel ticks too early.
func (connection *rawConnection) estimateTime(getAgeMs func(*unix.TCPInfo) uint32) time.Time {
	now := time.Now() // a pause after this line makes the result earlier
	var tick unix.Timespec
	if info, err := connection.readTCPInfo(); err == nil && unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &tick) == nil {
		return now.Add(-time.Duration(getAgeMs(&info))*time.Millisecond - time.Duration(tick.Nano()))
	}
	return now
}

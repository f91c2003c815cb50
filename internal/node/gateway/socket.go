package gateway

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/vireo/internal/sys/rawio"
)

// arrival bounds the time at which data reached this machine, on the gateway's clock. Under load that is long before its read.
type arrival struct {
	earliest, latest time.Duration
}

// timedSocket is a client's connection below TLS.
type timedSocket struct {
	net.Conn
	// raw is the same connection, for the methods of *net.TCPConn.
	raw net.Conn
	// descriptor is nil unless raw is a socket.
	descriptor syscall.RawConn
	getTime    func() time.Duration
	// release frees the connection's slot, once.
	release func()
	// reader is nil for gRPC. It and the next three fields belong to the goroutine that reads.
	reader *rawio.TimedReader
	// segmentCount and receivedBytes count what had been received by the time that firstArrival was last set.
	segmentCount  uint32
	receivedBytes int64
	readBytes     int64
	writtenBytes  atomic.Int64
	guard         deliveryGuard
	// isHTTP is set before a server has the connection.
	isHTTP           bool
	hasWriteDeadline atomic.Bool

	mutex sync.Mutex
	// firstArrival is that of the first read since clearFirstArrival, if hasFirstArrival.
	firstArrival, lastArrival arrival
	hasFirstArrival           bool
}

func newTimedSocket(connection net.Conn, monitor *rawio.SocketMonitor, getTime func() time.Duration, release func()) *timedSocket {
	s := &timedSocket{Conn: rawio.Wrap(connection), raw: connection, getTime: getTime, release: sync.OnceFunc(release)}
	if socket, isSocket := s.Conn.(syscall.Conn); isSocket {
		s.descriptor, _ = socket.SyscallConn() // it is nil after an error
	}
	s.reader, s.guard.socket = monitor.NewTimedReader(s.Conn), s
	return s
}

// stopTiming prepares the socket for gRPC. It must not run during a Read.
func (s *timedSocket) stopTiming() {
	s.reader.Release()
	s.reader = nil
	// A keepalive ping must overtake a download, since a proxy sends nothing else on its connection.
	if s.descriptor != nil {
		_ = rawio.LimitUnsentBytes(s.descriptor) // it fails only for a closed socket
	}
}

func (s *timedSocket) Read(buffer []byte) (int, error) {
	if s.reader == nil {
		return s.Conn.Read(buffer)
	}
	count, bounds, err := s.reader.Read(buffer)
	if count == 0 {
		return count, err
	}
	// In this order, a pause between the clock readings makes the arrival earlier, never later.
	now := s.getTime()
	latest := now - max(time.Since(bounds.Latest), 0)
	earliest := min(now-time.Since(bounds.Earliest), latest)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasFirstArrival {
		if state, isKnown := rawio.ReadTCPState(s.Conn); isKnown {
			// The kernel gives unread data the timestamp of the newest segment, even of a FIN, which is not counted.
			if state.IsEstablished && state.ReceivedSegmentCount == s.segmentCount+1 && s.readBytes >= s.receivedBytes {
				earliest = latest
			}
			s.segmentCount, s.receivedBytes = state.ReceivedSegmentCount, state.ReceivedBytes
			s.guard.observeAcknowledgement(state.AckedBytes)
		}
		s.firstArrival, s.hasFirstArrival = arrival{earliest, latest}, true
	}
	s.readBytes += int64(count)
	s.lastArrival = arrival{earliest, latest}
	return count, err
}

func (s *timedSocket) getArrivals() (first, last arrival, hasFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.firstArrival, s.lastArrival, s.hasFirstArrival
}

func (s *timedSocket) clearFirstArrival() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasFirstArrival = false
}

func (s *timedSocket) SetWriteDeadline(deadline time.Time) error {
	s.hasWriteDeadline.Store(!deadline.IsZero())
	return s.Conn.SetWriteDeadline(deadline)
}

// Write fails an HTTP response without a deadline after clientTimeout without progress. It polls,
// because Linux wakes a writer only once a third of the send buffer, of up to 4 MiB, is free.
func (s *timedSocket) Write(data []byte) (totalCount int, _ error) {
	const pollInterval = clientTimeout / 20
	if !s.isHTTP || s.hasWriteDeadline.Load() {
		return s.writeOnce(data)
	}
	if s.descriptor != nil { // most writes do not block, and so need no timer
		totalCount = rawio.TryWrite(s.descriptor, data)
		s.writtenBytes.Add(int64(totalCount))
	}
	if totalCount == len(data) {
		return totalCount, nil
	}
	defer func() { _ = s.Conn.SetWriteDeadline(time.Time{}) }()
	for progressAt := time.Now(); ; {
		_ = s.Conn.SetWriteDeadline(time.Now().Add(pollInterval))
		count, err := s.writeOnce(data[totalCount:])
		if totalCount += count; !errors.Is(err, os.ErrDeadlineExceeded) {
			return totalCount, err
		}
		if count > 0 {
			progressAt = time.Now()
		} else if time.Since(progressAt) >= clientTimeout {
			return totalCount, err
		}
	}
}

// getAckedBytes returns 0 if the state is not known.
func (s *timedSocket) getAckedBytes() int64 {
	state, _ := rawio.ReadTCPState(s.Conn)
	return state.AckedBytes
}

func (s *timedSocket) writeOnce(data []byte) (int, error) {
	count, err := s.Conn.Write(data)
	s.writtenBytes.Add(int64(count))
	return count, err
}

// Close leaves the descriptor to the guard while that has a response to watch.
func (s *timedSocket) Close() error {
	if s.guard.deferClose() {
		return nil
	}
	return s.closeNow()
}

func (s *timedSocket) closeNow() error {
	defer s.release()
	return s.Conn.Close()
}

// waitForState returns once isDone holds or the socket is closed, and at once if the state is not known.
func (s *timedSocket) waitForState(isDone func(rawio.TCPState) bool) {
	const minPollDelay, maxPollDelay = 100 * time.Microsecond, 5 * time.Millisecond
	for delay := minPollDelay; ; delay = min(2*delay, maxPollDelay) {
		if state, isKnown := rawio.ReadTCPState(s.Conn); !isKnown || state.IsClosed || isDone(state) {
			return
		}
		time.Sleep(delay)
	}
}

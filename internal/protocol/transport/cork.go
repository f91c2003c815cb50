package transport

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"example.com/vireo/internal/sys/rawio"
)

// buffers holds write buffers. They are shared between links because a buffer that
// was just used is in the CPU cache, and that of one link in a thousand is not.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func takeBuffer() *[]byte { return buffers.Get().(*[]byte) } // the pool holds one type

func releaseBuffer(buffer *[]byte) {
	if cap(*buffer) <= 2*writeChunkBytes {
		*buffer = (*buffer)[:0]
		buffers.Put(buffer)
	}
}

// corkedConnection lies beneath TLS, which writes each record of 16 KiB by itself.
// Joining the records saves system calls and packets, and wakes the peer once.
type corkedConnection struct {
	net.Conn
	// mutex orders the link's writes with the alerts that TLS writes while it reads.
	mutex sync.Mutex
	// pending is nil unless the connection is corked.
	pending *[]byte
	// onClose and traffic are nil for a dialed connection.
	onClose     func(socket net.Conn)
	traffic     *Traffic
	isCrossZone bool
	// segmentCount is the socket's counter at the last countSegments.
	segmentCount atomic.Uint32
}

// countSegments adds the TCP segments since its last call to traffic.
func (c *corkedConnection) countSegments() {
	if c.traffic == nil {
		return
	}
	if state, isKnown := rawio.ReadTCPState(c.Conn); isKnown {
		c.traffic.Segments.Add(int64(state.TotalSegmentCount - c.segmentCount.Swap(state.TotalSegmentCount)))
	}
}

func (c *corkedConnection) Close() error {
	if c.onClose != nil {
		c.onClose(c.Conn)
	}
	return c.Conn.Close()
}

func (c *corkedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.traffic.addBytes(count, c.isCrossZone)
	return count, err
}

func (c *corkedConnection) Write(data []byte) (int, error) {
	c.traffic.addBytes(len(data), c.isCrossZone)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		return c.Conn.Write(data)
	}
	*c.pending = append(*c.pending, data...)
	return len(data), nil
}

// cork holds all writes back until uncork or tryUncork.
func (c *corkedConnection) cork() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pending = takeBuffer()
}

func (c *corkedConnection) uncork() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.Conn.Write(*c.pending)
	releaseBuffer(c.pending)
	c.pending = nil
	return err
}

// tryUncork writes what the kernel takes at once. Unless that is everything, the
// connection stays corked, and uncork writes the rest or reports the error.
func (c *corkedConnection) tryUncork(descriptor syscall.RawConn) (isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := rawio.TryWrite(descriptor, *c.pending)
	if count < len(*c.pending) {
		*c.pending = slices.Delete(*c.pending, 0, count)
		return false
	}
	releaseBuffer(c.pending)
	c.pending = nil
	return true
}

// getDescriptor returns nil if the connection is not a socket, as through a proxy.
func (c *corkedConnection) getDescriptor() (descriptor syscall.RawConn) {
	if socket, isSocket := c.Conn.(syscall.Conn); isSocket {
		descriptor, _ = socket.SyscallConn() // it is nil after an error
	}
	return descriptor
}

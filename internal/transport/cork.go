package transport

import (
	"net"
	"sync"
)

// buffers holds write buffers. They are shared between links because a buffer that
// was just used is in the CPU cache, and that of one link in a thousand is not.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func takeBuffer() *[]byte { return buffers.Get().(*[]byte) } //nolint:forcetypeassert // the pool holds one type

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
}

func (c *corkedConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		return c.Conn.Write(data)
	}
	*c.pending = append(*c.pending, data...)
	return len(data), nil
}

// cork holds all writes back until uncork.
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

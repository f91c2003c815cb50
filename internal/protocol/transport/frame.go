package transport

import "sync"

// Smaller frames are mostly control messages, which their receivers keep. Larger ones would pin too much memory.
const minPooledFrameBytes, maxPooledFrameBytes = 256, 1 << 20

// poisonByte overwrites a released frame under the race detector, so that a remaining reference shows.
const poisonByte = 0xdb

// Frame is the buffer that a message from ReceivePooled aliases. One that is never released is ordinary garbage.
type Frame struct{ buffer []byte }

var frames = sync.Pool{New: func() any { return new(Frame) }}

// takeFrame returns nil if the pool has no frames of sizeBytes.
func takeFrame(sizeBytes int) *Frame {
	if sizeBytes < minPooledFrameBytes || sizeBytes > maxPooledFrameBytes {
		return nil
	}
	frame := frames.Get().(*Frame) // the pool holds one type
	if cap(frame.buffer) < sizeBytes {
		frame.buffer = make([]byte, sizeBytes+sizeBytes/2)
	}
	frame.buffer = frame.buffer[:sizeBytes]
	return frame
}

// Release lets a later message overwrite f, which may be nil. Call it once, when nothing refers to the bytes and strings of f's message.
func (f *Frame) Release() {
	if f == nil {
		return
	}
	if poisonsFrames {
		for index := range f.buffer {
			f.buffer[index] = poisonByte
		}
	}
	frames.Put(f)
}

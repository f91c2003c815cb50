package transport

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/sys/rawio"
	"example.com/vireo/internal/sys/tick"
)

// A link closes once its peer has sent nothing, or has taken nothing of a write, for maxStalledTicks. The size of a frame causes neither.

// checkLiveness runs once per tick. One timer per link is cheaper than moving
// a connection deadline on every frame.
func (link *Link) checkLiveness() {
	if link.reading.countTick() >= maxStalledTicks || link.countWriteTick() >= maxStalledTicks {
		_ = link.fail(ErrPeerSilent)
		return
	}
	if !link.hasWritten.Swap(false) {
		link.needsKeepalive.Store(true)
		link.wakeWriter()
	}
	if link.socket != nil {
		link.socket.countSegments()
	}
	link.mutex.Lock()
	defer link.mutex.Unlock()
	switch {
	case link.err != nil:
	case link.sharesTicks:
		link.timer.Reset(tick.ComputeDelay())
	default:
		link.timer.Reset(tick.Interval)
	}
}

func (link *Link) shareTicks() {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.sharesTicks = true
}

// stallDetector counts the ticks that one blocking call has lasted.
type stallDetector struct {
	// ticks is 0 outside a call, and 1 plus the elapsed ticks inside one.
	ticks atomic.Int32
}

func (detector *stallDetector) beginCall() { detector.ticks.Store(1) }
func (detector *stallDetector) endCall()   { detector.ticks.Store(0) }

// countTick returns the number of ticks, this one included, in the current call.
func (detector *stallDetector) countTick() int32 {
	ticks := detector.ticks.Load()
	if ticks > 0 && detector.ticks.CompareAndSwap(ticks, ticks+1) {
		return ticks
	}
	return 0
}

// restartCall sets the ticks of the current call, if there is one, to 0.
func (detector *stallDetector) restartCall() {
	if ticks := detector.ticks.Load(); ticks > 0 {
		detector.ticks.CompareAndSwap(ticks, 1)
	}
}

// countWriteTick is countTick for the time in which the peer has acknowledged nothing. A write can block
// for much longer on a slow network, since the kernel resumes it only once a third of the socket's buffer is free.
func (link *Link) countWriteTick() int32 {
	ticks := link.writing.countTick()
	if ticks == 0 {
		return 0
	}
	socket := link.connection
	if link.socket != nil {
		socket = link.socket.Conn
	}
	if state, isKnown := rawio.ReadTCPState(socket); isKnown && link.ackedBytes.Swap(state.AckedBytes) != state.AckedBytes {
		link.writing.restartCall()
		return 0
	}
	return ticks
}

// appendLargeFrame is appendFrame, and writes a keepalive per tick meanwhile. It needs writeMutex, which keeps the link's goroutine from doing that.
func (link *Link) appendLargeFrame(buffer []byte, queued queuedMessage) (extended []byte, err error) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		extended, err = appendFrame(buffer, queued)
	}()
	for {
		select {
		case <-finished:
			return extended, err
		case <-time.After(tick.Interval):
			_ = link.writeBuffer(binary.BigEndian.AppendUint32(nil, keepaliveHeader)) // an error closes the link, so the frame's write fails
		}
	}
}

package transport

import (
	"context"
	"time"
)

// maxWriteWait is how long WriteOrQueue waits for a peer that may have stopped reading.
const maxWriteWait = 20 * time.Millisecond

// encodedMessage is a Message that no longer refers to the memory of its source.
type encodedMessage []byte

func (m encodedMessage) SizeVT() int { return len(m) }

func (m encodedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, m), nil
}

// WriteOrQueue is Write for a caller that also serves other peers. It leaves message to the link's goroutine after
// maxWriteWait, or at once behind other queued messages. It waits longer only if the queue holds MaxFrameBytes
// for each sender, so that a slow peer limits the caller's rate instead of overflowing the queue.
func (link *Link) WriteOrQueue(message Message) error {
	frame, err := appendFrame(nil, queuedMessage{message, message.SizeVT()})
	if err != nil {
		return link.fail(err)
	}
	link.mutex.Lock()
	hasQueue, isQueueFull := len(link.queue) > 0, link.queuedBytes >= link.senderCount*MaxFrameBytes
	link.mutex.Unlock()
	if err := link.Queue(encodedMessage(frame[headerBytes:])); err != nil {
		return err
	}
	if isQueueFull {
		return link.writeQueue()
	}
	link.TryFlush()
	if !hasQueue && !link.isFlushed() {
		ctx, cancel := context.WithTimeout(context.Background(), maxWriteWait)
		defer cancel()
		_ = link.Flush(ctx) // a failure closes the link
	}
	return nil
}

// isFlushed reports whether all messages have reached the kernel.
func (link *Link) isFlushed() bool {
	if !link.writeMutex.TryLock() {
		return false
	}
	defer link.writeMutex.Unlock()
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return len(link.queue) == 0 && !link.hasRemainder
}

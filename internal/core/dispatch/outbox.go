package dispatch

import (
	"iter"
	"slices"
	"time"

	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// maxTransferBytes closes a transfer; its last item may take it past this.
	maxTransferBytes = 512 << 10
	// maxUnacknowledgedBytes bounds how long a probe waits behind items on their link.
	maxUnacknowledgedBytes = 4 << 20
	// A queue that cannot be sent is searched for copies from minCopySearchLength items on, and then whenever it has doubled.
	minCopySearchLength = 64
	// itemOverheadBytes is an upper estimate of an encoded item without its payloads.
	itemOverheadBytes = 256
)

// outbox.acknowledgementDelay falls by at most 1/delayDecayDivisor with each acknowledgement.
const delayDecayDivisor = 8

// outbox keeps the items for one stage or one cell until they are acknowledged. Its size is
// bounded by admission's byte budget.
type outbox struct {
	// stage is the destination's ID, or 0 for a leader.
	stage uint32

	queue []*wire.Item
	// distinctCount is the length of queue after the last removeCopies, or 0 once it has been empty.
	distinctCount int
	// window decides when queue is sent. addedBytes is the size of the items that it covers.
	window     linger.Window
	addedBytes int
	// minTimeLeft replaces a shorter time left of an item that may linger.
	minTimeLeft time.Duration
	// lastLink took the last transfer.
	lastLink LinkID
	// sent is ordered by sequence.
	sent         []sentTransfer
	sentBytes    int
	lastSequence uint64
	// progressAt is when the outbox was last empty or acknowledged.
	progressAt time.Duration
	// acknowledgementDelay is the longest time that a transfer has lately waited for its acknowledgement.
	acknowledgementDelay time.Duration
	// outputBytes sums CountOutputBytes over all items.
	outputBytes int
	// addedCount and acknowledgedCount count items. A leader acknowledges them in order.
	addedCount, acknowledgedCount uint64
}

type sentTransfer struct {
	*wire.Transfer
	link                   LinkID
	sizeBytes, outputBytes int
	sentAt                 time.Duration
	// isPinged means that a ping has followed the transfer on link.
	isPinged bool
}

func (o *outbox) isEmpty() bool { return len(o.queue)+len(o.sent) == 0 }

// add queues an item that must not linger.
func (o *outbox) add(now time.Duration, item *wire.Item) { o.addLingering(now, item, 0) }

// addLingering queues an item whose deadline is timeLeft away.
func (o *outbox) addLingering(now time.Duration, item *wire.Item, timeLeft time.Duration) {
	if o.isEmpty() {
		o.progressAt = now
	}
	if len(o.queue) == 0 {
		o.addedBytes, o.distinctCount = 0, 0
	}
	o.queue = append(o.queue, item)
	o.addedCount++
	outputBytes := CountOutputBytes(item)
	o.outputBytes += outputBytes
	o.addedBytes += outputBytes + len(item.Accept) + itemOverheadBytes
	if o.addedBytes >= linger.FullMessageBytes {
		timeLeft = 0
	} else if timeLeft != 0 {
		timeLeft = max(timeLeft.Abs(), o.minTimeLeft)
	}
	o.window.Add(timeLeft)
}

// joinMessages ends the lingering of the queued items if sends has a message for their link, since both then take one write.
func (o *outbox) joinMessages(sends []Send) {
	if len(o.queue) > 0 && slices.ContainsFunc(sends, func(send Send) bool { return send.Link == o.lastLink }) {
		o.window.Expedite()
	}
}

// requeue puts what was sent on link back at the front of the queue, in order.
func (o *outbox) requeue(link LinkID) {
	var items []*wire.Item
	o.sent = slices.DeleteFunc(o.sent, func(transfer sentTransfer) bool {
		if transfer.link != link {
			return false
		}
		items, o.sentBytes = append(items, transfer.Items...), o.sentBytes-transfer.sizeBytes
		return true
	})
	if len(items) > 0 {
		o.queue = append(items, o.queue...)
		o.window.Expedite()
	}
}

func (o *outbox) markPinged(link LinkID) {
	for index := range o.sent {
		if o.sent[index].link == link {
			o.sent[index].isPinged = true
		}
	}
}

func (o *outbox) acknowledge(now time.Duration, matches func(sentTransfer) bool) {
	if index := slices.IndexFunc(o.sent, matches); index >= 0 {
		o.acknowledgementDelay = max(now-o.sent[index].sentAt, o.acknowledgementDelay-o.acknowledgementDelay/delayDecayDivisor)
	}
	o.sent = slices.DeleteFunc(o.sent, func(transfer sentTransfer) bool {
		if !matches(transfer) {
			return false
		}
		o.sentBytes, o.outputBytes, o.progressAt = o.sentBytes-transfer.sizeBytes, o.outputBytes-transfer.outputBytes, now
		o.acknowledgedCount += uint64(len(transfer.Items))
		return true
	})
}

// takeQueue removes and returns the items that are not in transit. It
// returns copies, since a link that they were sent on may still be encoding them.
func (o *outbox) takeQueue() []*wire.Item {
	items := o.queue
	o.queue = nil
	for index, item := range items {
		o.outputBytes -= CountOutputBytes(item)
		items[index] = cloneWork(item)
	}
	return items
}

// deleteQueued removes the matching items that are not in transit.
func (o *outbox) deleteQueued(matches func(*wire.Item) bool) {
	o.queue = slices.DeleteFunc(o.queue, func(item *wire.Item) bool {
		if !matches(item) {
			return false
		}
		o.outputBytes -= CountOutputBytes(item)
		return true
	})
}

// flush calls send for each transfer that is due, and returns the time of the next
// call. Transfers are at least minInterval apart, unless they share a write, because a machine's
// limit is its message rate. selectLink returns 0 if the items must wait.
func (o *outbox) flush(now, minInterval time.Duration, selectLink func([]*wire.Item) LinkID, send func(LinkID, *wire.Transfer)) time.Duration {
	if len(o.queue) == 0 {
		o.addedBytes = 0
		return Never
	}
	if dueAt := o.window.GetDueTime(minInterval); now < dueAt {
		return dueAt
	}
	for len(o.queue) > 0 && o.sentBytes < maxUnacknowledgedBytes {
		next, count := sentTransfer{sentAt: now}, 0
		for ; count < len(o.queue) && next.sizeBytes < maxTransferBytes; count++ {
			outputBytes := CountOutputBytes(o.queue[count])
			next.outputBytes += outputBytes
			next.sizeBytes += outputBytes + len(o.queue[count].Accept) + itemOverheadBytes
		}
		next.link = selectLink(o.queue[:count])
		if next.link == 0 {
			break
		}
		o.lastSequence++
		next.Transfer = &wire.Transfer{Stage: o.stage, Sequence: o.lastSequence, Items: slices.Clone(o.queue[:count])}
		clear(o.queue[:count])
		if count == len(o.queue) {
			o.queue = o.queue[:0]
		} else {
			o.queue = o.queue[count:]
		}
		o.sent, o.sentBytes, o.lastLink = append(o.sent, next), o.sentBytes+next.sizeBytes, next.link
		next.NeedsAcknowledgement = o.sentBytes > maxUnacknowledgedBytes/4
		send(next.link, next.Transfer)
	}
	if len(o.queue) == 0 {
		o.window.MarkSent(now)
	} else if len(o.queue) > max(2*o.distinctCount, minCopySearchLength) {
		o.removeCopies()
	}
	return Never
}

// removeCopies keeps the first of the queued copies of each visit. Every transfer that is repeated to
// another shard adds copies, and shards that pass their queues on would otherwise multiply them without limit.
func (o *outbox) removeCopies() {
	type visitKey struct {
		itemKey
		step, lostAttempts, failedAttempts uint32
	}
	isQueued := map[visitKey]bool{}
	o.deleteQueued(func(item *wire.Item) bool {
		if item.Kind != wire.ItemKind_ITEM_KIND_WORK {
			return false
		}
		key := visitKey{getItemKey(item), item.Step, item.Retry.GetLostAttempts(), item.Retry.GetFailedAttempts()}
		isCopy := isQueued[key]
		isQueued[key] = true
		return isCopy
	})
	o.distinctCount = len(o.queue)
}

func (o *outbox) listItems() iter.Seq[*wire.Item] {
	return func(yield func(*wire.Item) bool) {
		for _, transfer := range o.sent {
			for _, item := range transfer.Items {
				if !yield(item) {
					return
				}
			}
		}
		for _, item := range o.queue {
			if !yield(item) {
				return
			}
		}
	}
}

// computeTransferInterval coalesces more on a slow network, where a message also costs more, and with more
// cells, over whose links the items of each batch scatter. It takes the shortest round trip: with the
// mean, a busy machine would add waits.
func computeTransferInterval(minRoundTrip time.Duration, cellCount int) time.Duration {
	const intervalPerCell, maxInterval = 200 * time.Microsecond, time.Millisecond
	return min(max(minRoundTrip/2, time.Duration(cellCount)*intervalPerCell), maxInterval)
}

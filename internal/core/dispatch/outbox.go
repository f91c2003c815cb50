package dispatch

import (
	"iter"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

const (
	// maxTransferBytes closes a transfer; its last item may take it past this.
	maxTransferBytes = 512 << 10
	// maxUnacknowledgedBytes bounds how long a probe waits behind items on their link.
	maxUnacknowledgedBytes = 4 << 20
	// itemOverheadBytes is an upper estimate of an encoded item without its payloads.
	itemOverheadBytes = 256
	// acknowledgementInterval is the longest time for which a receiver withholds an acknowledgement.
	acknowledgementInterval = 20 * time.Millisecond
	// replayDelay is how long a former destination has to acknowledge a transfer. One
	// that is alive passes the items on by itself, and a replay would run them twice.
	replayDelay = 3 * acknowledgementInterval
)

// outbox keeps the items for one destination until they are acknowledged. Its size is
// bounded by admission's byte budget.
type outbox struct {
	// stage is the destination's ID, or 0 for a leader.
	stage uint32
	// link is 0 while the destination is unknown or not connected.
	link LinkID

	queue []*wire.Item
	// sent is ordered by sequence, so the transfers on former links come first.
	sent         []sentTransfer
	sentBytes    int
	lastSequence uint64
	sentAt       time.Duration
	// progressAt is when the outbox was last empty, redirected or acknowledged.
	progressAt time.Duration
	// outputBytes sums CountOutputBytes over all items.
	outputBytes int
}

type sentTransfer struct {
	*wire.Transfer
	link                   LinkID
	sentAt                 time.Duration
	sizeBytes, outputBytes int
}

func (o *outbox) isEmpty() bool { return len(o.queue)+len(o.sent) == 0 }

func (o *outbox) awaitsAcknowledgement(link LinkID) bool {
	return slices.ContainsFunc(o.sent, func(transfer sentTransfer) bool { return transfer.link == link })
}

func (o *outbox) add(now time.Duration, item *wire.Item) {
	if o.isEmpty() {
		o.progressAt = now
	}
	o.queue = append(o.queue, item)
	o.outputBytes += CountOutputBytes(item)
}

// redirect sends further transfers on link, which may be 0.
func (o *outbox) redirect(now time.Duration, link LinkID) {
	if o.link != link {
		o.link, o.progressAt = link, now
	}
}

// closeLink queues again what was sent on link.
func (o *outbox) closeLink(link LinkID) {
	if o.link == link {
		o.link = 0
	}
	o.requeue(func(transfer *sentTransfer) bool { return transfer.link == link })
}

// requeue puts the matching transfers back at the front of the queue, in order.
func (o *outbox) requeue(matches func(*sentTransfer) bool) {
	var items []*wire.Item
	o.sent = slices.DeleteFunc(o.sent, func(transfer sentTransfer) bool {
		if !matches(&transfer) {
			return false
		}
		items, o.sentBytes = append(items, transfer.Items...), o.sentBytes-transfer.sizeBytes
		return true
	})
	if len(items) > 0 {
		o.queue = append(items, o.queue...)
	}
}

func (o *outbox) acknowledge(now time.Duration, link LinkID, sequence uint64) {
	o.sent = slices.DeleteFunc(o.sent, func(transfer sentTransfer) bool {
		if transfer.link != link || transfer.Sequence > sequence {
			return false
		}
		o.sentBytes, o.outputBytes, o.progressAt = o.sentBytes-transfer.sizeBytes, o.outputBytes-transfer.outputBytes, now
		return true
	})
}

// replayExpired queues again what a former destination has not acknowledged in time,
// and returns the time of the next call.
func (o *outbox) replayExpired(now time.Duration) (wakeAt time.Duration) {
	if len(o.sent) == 0 || o.sent[0].link == o.link {
		return Never
	}
	if replayAt := o.sent[0].sentAt + replayDelay; now < replayAt {
		return replayAt
	}
	o.requeue(func(transfer *sentTransfer) bool { return transfer.link != o.link })
	return Never
}

// takeQueue removes and returns the items that have not been sent on the present link. It
// returns copies, since a former link may still be encoding them.
func (o *outbox) takeQueue() []*wire.Item {
	items := o.queue
	o.queue = nil
	for index, item := range items {
		o.outputBytes -= CountOutputBytes(item)
		items[index] = cloneWork(item)
	}
	return items
}

// flush calls send for each transfer that is due, and returns the time of the next
// call. Transfers that are not full are at least interval apart, because a machine's
// limit is its message rate.
func (o *outbox) flush(now, interval time.Duration, send func(*wire.Transfer)) (wakeAt time.Duration) {
	wakeAt = o.replayExpired(now)
	if len(o.queue) == 0 || o.link == 0 {
		return wakeAt
	}
	if now < o.sentAt+interval && o.lastSequence > 0 {
		return min(wakeAt, o.sentAt+interval)
	}
	for len(o.queue) > 0 && o.sentBytes < maxUnacknowledgedBytes {
		next, count := sentTransfer{link: o.link, sentAt: now}, 0
		for ; count < len(o.queue) && next.sizeBytes < maxTransferBytes; count++ {
			outputBytes := CountOutputBytes(o.queue[count])
			next.outputBytes += outputBytes
			next.sizeBytes += outputBytes + len(o.queue[count].Accept) + itemOverheadBytes
		}
		o.lastSequence++
		next.Transfer = &wire.Transfer{Stage: o.stage, Sequence: o.lastSequence, Items: slices.Clone(o.queue[:count])}
		clear(o.queue[:count])
		if count == len(o.queue) {
			o.queue = o.queue[:0]
		} else {
			o.queue = o.queue[count:]
		}
		o.sent, o.sentBytes, o.sentAt = append(o.sent, next), o.sentBytes+next.sizeBytes, now
		next.NeedsAcknowledgement = o.sentBytes > maxUnacknowledgedBytes/4
		send(next.Transfer)
	}
	return wakeAt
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

// stageOutboxes holds an outbox for each stage that has been sent to.
type stageOutboxes []*outbox

// get creates the outbox if needed, and reports whether it did.
func (s *stageOutboxes) get(stage uint32) (box *outbox, isNew bool) {
	for _, box := range *s {
		if box.stage == stage {
			return box, false
		}
	}
	box = &outbox{stage: stage}
	*s = append(*s, box)
	return box, true
}

func (s stageOutboxes) acknowledge(now time.Duration, link LinkID, acknowledgements []*wire.Acknowledgement) {
	for _, acknowledgement := range acknowledgements {
		for _, box := range s {
			if box.stage == acknowledgement.Stage {
				box.acknowledge(now, link, acknowledgement.Sequence)
			}
		}
	}
}

// computeTransferInterval coalesces more on a slow network, where a message also costs
// more. It takes the shortest round trip: with the mean, a busy machine would add waits.
func computeTransferInterval(minRoundTrip time.Duration) time.Duration {
	const minInterval, maxInterval = 200 * time.Microsecond, time.Millisecond
	return min(max(minRoundTrip/2, minInterval), maxInterval)
}

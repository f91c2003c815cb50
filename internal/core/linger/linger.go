// Package linger decides how long items wait to share a message or a log entry, which costs
// far more CPU than an item in it.
//
// Messages on one link are at least an interval apart. That interval belongs to the most urgent
// item that waits, and the others are sent with it:
//
//	interval = min(|time left| / 128, 4 ms), and at least the caller's minimum
//
// An item with 150 ms left thus waits at most 1.2 ms, and one with 2 s at most 4 ms. The interval counts
// from the previous message, so nothing waits on an idle link. Only the minimum applies
//   - after a message of much less urgent items, so those never delay an urgent one;
//   - while messages have one item each, as with a client that awaits each result.
package linger

import (
	"math"
	"time"
)

// Never is the due time of a Window without items.
const Never = time.Duration(math.MaxInt64)

// FullMessageBytes is the size at which a message should leave at once. A larger one saves
// no CPU, and an urgent item would wait for its transmission.
const FullMessageBytes = 128 << 10

const (
	timeLeftDivisor = 128
	maxInterval     = 4 * time.Millisecond
	// An item is much less urgent than another if its interval is urgencyRatio times as long.
	urgencyRatio = 2
	// Items linger until maxSingleItemMessages in a row have had one item.
	maxSingleItemMessages = 8
)

// Window covers the items that wait for the next message of one link. Its zero value is an idle link.
type Window struct {
	itemCount int
	// interval is the shortest of the waiting items, and sentInterval that of the message of sentAt.
	interval, sentInterval time.Duration
	sentAt                 time.Duration
	hasSent, isExpedited   bool
	// lingerCount is the number of further messages whose items may wait beyond the minimum.
	lingerCount int
}

// Add counts an item whose deadline is timeLeft away, or has passed if that is negative. Pass 0 for one that must not linger.
func (w *Window) Add(timeLeft time.Duration) {
	w.AddInterval(min(timeLeft.Abs()/timeLeftDivisor, maxInterval))
}

// AddInterval is Add for a caller that computes the item's interval itself.
func (w *Window) AddInterval(interval time.Duration) {
	if w.itemCount == 0 || interval < w.interval {
		w.interval = interval
	}
	w.itemCount++
}

// Expedite makes the next message due at once.
func (w *Window) Expedite() { w.isExpedited = true }

// GetDueTime returns the time from which the waiting items must be sent, which may have passed.
func (w *Window) GetDueTime(minInterval time.Duration) time.Duration {
	switch {
	case w.isExpedited:
		return -Never
	case w.itemCount == 0:
		return Never
	case !w.hasSent:
		return -Never
	case w.lingerCount == 0 || w.sentInterval >= urgencyRatio*w.interval:
		return w.sentAt + minInterval
	}
	return w.sentAt + max(w.interval, minInterval)
}

// MarkSent reports a message with all waiting items.
func (w *Window) MarkSent(now time.Duration) {
	lingerCount := max(w.lingerCount-1, 0)
	if w.itemCount > 1 {
		lingerCount = maxSingleItemMessages
	}
	*w = Window{sentInterval: w.interval, sentAt: now, hasSent: true, lingerCount: lingerCount}
}

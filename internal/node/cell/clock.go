package cell

import (
	"time"

	pb "example.com/vireo/api/vireov1"
)

// clockAnchor estimates the leader's log clock from the times at which its
// entries arrive. An entry only ever arrives after it was stamped, so the
// estimate is never ahead: a failover can expire nothing early.
type clockAnchor struct {
	term uint64 // 0 while there is no estimate
	// clock is the log clock at the local time anchoredAt.
	clock, anchoredAt time.Duration
	// commitDelay is the longest time from an entry's clock to its commit here, since the last one below normalCommitDelay.
	commitDelay time.Duration
}

// observe records a committed entry. An entry that is not live says nothing
// about the present, and voids an estimate made for another term's clock.
func (a *clockAnchor) observe(now time.Duration, term uint64, clock time.Duration, isLive bool) {
	if term != a.term {
		*a = clockAnchor{}
	}
	if estimate, known := a.estimate(now); isLive && (!known || clock > estimate) {
		*a = clockAnchor{term: term, clock: clock, anchoredAt: now}
	} else if estimate-clock < normalCommitDelay {
		a.commitDelay = 0
	} else {
		a.commitDelay = max(a.commitDelay, estimate-clock)
	}
}

// estimate returns the present log clock, or 0 if it is not known.
func (a *clockAnchor) estimate(now time.Duration) (clock time.Duration, known bool) {
	if a.term == 0 {
		return 0, false
	}
	elapsed := now - a.anchoredAt
	return a.clock + elapsed - time.Duration(float64(elapsed)*pb.MaxClockDrift), true
}

// delayWindow trades two errors. A step of the sender's clock is mistaken for delay for at
// most two windows, and a queue that stands for as long is mistaken for the link's latency.
const delayWindow = 250 * time.Millisecond

// delayEstimator measures how long a link's messages have waited, from their sender's
// timestamps. The zero value is ready for a new link.
type delayEstimator struct {
	hasSample             bool
	lastNow, lastSentTime time.Duration
	// An offset is the local time of an arrival minus its timestamp. These are the
	// least of the current window and of the previous one.
	minOffset, previousMinOffset time.Duration
	// windowAge counts only time that passed on both clocks. A pause of this process, and the
	// backlog that is read after it, therefore do not age the offsets from before the pause.
	windowAge time.Duration
}

// measureDelay returns how much longer than the fastest recent message the one with
// the timestamp sentTime has taken to arrive.
func (e *delayEstimator) measureDelay(now, sentTime time.Duration) time.Duration {
	offset := now - sentTime
	if !e.hasSample {
		*e = delayEstimator{hasSample: true, lastNow: now, lastSentTime: sentTime, minOffset: offset, previousMinOffset: offset}
	}
	// The cap keeps one gap in the messages from ending a window.
	e.windowAge += min(now-e.lastNow, sentTime-e.lastSentTime, delayWindow/4)
	e.lastNow, e.lastSentTime = now, sentTime
	if e.windowAge >= delayWindow {
		e.windowAge, e.previousMinOffset, e.minOffset = 0, e.minOffset, offset
	}
	e.minOffset = min(e.minOffset, offset)
	return offset - min(e.minOffset, e.previousMinOffset)
}

package cell

import "time"

// maxClockDrift bounds the rate difference of two machines' monotonic clocks.
const maxClockDrift = 2e-4

// clockAnchor estimates the leader's log clock from the times at which its
// entries arrive. An entry only ever arrives after it was stamped, so the
// estimate is never ahead: a failover can expire nothing early. It serves for a
// gateway's clock too.
type clockAnchor struct {
	term uint64 // 0 while there is no estimate
	// clock is the log clock at the local time anchoredAt.
	clock, anchoredAt time.Duration
}

// observe records a committed entry. An entry that is not live says nothing
// about the present, and voids an estimate made for another term's clock.
func (a *clockAnchor) observe(now time.Duration, term uint64, clock time.Duration, isLive bool) {
	if term != a.term {
		*a = clockAnchor{}
	}
	if estimate, known := a.estimate(now); isLive && (!known || clock > estimate) {
		*a = clockAnchor{term: term, clock: clock, anchoredAt: now}
	}
}

// estimate returns the present log clock, or 0 if it is not known.
func (a *clockAnchor) estimate(now time.Duration) (clock time.Duration, known bool) {
	if a.term == 0 {
		return 0, false
	}
	elapsed := now - a.anchoredAt
	return a.clock + elapsed - time.Duration(float64(elapsed)*maxClockDrift), true
}

// measureDelay returns how much longer than the fastest recent message one that its
// sender stamped with clock has taken to arrive. It is never too long.
func (a *clockAnchor) measureDelay(now, clock time.Duration) time.Duration {
	const onlyTerm = 1 // a sender's clock lasts as long as its link
	a.observe(now, onlyTerm, clock, true)
	estimate, _ := a.estimate(now)
	return estimate - clock
}

func toDuration(microseconds int64) time.Duration {
	return time.Duration(microseconds) * time.Microsecond
}

package cell

import (
	"sync"
	"time"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog/logpb"
)

// clockExchange lets a member whose machine has rebooted learn the length of the outage from one whose machine has not.
// Every member's anchor of a term is a lower bound of the same clock, so the highest one is too. It is safe for concurrent use.
type clockExchange struct {
	getTime func() time.Duration

	mutex  sync.Mutex
	anchor clockAnchor
	// hasRebooted means that anchor omits the time before the start of the process.
	hasRebooted bool
}

func (e *clockExchange) setAnchor(anchor clockAnchor, hasRebooted bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.anchor, e.hasRebooted = anchor, hasRebooted
}

// GetClock implements raftlog.ClockExchange.
func (e *clockExchange) GetClock() *logpb.TermClock {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	clock, isKnown := e.anchor.estimate(e.getTime())
	if !isKnown {
		return nil
	}
	return &logpb.TermClock{Term: e.anchor.term, ClockUs: clock.Microseconds()}
}

// ReceiveClock implements raftlog.ClockExchange.
func (e *clockExchange) ReceiveClock(clock *logpb.TermClock) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if now := e.getTime(); e.hasRebooted {
		e.anchor.raiseTo(now, clockAnchor{term: clock.Term, clock: wire.FromMicroseconds(clock.ClockUs), anchoredAt: now})
	}
}

// updateAnchor adds to anchor what other members have told about its term.
func (e *clockExchange) updateAnchor(anchor *clockAnchor) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.hasRebooted {
		anchor.raiseTo(e.getTime(), e.anchor)
	}
}

// raiseTo ignores another term, which may belong to a log that a forced recovery has superseded.
func (a *clockAnchor) raiseTo(now time.Duration, other clockAnchor) {
	estimate, _ := a.estimate(now)
	if otherEstimate, _ := other.estimate(now); other.term == a.term && otherEstimate > estimate {
		a.clock, a.anchoredAt = other.clock, other.anchoredAt
	}
}

package cell

import (
	"slices"
	"sync"
	"time"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/sys/wallclock"
)

// clockExchange lets a member whose machine has rebooted learn the length of the outage. Every member's anchor of a term is a lower bound
// of the same clock, so the highest one is too. An estimate that rests on a wall clock is one only if that clock was right before and after
// the reboot, so it counts as far as a majority of the voters confirm it. It is safe for concurrent use.
type clockExchange struct {
	name           string
	getTime        func() time.Duration
	readWallClock  func() wallclock.Interval
	listVoterNames func() []string

	mutex  sync.Mutex
	anchor clockAnchor
	// saved is nil unless the machine has rebooted since this file was written. anchor then omits the time before the start of the process.
	saved *anchorFile
	// wallAnchors holds the other members' estimates from their wall clocks, by name.
	wallAnchors map[string]clockAnchor
}

// setAnchor takes the file of anchor if the machine has rebooted, and otherwise nil.
func (e *clockExchange) setAnchor(anchor clockAnchor, saved *anchorFile) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.anchor, e.saved, e.wallAnchors = anchor, saved, map[string]clockAnchor{}
}

// GetClock implements raftlog.ClockExchange.
func (e *clockExchange) GetClock() *logpb.TermClock {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	clock, isKnown := e.anchor.estimate(e.getTime())
	if !isKnown {
		return nil
	}
	return &logpb.TermClock{Term: e.anchor.term, ClockUs: clock.Microseconds(), WallEstimateUs: e.estimateByWallClockLocked().Microseconds()}
}

// estimateByWallClockLocked returns the log clock of the saved term, or 0 unless the wall clock was synchronized then and is now.
func (e *clockExchange) estimateByWallClockLocked() time.Duration {
	if e.saved == nil || e.saved.LatestWallTime == 0 {
		return 0
	}
	now := e.readWallClock().Earliest
	if now <= e.saved.LatestWallTime {
		return 0
	}
	onWallClock := clockAnchor{term: e.saved.Term, clock: e.saved.Clock, anchoredAt: e.saved.LatestWallTime}
	clock, _ := onWallClock.estimate(now)
	return clock
}

// ReceiveClock implements raftlog.ClockExchange.
func (e *clockExchange) ReceiveClock(senderName string, clock *logpb.TermClock) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.saved == nil || clock.Term != e.anchor.term {
		return
	}
	now := e.getTime()
	e.anchor.raiseTo(now, clockAnchor{term: clock.Term, clock: wire.FromMicroseconds(clock.ClockUs), anchoredAt: now})
	delete(e.wallAnchors, senderName)
	if clock.WallEstimateUs != 0 {
		e.wallAnchors[senderName] = clockAnchor{term: clock.Term, clock: wire.FromMicroseconds(clock.WallEstimateUs), anchoredAt: now}
	}
}

// updateAnchor adds to anchor what other members and the wall clocks have told about its term.
func (e *clockExchange) updateAnchor(anchor *clockAnchor) {
	voterNames := e.listVoterNames()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.saved == nil || len(voterNames) == 0 {
		return
	}
	ownEstimate := e.estimateByWallClockLocked()
	now := e.getTime()
	var estimates []time.Duration
	for _, name := range voterNames {
		received := e.wallAnchors[name]
		estimate, _ := received.estimate(now)
		if name == e.name {
			estimate = ownEstimate
		}
		estimates = append(estimates, estimate)
	}
	slices.Sort(estimates)
	anchor.raiseTo(now, e.anchor)
	if confirmed := estimates[(len(estimates)-1)/2]; confirmed > 0 {
		anchor.raiseTo(now, clockAnchor{term: e.anchor.term, clock: confirmed, anchoredAt: now})
	}
}

// raiseTo ignores another term, which may belong to a log that a forced recovery has superseded.
func (a *clockAnchor) raiseTo(now time.Duration, other clockAnchor) {
	estimate, _ := a.estimate(now)
	if otherEstimate, _ := other.estimate(now); other.term == a.term && otherEstimate > estimate {
		a.clock, a.anchoredAt = other.clock, other.anchoredAt
	}
}

func (n *Node) listVoterNames() (names []string) {
	for _, member := range n.log.Status().Members {
		if member.Voter {
			names = append(names, member.Name)
		}
	}
	return names
}

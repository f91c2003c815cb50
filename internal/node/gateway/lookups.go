package gateway

import (
	"cmp"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// Reads, resends and the accepted calls that a leader must be told of need no credit, so a window limits them
// instead. The streams take turns in it, and each has a share of it and of the queue before it.

// These limits are those of a single stream; see newSharedLimit.
const (
	maxLookupsInFlight    = 512
	maxWaitingLookupBytes = 64 << 20
)

type lookupKind int

const (
	// An ordinaryLookup counts in route.waitingLookupBytes, and its timeout includes its wait.
	ordinaryLookup lookupKind = iota
	// A waitingRead is a read that waits for the outcome. A client that leaves another gateway sends all of its accepted calls as such.
	waitingRead
	// A detachedCall is accepted, and has no waiter at the present leader.
	detachedCall
	lookupKindCount
)

type waitingLookup struct {
	call *call
	// sizeBytes is 0 except for an ordinaryLookup.
	sizeBytes int64
	// needsAdmission is set for a resend that arrived without a live leader.
	needsAdmission bool
}

func (c *call) isWaitingRead() bool { return c.isRead() && c.waitForOutcome }

// canQueueLookupLocked reports whether c's stream is within its share of the waiting lookups.
func (r *route) canQueueLookupLocked(c *call) bool {
	s := r.getStreamCallsLocked(c.stream)
	if c.isWaitingRead() {
		return len(s.queues[waitingRead]) < maxOpenCalls // the queue may hold calls that have ended
	}
	return r.waitingLookupBytes.allows(c.stream, s.waitingLookupBytes)
}

// queueLookupLocked expects an open call.
func (r *route) queueLookupLocked(c *call, needsAdmission bool) {
	if c.isWaitingRead() {
		c.key = strings.Clone(c.key) // it aliases a whole batch of calls
		r.appendLookupLocked(waitingRead, waitingLookup{call: c})
		return
	}
	sizeBytes := int64(submissionOverheadSize + countContentBytes(c.request))
	r.waitingLookupBytes.add(&c.streamCalls.waitingLookupBytes, sizeBytes)
	r.appendLookupLocked(ordinaryLookup, waitingLookup{c, sizeBytes, needsAdmission})
}

func (r *route) appendLookupLocked(kind lookupKind, lookup waitingLookup) {
	s := lookup.call.streamCalls
	s.queues[kind] = append(s.queues[kind], lookup)
	if !s.isListed {
		s.isListed, r.waitingStreams = true, append(r.waitingStreams, s)
	}
}

// popLookupLocked removes the first lookup of queue.
func (r *route) popLookupLocked(queue *[]waitingLookup) waitingLookup {
	lookup := (*queue)[0]
	(*queue)[0], *queue = waitingLookup{}, (*queue)[1:]
	if len(*queue) == 0 {
		*queue = nil
	}
	r.waitingLookupBytes.add(&lookup.call.streamCalls.waitingLookupBytes, -lookup.sizeBytes)
	return lookup
}

// sendLookupsLocked fills the lookup window, with one lookup of each stream at a time.
func (r *route) sendLookupsLocked(now time.Duration) {
	r.requeueConfirmedCancelsLocked(now)
	if r.leader == nil || !r.isLive.Load() && r.leader.lastGrantAt != 0 { // a detachedCall needs no first grant
		return
	}
	for blockedCount := 0; blockedCount < len(r.waitingStreams) && r.lookupsInFlight.isWithinShare(0); {
		s := r.waitingStreams[0]
		isSent := r.lookupsInFlight.isWithinShare(s.lookupsInFlight) && r.sendNextLookupLocked(s, now)
		r.waitingStreams = r.waitingStreams[1:]
		if s.isListed = s.hasLookups(); s.isListed {
			r.waitingStreams = append(r.waitingStreams, s)
		}
		if isSent {
			blockedCount = 0
		} else if s.isListed {
			blockedCount++
		}
	}
}

func (s *streamCalls) hasLookups() bool {
	return slices.ContainsFunc(s.queues[:], func(queue []waitingLookup) bool { return len(queue) > 0 })
}

// sendNextLookupLocked returns false if no lookup of s can leave its queue. It expects a leader and a free slot.
func (r *route) sendNextLookupLocked(s *streamCalls, now time.Duration) bool {
	for range lookupKindCount {
		kind := s.nextKind
		s.nextKind = (kind + 1) % lookupKindCount
		r.dropEndedLookupsLocked(&s.queues[kind], now)
		if len(s.queues[kind]) > 0 && (kind == detachedCall || r.isLive.Load()) {
			r.sendLookupLocked(r.popLookupLocked(&s.queues[kind]), kind, now)
			return true
		}
	}
	return false
}

func (r *route) sendLookupLocked(lookup waitingLookup, kind lookupKind, now time.Duration) {
	c := lookup.call
	if kind == ordinaryLookup && c.isCancel && !r.isChainConfirmed(c.receivedAt) {
		// A read's reply can be withheld after a revocation, but a cancel cannot be undone.
		r.unconfirmedCancels = append(r.unconfirmedCancels, lookup)
		r.waitingLookupBytes.add(&c.streamCalls.waitingLookupBytes, lookup.sizeBytes)
		return
	}
	if kind == waitingRead && c.expiresAt < now+r.gateway.options.CommitTimeout {
		r.startTimeoutLocked(c, now)
	}
	if !lookup.needsAdmission || r.admitLocked(c, now) != "" {
		c.holdsLookupSlot = true
		r.lookupsInFlight.add(&c.streamCalls.lookupsInFlight, 1)
	}
	r.sendLocked(c, now)
}

// dropEndedLookupsLocked removes the first lookups of queue while their calls have ended, or must end because of a revocation.
func (r *route) dropEndedLookupsLocked(queue *[]waitingLookup, now time.Duration) {
	for len(*queue) > 0 {
		switch c := (*queue)[0].call; {
		case c.isFinished:
		case c.isRead() || c.isSent && c.isAccepted || !c.isTokenRevoked():
			return
		case c.isCancel:
			cause := &pb.Error{Code: pb.CodeUnauthenticated, Message: "the token is revoked"}
			r.finishLocked(c, &pb.Reply{Status: pb.Status_STATUS_ERROR, Error: cause}, now)
		default:
			r.declineLocked(c, pb.CodeUnavailable, now)
		}
		r.popLookupLocked(queue)
	}
}

// pruneLookupsLocked releases the ended calls of the streams that get no turn.
func (r *route) pruneLookupsLocked(now time.Duration) {
	for _, s := range r.waitingStreams {
		for kind := range s.queues {
			r.dropEndedLookupsLocked(&s.queues[kind], now)
		}
	}
}

// requeueConfirmedCancelsLocked restarts each cancel's timeout, because the confirmation took up to a round trip of its own.
func (r *route) requeueConfirmedCancelsLocked(now time.Duration) {
	for len(r.unconfirmedCancels) > 0 {
		lookup := r.unconfirmedCancels[0]
		if c := lookup.call; !c.isFinished {
			if !r.isChainConfirmed(c.receivedAt) {
				return
			}
			r.startTimeoutLocked(c, now)
			r.queueLookupLocked(c, lookup.needsAdmission)
		}
		r.popLookupLocked(&r.unconfirmedCancels)
	}
}

func (r *route) releaseLookupSlotLocked(c *call) {
	if c.holdsLookupSlot {
		c.holdsLookupSlot = false
		r.lookupsInFlight.add(&c.streamCalls.lookupsInFlight, -1)
	}
}

// isWaitingForTurnLocked reports whether c is a waitingRead in a queue that advances, so that its timeout does not apply yet.
func (r *route) isWaitingForTurnLocked(c *call, now time.Duration) bool {
	return !c.isSent && c.isWaitingRead() && now-r.lookupAnsweredAt < r.gateway.options.CommitTimeout
}

// resendCallsLocked gives a new leader the calls that were sent to an earlier
// one. An in-doubt submission keeps its admission: it cannot be refused, and
// the credit of one grant bounds how many there are.
//
// The accepted calls would keep the leader from new ones for tens of milliseconds,
// so they take the lookup window: a stream's most urgent first, and its late ones last.
func (r *route) resendCallsLocked(now time.Duration) {
	type timedCall struct {
		timeLeft time.Duration
		call     *call
	}
	detached := make([]timedCall, 0, r.open.Len())
	for c := range r.open.All() {
		switch timeLeft := c.startedAt + c.deadline - now; {
		case !c.isSent:
		case !c.isAccepted || c.holdsLookupSlot:
			r.sendLocked(c, now)
		case timeLeft > 0:
			detached = append(detached, timedCall{timeLeft, c})
		default:
			detached = append(detached, timedCall{maxDeadline, c})
		}
	}
	r.flushLocked(now)
	slices.SortFunc(detached, func(a, b timedCall) int { return cmp.Compare(a.timeLeft, b.timeLeft) })
	for _, s := range r.waitingStreams {
		s.queues[detachedCall] = nil
	}
	for _, next := range detached {
		r.appendLookupLocked(detachedCall, waitingLookup{call: next.call})
	}
}

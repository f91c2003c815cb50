package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/hashindex"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/wire"
)

const (
	maxOpenCalls = 1 << 20
	// Reads and resends need no credit, so a window limits them instead. It also
	// bounds the replies, of up to MaxPayloadBytes each, that the leader queues.
	maxLookupsInFlight     = 512
	maxWaitingLookupBytes  = 64 << 20
	submissionOverheadSize = 512
)

// route holds the open calls of one cell, and sends them to its leader.
type route struct {
	gateway *Gateway
	cell    int
	// seeds has no names if the gateway has the cell from a chain.
	seeds       config.Cell
	acceptTimes prometheus.Observer
	// isLive means that the leader has recently granted credit.
	isLive atomic.Bool
	// lastGrantAt is a time.Duration on the gateway's clock. It outlasts the leader.
	lastGrantAt atomic.Int64
	// chainConfirmedUntil is a time.Duration on the gateway's clock. See confirmChainLocked.
	chainConfirmedUntil atomic.Int64
	// committedIndex is the log index that came with the last grant.
	committedIndex atomic.Uint64
	// memberAddresses is nil until a leader has announced them.
	memberAddresses atomic.Pointer[[]string]

	// The holder of mutex may lock that of a higher cell.
	mutex  sync.Mutex
	gate   lockedGate
	term   uint64         // the highest that any member has led
	leader *leaderSession // nil without a leader
	// isTransferringLeadership is set from a planned end of a term until the successor grants
	// credit. The old leader then counts as silent rather than gone: its last grant
	// is spent until it expires, and the successor gets those submissions.
	isTransferringLeadership bool
	// open holds every call that has not had its last reply, by tag.
	open    hashindex.Index[uint64, call]
	lastTag uint64
	// timeouts lists calls in order of arrival, until their first reply.
	timeouts []callTimeout
	// waitingLookups lists the calls that wait for a leader or a lookup slot.
	waitingLookups     []waitingLookup
	waitingLookupBytes int
	lookupsInFlight    int
	// unconfirmedCancels have left waitingLookups until the chain is confirmed. They count in waitingLookupBytes.
	unconfirmedCancels []waitingLookup
	// detachedCalls are accepted calls that the present leader has not been told of.
	detachedCalls []detachedCall
	refusals      refusalLog
	duplicates    duplicateIndex
	outbox        outbox
}

type callTimeout struct {
	call      *call
	expiresAt time.Duration
}

type detachedCall struct {
	timeLeft time.Duration
	call     *call
}

type waitingLookup struct {
	call      *call
	sizeBytes int
	// needsAdmission is set for a resend that arrived without a live leader.
	needsAdmission bool
}

func newRoute(gateway *Gateway, cell int, seeds config.Cell) *route {
	return &route{
		gateway: gateway, cell: cell, seeds: seeds, gate: gateway.gates.newGate(cell),
		duplicates:  duplicateIndex{hotKeys: map[uint64]time.Duration{}},
		acceptTimes: gateway.metrics.acceptTimes.WithLabelValues(strconv.Itoa(cell)),
	}
}

// startCalls refuses, sends or queues each call.
func (r *route) startCalls(calls ...*call) {
	for _, c := range calls {
		if c.request != nil {
			c.hashContent(r.gateway.hashSeed)
		}
	}
	redirected := r.enterCalls(calls, r.gateway.isClosing())
	redirected.startCalls()
}

// enterCalls returns the calls that were not refused, but must visit a previous owner first.
func (r *route) enterCalls(calls []*call, isClosing bool) (redirected callsByCell) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.gateway.getTime()
	for _, c := range calls {
		r.duplicates.originals.PrefetchBucket(c.fingerprint)
	}
	for _, c := range calls {
		switch {
		case isClosing && c.request.GetPayloadObject() == nil: // a stored upload began before that
			r.declineLocked(c, pb.CodeUnavailable, now)
		case c.isSubmission && c.isTokenRevoked(): // since its authentication
			r.declineLocked(c, pb.CodeUnavailable, now)
		case r.open.Len() >= maxOpenCalls:
			r.declineLocked(c, pb.CodeOverloaded, now)
		default:
			r.startLocked(c, now, &redirected)
		}
	}
	r.sendLookupsLocked(now)
	r.flushLocked(now)
	return redirected
}

func (r *route) startLocked(c *call, now time.Duration, redirected *callsByCell) {
	var refusalCode string
	switch {
	case !c.isSubmission:
	case r == c.owner && !c.isAdmitted:
		if r.startDuplicateLocked(c, now) {
			return
		}
		refusalCode = r.admitLocked(c, now)
	case r.leader == nil || r != c.owner && r.isLeaderSilentLocked(now):
		refusalCode, c.isAdmitted = pb.CodeUnavailable, false
	}
	if refusalCode != "" && c.canBeRefused() {
		r.declineLocked(c, refusalCode, now)
		return
	}
	if c.previousOwner != nil {
		c.route, c.previousOwner = c.previousOwner, nil
		redirected.addCall(c)
		return
	}
	if !c.isAdmitted && r.waitingLookupBytes >= maxWaitingLookupBytes {
		r.declineLocked(c, pb.CodeOverloaded, now)
		return
	}
	r.openLocked(c, now)
	if c.isAdmitted {
		r.duplicates.addOriginal(c)
		r.sendLocked(c, now)
	} else {
		r.queueLookupLocked(c, r == c.owner && refusalCode == pb.CodeUnavailable)
	}
}

// findCallLocked returns nil unless the call with tag is open.
func (r *route) findCallLocked(tag uint64) *call { return r.open.Find(tag, tag) }

func (r *route) openLocked(c *call, now time.Duration) {
	r.lastTag++
	c.tag = r.lastTag
	r.open.Insert(c.tag, c.tag, c, &c.openEntry)
	r.startTimeoutLocked(c, now)
}

// startTimeoutLocked supersedes any earlier entry of c in timeouts.
func (r *route) startTimeoutLocked(c *call, now time.Duration) {
	c.expiresAt = now + r.gateway.options.CommitTimeout
	r.timeouts = append(r.timeouts, callTimeout{c, c.expiresAt})
}

func (r *route) admitLocked(c *call, now time.Duration) (refusalCode string) {
	if c.limitError != nil {
		return c.limitError.Code
	}
	if c.isTighterThanAllowed() && !c.isResend {
		c.isRetryFutile = true
		return pb.CodeDeadlineInfeasible
	}
	if r.leader == nil {
		return pb.CodeUnavailable
	}
	remaining := c.startedAt + c.deadline - now - c.transit - r.gate.RoundTrip()
	deadline := c.deadline
	if c.isResend {
		// A resend cannot be refused. Accepting it late ends the doubt, whereas
		// judging it by the time left, or by min_deadline, would answer unknown for ever.
		remaining, deadline = maxDeadline, max(deadline, wire.FromMicroseconds(c.stream.MinDeadlineUs))
	}
	c.admissionKind, c.gateRefusal = r.gate.Admit(now, admission.Request{
		Stream: c.stream.index, SizeBytes: c.request.SizeBytes, Type: c.request.Type, PartCount: c.partCount,
		PayloadBytes: countContentBytes(c.request), Deadline: deadline, Remaining: remaining, IsResend: c.isResend,
	})
	c.isAdmitted = c.gateRefusal.Code == ""
	return c.gateRefusal.Code
}

// declineLocked answers a call that this gateway will not send.
func (r *route) declineLocked(c *call, code string, now time.Duration) {
	reply := &pb.Reply{Status: pb.Status_STATUS_UNKNOWN, Error: &pb.Error{Code: code, Message: c.describeRefusal(code)}}
	if c.canBeRefused() {
		reply.Status = pb.Status_STATUS_REFUSED
		r.gateway.refusalCount.Add(1)
		r.refusals.recordRefusal(now, c.stream.index, code)
	}
	r.finishLocked(c, reply, now)
}

func (r *route) queueLookupLocked(c *call, needsAdmission bool) {
	sizeBytes := submissionOverheadSize + countContentBytes(c.request)
	r.waitingLookups = append(r.waitingLookups, waitingLookup{c, sizeBytes, needsAdmission})
	r.waitingLookupBytes += sizeBytes
}

// sendLookupsLocked fills the lookup window and drops the calls that have ended.
func (r *route) sendLookupsLocked(now time.Duration) {
	r.attachCallsLocked(now)
	r.requeueConfirmedCancelsLocked(now)
	for len(r.waitingLookups) > 0 {
		lookup := r.waitingLookups[0]
		c := lookup.call
		if c.isCancel && !c.isFinished && c.isTokenRevoked() {
			cause := &pb.Error{Code: pb.CodeUnauthenticated, Message: "the token is revoked"}
			r.finishLocked(c, &pb.Reply{Status: pb.Status_STATUS_ERROR, Error: cause}, now)
		}
		switch {
		case c.isFinished:
		case c.isSubmission && c.isTokenRevoked():
			r.declineLocked(c, pb.CodeUnavailable, now)
		case !r.isLive.Load() || r.lookupsInFlight >= maxLookupsInFlight:
			return
		case c.isCancel && !r.isChainConfirmed(c.receivedAt):
			// A read's reply can be withheld after a revocation, but a cancel cannot be undone.
			r.unconfirmedCancels = append(r.unconfirmedCancels, lookup)
			r.waitingLookupBytes += lookup.sizeBytes
		default:
			if !lookup.needsAdmission || r.admitLocked(c, now) != "" {
				c.holdsLookupSlot = true
				r.lookupsInFlight++
			}
			r.sendLocked(c, now)
		}
		r.waitingLookups[0] = waitingLookup{}
		r.waitingLookups = r.waitingLookups[1:]
		r.waitingLookupBytes -= lookup.sizeBytes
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
		r.unconfirmedCancels[0], r.unconfirmedCancels = waitingLookup{}, r.unconfirmedCancels[1:]
		r.waitingLookupBytes -= lookup.sizeBytes
	}
}

func (r *route) isChainConfirmed(at time.Duration) bool {
	return int64(at) < r.chainConfirmedUntil.Load()
}

func (r *route) releaseLookupSlotLocked(c *call) {
	if c.holdsLookupSlot {
		c.holdsLookupSlot = false
		r.lookupsInFlight--
	}
}

// resendCallsLocked gives a new leader the calls that were sent to an earlier
// one. An in-doubt submission keeps its admission: it cannot be refused, and
// the credit of one grant bounds how many there are.
//
// The accepted calls would keep the leader from new ones for tens of milliseconds,
// so they take the lookup window: the most urgent first, and the late ones last.
func (r *route) resendCallsLocked(now time.Duration) {
	r.detachedCalls = make([]detachedCall, 0, r.open.Len())
	for c := range r.open.All() {
		switch timeLeft := c.startedAt + c.deadline - now; {
		case !c.isSent:
		case !c.isAccepted || c.holdsLookupSlot:
			r.sendLocked(c, now)
		case timeLeft > 0:
			r.detachedCalls = append(r.detachedCalls, detachedCall{timeLeft, c})
		default:
			r.detachedCalls = append(r.detachedCalls, detachedCall{maxDeadline, c})
		}
	}
	r.flushLocked(now)
	slices.SortFunc(r.detachedCalls, func(a, b detachedCall) int { return cmp.Compare(a.timeLeft, b.timeLeft) })
}

func (r *route) attachCallsLocked(now time.Duration) {
	for r.leader != nil && len(r.detachedCalls) > 0 && r.lookupsInFlight < maxLookupsInFlight {
		if c := r.detachedCalls[0].call; !c.isFinished {
			c.holdsLookupSlot = true
			r.lookupsInFlight++
			r.sendLocked(c, now)
		}
		r.detachedCalls[0], r.detachedCalls = detachedCall{}, r.detachedCalls[1:]
	}
}

func (r *route) handleRepliesLocked(replies []*pb.Reply, now time.Duration) {
	for index, reply := range replies {
		if index%prefetchChunkSize == 0 {
			r.prefetchRepliedCallsLocked(replies[index:min(index+prefetchChunkSize, len(replies))])
		}
		c := r.findCallLocked(reply.Tag)
		if c == nil {
			if reply.Status == pb.Status_STATUS_ACCEPTED { // the call ended before the leader had made it a waiter
				r.outbox.abandonedTags = append(r.outbox.abandonedTags, reply.Tag)
			}
			continue
		}
		r.releaseLookupSlotLocked(c)
		r.handleReplyLocked(c, reply, now)
	}
}

func (r *route) handleReplyLocked(c *call, reply *pb.Reply, now time.Duration) {
	if c.isKnownDuplicate && !c.isAccepted && reply.Status == pb.Status_STATUS_UNKNOWN {
		r.restartKnownDuplicateLocked(c)
		return
	}
	if reply.Error.GetCode() == pb.CodeResendExpired && (c.isResend || c.isResent) {
		// If the key has moved, its owner may still hold it.
		c.expiryError = reply.Error
		r.forwardCallsLocked([]uint64{c.tag})
		if c.isFinished {
			return
		}
	}
	if c.acceptedID != nil && reply.RequestId != nil && !reply.RequestId.IsSame(c.acceptedID) {
		r.outbox.abandonedTags = append(r.outbox.abandonedTags, c.tag)
		reply = &pb.Reply{Status: pb.Status_STATUS_ERROR, Error: pb.NewKeyReusedError()}
	}
	isProof := reply.Status == pb.Status_STATUS_ACCEPTED || reply.Status == pb.Status_STATUS_FINISHED
	isFirstProof := isProof && !c.isAccepted
	if isFirstProof {
		// The key and the payload alias a whole batch of calls.
		c.isAccepted, c.isDuplicate, c.request, c.key = true, reply.Duplicate, nil, strings.Clone(c.key)
		c.acceptedID = reply.RequestId
		if c.isSubmission {
			r.recordAccept(c, now)
		}
	}
	if isProof {
		r.shareReplyLocked(c, reply, now)
	}
	reply.Duplicate, reply.Resent = c.isDuplicate, c.isResent
	if reply.Status == pb.Status_STATUS_REFUSED && (c.isResend || c.isResent) {
		reply.Status = pb.Status_STATUS_UNKNOWN
	}
	if c.request != nil {
		c.explainExpiry(reply, now)
	}
	if reply.RequestId != nil {
		reply.Stream, reply.Key = c.stream.Name, c.key
		reply.BestEffort = reply.Status == pb.Status_STATUS_ACCEPTED && c.stream.IsBestEffort()
	}
	if reply.Status != pb.Status_STATUS_ACCEPTED || !c.waitForOutcome {
		r.finishLocked(c, reply, now)
	} else if isFirstProof {
		reply.Tag = c.clientTag
		if c.isDuplicate {
			c.responder.addJoinedCall(c)
		}
		c.responder.sendReply(reply, 0, false)
	}
}

func (r *route) finishLocked(c *call, reply *pb.Reply, now time.Duration) {
	r.removeLocked(c)
	if c.isSubmission {
		c.stream.metrics.recordAnswer(c, reply, now)
	}
	reply.Tag = c.clientTag
	r.traceOutcome(c, reply)
	if c.trace != nil {
		r.gateway.exportTrace(c, reply, now)
	}
	c.responder.sendReply(reply, c.getMinDueTime(reply), true)
}

func (r *route) removeLocked(c *call) {
	r.releaseLookupSlotLocked(c)
	r.open.Remove(&c.openEntry)
	c.isFinished, c.request = true, nil
	r.detachDuplicatesLocked(c)
}

// expireCallsLocked answers unknown to the calls that no leader has answered in time.
func (r *route) expireCallsLocked(now time.Duration) {
	for len(r.timeouts) > 0 {
		timeout := r.timeouts[0]
		if c := timeout.call; !c.isFinished && !c.isAccepted && timeout.expiresAt == c.expiresAt {
			if now < timeout.expiresAt {
				return
			}
			r.finishLocked(c, &pb.Reply{Status: pb.Status_STATUS_UNKNOWN, Error: &pb.Error{
				Code: pb.CodeUnavailable, Message: fmt.Sprintf("no leader of cell %d answered within %v; resend the same key", r.cell, r.gateway.options.CommitTimeout),
			}}, now)
		}
		r.timeouts[0] = callTimeout{}
		r.timeouts = r.timeouts[1:]
	}
}

// abandonCall forgets a call whose client no longer waits. An accepted request
// still runs.
func (r *route) abandonCall(c *call) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.abandonLocked(c)
	if c.successor != nil {
		c.successor.route.abandonCall(c.successor)
	}
}

func (r *route) abandonLocked(c *call) {
	if c.isAccepted && !c.isFinished {
		r.outbox.abandonedTags = append(r.outbox.abandonedTags, c.tag)
	}
	r.removeLocked(c)
}

// endWait gives the accepted call c its last reply now.
func (r *route) endWait(c *call) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !c.isFinished {
		r.outbox.abandonedTags = append(r.outbox.abandonedTags, c.tag)
		reply := &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: c.acceptedID, Duplicate: true, Stream: c.stream.Name, Key: c.key, BestEffort: c.stream.IsBestEffort()}
		r.finishLocked(c, reply, r.gateway.getTime())
	}
}

// abandonCalls is abandonCall for every call of one client.
func (r *route) abandonCalls(client responder) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, c := range slices.Collect(r.open.All()) {
		if c.responder == client {
			r.abandonLocked(c)
		}
	}
}

func (r *route) countOpenCalls() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.open.Len()
}

package gateway

import (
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
	// maxOpenCalls is the limit of a single stream; see newSharedLimit.
	maxOpenCalls           = 1 << 20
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
	// streams is indexed like the chain's. It has nil for a stream without a call so far.
	streams []*streamCalls
	// waitingStreams lists the streams with waiting lookups, in the order of their turns.
	waitingStreams                                 []*streamCalls
	openCalls, lookupsInFlight, waitingLookupBytes sharedLimit
	// lookupAnsweredAt is when a reply last freed a lookup slot.
	lookupAnsweredAt time.Duration
	// unconfirmedCancels have left their queues until the chain is confirmed. They count in waitingLookupBytes.
	unconfirmedCancels []waitingLookup
	refusals           refusalLog
	duplicates         duplicateIndex
	outbox             outbox
}

type callTimeout struct {
	call      *call
	expiresAt time.Duration
}

func newRoute(gateway *Gateway, cell int, seeds config.Cell) *route {
	return &route{
		gateway: gateway, cell: cell, seeds: seeds, gate: gateway.gates.newGate(cell),
		openCalls: newSharedLimit(maxOpenCalls), lookupsInFlight: newSharedLimit(maxLookupsInFlight), waitingLookupBytes: newSharedLimit(maxWaitingLookupBytes),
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
		case !r.openCalls.allows(c.stream, r.getStreamCallsLocked(c.stream).openCount):
			r.declineAboveShareLocked(c, "open calls", now)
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
	if !c.isAdmitted && !r.canQueueLookupLocked(c) {
		r.declineAboveShareLocked(c, "queue of reads and resends", now)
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
	c.tag, c.streamCalls = r.lastTag, r.getStreamCallsLocked(c.stream)
	r.openCalls.add(&c.streamCalls.openCount, 1)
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
		Stream: c.stream.index, SizeBytes: c.request.SizeBytes, Type: c.request.Type, PartCount: c.partCount, Options: c.request.Options,
		PayloadBytes: countContentBytes(c.request), Deadline: deadline, Remaining: remaining, IsResend: c.isResend,
	})
	c.isAdmitted = c.gateRefusal.Code == ""
	return c.gateRefusal.Code
}

// declineLocked answers a call that this gateway will not send.
func (r *route) declineLocked(c *call, code string, now time.Duration) {
	r.declineWithErrorLocked(c, &pb.Error{Code: code, Message: c.describeRefusal(code)}, now)
}

func (r *route) declineAboveShareLocked(c *call, resource string, now time.Duration) {
	r.declineWithErrorLocked(c, &pb.Error{Code: pb.CodeOverloaded, Message: describeShareLimit(c.stream.Name, resource)}, now)
}

func (r *route) declineWithErrorLocked(c *call, cause *pb.Error, now time.Duration) {
	reply := &pb.Reply{Status: pb.Status_STATUS_UNKNOWN, Error: cause}
	if c.canBeRefused() {
		reply.Status = pb.Status_STATUS_REFUSED
		r.gateway.refusalCount.Add(1)
		r.refusals.recordRefusal(now, c.stream.index, cause.Code)
	}
	r.finishLocked(c, reply, now)
}

func (r *route) isChainConfirmed(at time.Duration) bool {
	return int64(at) < r.chainConfirmedUntil.Load()
}

// handleRepliesLocked takes replies, which are unpacked from packed.
func (r *route) handleRepliesLocked(replies []*pb.Reply, packed []*wire.Reply, now time.Duration) {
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
		if c.holdsLookupSlot {
			r.lookupAnsweredAt = now
			r.releaseLookupSlotLocked(c)
		}
		c.acceptedStartAt = now - wire.FromMicroseconds(packed[index].ElapsedUs)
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
		c.responder.sendReply(reply, c.computeWaitEnd(reply, now), false)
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
	if c.holdsLookupSlot { // the window no longer limits its reply, which the leader may have queued
		r.outbox.abandonedTags = append(r.outbox.abandonedTags, c.tag)
	}
	r.releaseLookupSlotLocked(c)
	if c.streamCalls != nil && !c.isFinished {
		r.openCalls.add(&c.streamCalls.openCount, -1)
	}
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
			if r.isWaitingForTurnLocked(c, now) {
				r.startTimeoutLocked(c, now)
			} else {
				r.finishLocked(c, &pb.Reply{Status: pb.Status_STATUS_UNKNOWN, Error: &pb.Error{
					Code: pb.CodeUnavailable, Message: fmt.Sprintf("no leader of cell %d answered within %v; resend the same key", r.cell, r.gateway.options.CommitTimeout),
				}}, now)
			}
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

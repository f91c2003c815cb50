package client

import (
	"bytes"
	"crypto/rand"
	"sync/atomic"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// Upper bounds of the encoded size of a call without its strings and payload, of an option without its strings, and of a batch without its calls.
const (
	optionOverheadBytes = 9
	callOverheadBytes   = 90
	batchOverheadBytes  = 16
)

// call is one Submit or Get, over all of its attempts. It has one owner at a
// time: the caller, a session or the resend queue. Only the owner touches the
// fields that are not atomic.
type call struct {
	request Request
	handler Handler
	isGet   bool
	// options is a copy of request.Options, which the caller may modify once the call has started.
	options []*pb.Option
	// upload is nil unless the payload is large. It does not change once the call has started.
	upload *largePayload
	// linger is that of the stream, or nil.
	linger *streamLinger
	// window and leaveWindow are set for a call of SubmitMany, before it starts. leaveWindow is called after each failed attempt.
	window      *bulkWindow
	leaveWindow func()
	// isDuplicate is what the gateway said of an upload; the read that follows is always one.
	isDuplicate bool
	// isCancel marks a read that also cancels the request.
	isCancel bool
	// isPayloadBorrowed means that the caller may return, and reuse the payload, before the call ends.
	isPayloadBorrowed bool
	// canBeAbandoned means that a blocking caller has a context that can end.
	canBeAbandoned bool
	// isTimed means that request.StartedAt is known to be the key's first attempt.
	isTimed bool
	// hasCreated means that no other call can have made an attempt of the request, so this process has timed all of it.
	hasCreated bool
	// firstAttemptAt is zero if the call continues another at an unknown time. It does not change.
	firstAttemptAt time.Time
	// isInDoubt means that an attempt may have been accepted, which rules out a refusal.
	isInDoubt    bool
	isRedirected bool
	attemptCount int
	// silenceCount is the number of sessions that fell silent with this call open, since its last reply.
	silenceCount int
	// interruptionCount counts toward maxInterruptionCount.
	interruptionCount int
	// queuedAt is set only for a large call.
	queuedAt time.Time
	// failureCount and firstFailureAt cover the attempts since the last progress.
	failureCount   int
	firstFailureAt time.Time
	resendAt       time.Time
	lastCause      *Error

	acceptedID atomic.Pointer[pb.RequestID]
	// isAcceptedUntimed is set before acceptedID if another call may have made the first attempt.
	isAcceptedUntimed atomic.Bool
	// isAbandoned is set when a blocking caller has returned; it stops further attempts.
	isAbandoned atomic.Bool
}

func newCall(request Request, isGet bool, handler Handler) *call {
	c := &call{request: request, handler: handler, isGet: isGet, isInDoubt: request.Resend, options: pb.NewOptions(request.Options)}
	c.isTimed = !request.StartedAt.IsZero()
	if !c.isTimed {
		c.request.StartedAt = time.Now()
	}
	if request.Key == "" && !isGet {
		c.request.Key = rand.Text()
		c.isTimed, c.hasCreated = true, true
	}
	if c.isTimed || !isGet && !request.Resend {
		c.firstAttemptAt = c.request.StartedAt
	}
	if isGet {
		c.acceptedID.Store(request.RequestID)
	}
	if request.SizeBytes == 0 {
		c.request.SizeBytes = int64(len(request.Payload))
	}
	return c
}

// copyBorrowedPayload precedes any queueing of the call. A local refusal, which is
// the usual answer in a flood, thus costs no copy.
func (c *call) copyBorrowedPayload() (hasCopied bool) {
	if hasCopied = c.isPayloadBorrowed; hasCopied {
		c.request.Payload, c.isPayloadBorrowed = bytes.Clone(c.request.Payload), false
	}
	return hasCopied
}

// isRead reports whether the next attempt only reads. A request that is known
// to be accepted is never submitted again, so it cannot run twice even if its
// key has expired.
func (c *call) isRead() bool { return c.isGet || c.acceptedID.Load() != nil }

// needsRequestID holds for a cancel that must read its key first. An attempt that is delayed could otherwise cancel a later request.
func (c *call) needsRequestID() bool { return c.isCancel && c.acceptedID.Load() == nil }

// waitsForOutcome reports whether the current attempt continues after STATUS_ACCEPTED.
func (c *call) waitsForOutcome() bool {
	return !c.request.NoWait && !c.needsRequestID() && !c.needsUpload()
}

func (c *call) getSizeBytes() int {
	sizeBytes := callOverheadBytes + len(c.request.Stream) + len(c.request.Key)
	if c.isRead() {
		return sizeBytes
	}
	sizeBytes += pb.CountOptionBytes(c.options) + len(c.options)*optionOverheadBytes
	return sizeBytes + len(c.request.Type) + len(c.request.Traceparent) + len(c.request.Tracestate) + len(c.request.Payload)
}

// encode fills message, whose Request is allocated, with the next attempt.
func (c *call) encode(message *pb.Call, now time.Time) {
	message.Get = c.isRead()
	if c.isCancel {
		message.RequestId = c.acceptedID.Load()
		message.Cancel = !c.needsRequestID()
	}
	message.WaitForOutcome, message.Generation = c.waitsForOutcome(), c.request.Generation
	message.ElapsedUs = max(0, now.Sub(c.request.StartedAt).Microseconds())
	message.Request.Stream, message.Request.Key = c.request.Stream, c.request.Key
	if message.Get {
		message.Progress = c.isGet && c.request.NoWait
		return
	}
	message.Resend = c.isInDoubt
	if c.request.Resend && !c.isTimed {
		message.ElapsedUs = pb.MaxElapsed.Microseconds()
	} else {
		message.FirstSentUnixUs = c.request.StartedAt.UnixMicro()
	}
	message.DeadlineUs, message.PartCount = c.request.Deadline.Microseconds(), c.request.PartCount
	message.Request.Payload = c.request.Payload
	message.Request.SizeBytes = c.request.SizeBytes
	message.Request.Type, message.Request.Options = c.request.Type, c.options
	message.Request.Traceparent, message.Request.Tracestate = c.request.Traceparent, c.request.Tracestate
}

// matchesReply is false for a reply that names another request.
func (c *call) matchesReply(reply *pb.Reply) bool {
	return reply.Key == "" || reply.Key == c.request.Key && reply.Stream == c.request.Stream
}

// isKeyReused reports whether reply is that of a later request with the call's key.
func (c *call) isKeyReused(reply *pb.Reply) bool {
	id := c.acceptedID.Load()
	return id != nil && reply.RequestId != nil && !id.IsSame(reply.RequestId)
}

// recordAccepted handles a reply that proves acceptance.
func (c *call) recordAccepted(reply *pb.Reply) {
	c.silenceCount = 0
	// An outcome whose result could not be downloaded is no progress when it is read again.
	if c.acceptedID.Load() == nil || reply.Outcome.GetResultObject() == nil {
		c.failureCount = 0
	}
	if c.acceptedID.Load() != nil {
		return
	}
	c.isDuplicate = reply.Duplicate
	switch {
	case c.isGet || c.request.Resend: // only the caller knows when the first attempt was
	case !reply.Duplicate:
		c.isTimed, c.hasCreated = true, true
	case !c.isInDoubt && !reply.Resent:
		c.isTimed = false // another call made the first attempt, at an unknown time
	}
	c.isAcceptedUntimed.Store(!c.isTimed)
	c.acceptedID.Store(reply.RequestId)
	c.handler.HandleAccepted(reply.RequestId)
}

// getFirstAttemptTime returns the value of Answer.StartedAt. Any goroutine may call it.
func (c *call) getFirstAttemptTime() time.Time {
	if c.isAcceptedUntimed.Load() {
		return time.Time{}
	}
	return c.firstAttemptAt
}

func (c *call) finishWithOutcome(reply *pb.Reply, lingers *lingerTable) {
	answer := c.completeAnswer(convertOutcome(reply.Outcome))
	answer.Duplicate = reply.Duplicate && (c.upload == nil || c.isDuplicate)
	answer.LatestGeneration = reply.LatestGeneration
	answer.Deadline = time.Duration(reply.DeadlineUs) * time.Microsecond
	answer.Created = c.hasCreated
	// CompletedLate also means that the leader could not tell, which matters only if another call may have started the deadline.
	answer.Late = reply.Overdue || !c.isTimed || answer.CompletedLate && !c.hasCreated || hasPassed(answer.Deadline, c.request.StartedAt, time.Now())
	lingers.recordOutcome(c, &answer)
	c.handler.HandleAnswer(answer)
}

// hasPassed reports whether either clock shows more than deadline from startedAt to now. The monotonic clock
// stops while its machine is suspended, and the wall clock can be set back.
func hasPassed(deadline time.Duration, startedAt, now time.Time) bool {
	return now.Sub(startedAt) > deadline || now.Round(0).Sub(startedAt) > deadline
}

func (c *call) finish(answer Answer) { c.handler.HandleAnswer(c.completeAnswer(answer)) }

func (c *call) completeAnswer(answer Answer) Answer {
	answer.Key = c.request.Key
	answer.RequestID = c.acceptedID.Load()
	answer.StartedAt = c.getFirstAttemptTime()
	answer.Elapsed = time.Since(c.request.StartedAt)
	answer.Attempts = c.attemptCount
	return answer
}

// finishUnresolved ends a call that cannot continue, with the strongest status
// that its attempts prove. statusIfUnsent applies if none can have been accepted.
func (c *call) finishUnresolved(statusIfUnsent Status, cause *Error) {
	status := statusIfUnsent
	switch {
	case c.acceptedID.Load() != nil:
		status = StatusAccepted
	case c.isInDoubt && !c.isGet, c.isGet && status == StatusRefused:
		status = StatusUnknown
	}
	c.finish(Answer{Status: status, Error: cause})
}

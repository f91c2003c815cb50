package gateway

import (
	"fmt"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/hashindex"
	"example.com/vireo/internal/ops/tracing"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// These limits keep the arithmetic on times and costs far from overflow.
const (
	maxDeadline  = 24 * time.Hour
	maxSizeBytes = 1 << 40
)

// responder is the client side of a call.
type responder interface {
	// sendReply is called with the route's mutex held, so it must not block.
	// An outcome is late after dueAt. For a reply that is not the last, dueAt is the result of computeWaitEnd.
	sendReply(reply *pb.Reply, dueAt time.Duration, isLast bool)
	// addJoinedCall precedes the accept of a call that waits for a request which it has not created.
	addJoinedCall(c *call)
}

// call is one validated submission or read. Once it is passed to a route, that
// route's mutex guards it.
type call struct {
	responder responder
	clientTag uint64
	// route is the cell that the call is at, and owner the one that accepts new keys in its slot.
	route, owner *route
	// previousOwner is the first cell that must be asked before owner. It is nil if there is none, and once the call has left for it.
	previousOwner *route
	// successor continues the call at a later cell, under that route's mutex.
	successor *call
	stream    *streamEntry
	key       string
	// request is nil for a read, and once the call is accepted.
	request        *pb.Request
	waitForOutcome bool
	isSubmission   bool
	// isCancel marks a read that also cancels the request.
	isCancel bool
	// needsProgress marks a read that asks for pb.Reply.Progress, and isAdmin a token that may see all of that.
	needsProgress, isAdmin bool
	// generation and partCount are those of pb.Call.
	generation, partCount uint32
	// tokenHash is the SHA-256 of the caller's token.
	tokenHash []byte
	// expiresAt is that of the call's latest entry in route.timeouts.
	expiresAt time.Duration
	// isResend means that the client has made an earlier attempt.
	isResend bool
	deadline time.Duration
	// startedAt is the latest time at which the deadline can have begun, on the gateway's clock. fail_late counts from it.
	startedAt  time.Duration
	transit    time.Duration
	receivedAt time.Duration
	// The deadline began at most maxStartError before startedAt, unless isStartUnbounded. Late flags count from there.
	maxStartError    time.Duration
	isStartUnbounded bool
	// isTimed means that startedAt is that of the key's first attempt even if the request is a duplicate.
	isTimed bool
	// isStartUnknown marks a resend whose client does not know the time of the first attempt.
	isStartUnknown bool
	// expiryError is set once a leader has said that an earlier attempt may have run and expired. The call then only reads.
	expiryError *pb.Error
	// firstSentProblem says why the first-sent time permits no accept, or is "". The call then only reads.
	firstSentProblem string
	// limitError says which present limit a resend exceeds. Its original may have met an earlier one, so the call only reads.
	limitError *pb.Error
	// minRetention is the value of wire.Submission.MinRetentionUs.
	minRetention time.Duration
	// sentAt is the earliest known time at which another attempt of the call can have been accepted.
	sentAt time.Duration
	// hasSendTime means that a gRPC caller has stated this attempt's send time on the gateway's clock.
	hasSendTime bool
	// extraMargin is the part of the caller's margin that exceeds Options.LateMargin.
	extraMargin time.Duration
	// hasHTTPVerdict means that the response, not the reply, counts a result as on time or late.
	hasHTTPVerdict bool
	// trace is nil unless the call is a sampled submission.
	trace *tracing.Submission
	// flushedAt is when the call last left for a leader. Only the path trace sets it.
	flushedAt time.Duration

	// contentHash is set when a submission starts.
	contentHash ledger.ContentHash
	duplicateState

	tag       uint64
	openEntry hashindex.Entry[uint64, call]
	// streamCalls is set once the call is open.
	streamCalls *streamCalls
	// isAdmitted means that the call has been charged to the admission gate.
	isAdmitted    bool
	admissionKind wire.AdmissionKind
	// isResent means that the call was sent to more than one leader.
	isResent                bool
	isSent                  bool
	isAccepted, isDuplicate bool
	holdsLookupSlot         bool
	isFinished              bool
	// gateRefusal is the last result of admission.Gate.Admit.
	gateRefusal admission.Refusal
	// isRetryFutile means that the same call would get the same refusal, or unknown, at any later time.
	isRetryFutile bool
	// isAboveConnectionShare means that the call was declined so that its connection can close.
	isAboveConnectionShare bool
	// acceptedID is set with isAccepted, or by the client of a cancel.
	acceptedID *pb.RequestID
}

// newCall validates message, which arrived at receivedAt.
func (g *Gateway) newCall(token *pb.Token, message *pb.Call, receivedAt time.Duration) (*call, *pb.Error) {
	request := message.GetRequest()
	if cause := pb.CheckRequestLimits(request.GetStream(), request.GetKey(), request.GetType(), len(request.GetPayload())); cause != nil {
		return nil, cause
	}
	if err := pb.CheckOptions(request.Options); err != nil {
		return nil, newInvalidError("%v", err)
	}
	stream, cause := g.catalogs.current.Load().findCallStream(token, request.Stream, message.Get && !message.Cancel)
	if cause != nil {
		return nil, cause
	}
	limitError := checkRanges(message, getMaxDeadline(stream.Stream))
	if limitError != nil && (!message.Resend || checkRanges(message, pb.MaxBackgroundDeadline) != nil) {
		return nil, limitError
	}
	if message.Cancel {
		message.Get, message.WaitForOutcome = true, true
	}
	c := &call{
		clientTag: message.Tag, stream: stream, key: request.Key, generation: message.Generation, partCount: message.PartCount, tokenHash: token.Sha256,
		waitForOutcome: message.WaitForOutcome, isSubmission: !message.Get, isResend: message.Resend, isCancel: message.Cancel,
		deadline: wire.FromMicroseconds(stream.DeadlineUs), limitError: limitError,
		startedAt: receivedAt - wire.FromMicroseconds(message.ElapsedUs), receivedAt: receivedAt, sentAt: receivedAt,
	}
	if message.Resend && message.ElapsedUs == pb.MaxElapsed.Microseconds() {
		c.isStartUnknown, c.startedAt = true, receivedAt
	}
	c.needsProgress, c.isAdmin = message.Progress && message.Get && !message.WaitForOutcome, token.Admin
	c.isTimed = message.Resend || message.Get && message.ElapsedUs > 0
	if message.Cancel {
		c.acceptedID = message.RequestId
	}
	g.cells.current.Load().assignRoutes(c)
	if message.DeadlineUs != 0 {
		c.deadline = wire.FromMicroseconds(message.DeadlineUs)
	}
	c.extraMargin = max(wire.FromMicroseconds(message.MarginUs)-g.options.LateMargin, 0)
	// The cap keeps a claimed network delay from becoming a priority.
	maxTransit := c.deadline / 4
	c.transit = wire.FromMicroseconds(min(max(message.TransitUs, 0), maxTransit.Microseconds()))
	c.transit = min(c.transit+c.extraMargin, maxTransit)
	if c.isSubmission {
		c.request = request
		// The decoder keeps unknown fields, which no limit counts and the log would store.
		request.ProtoReflect().SetUnknown(nil)
		for _, option := range request.Options {
			option.ProtoReflect().SetUnknown(nil)
		}
		request.Traceparent, request.Tracestate = pb.LimitTraceContext(request.Traceparent, request.Tracestate)
		c.trace = g.options.Tracer.Sample(request.Traceparent, request.Tracestate)
	}
	return c, nil
}

func getMaxDeadline(stream *pb.Stream) time.Duration {
	if stream.IsBackground() {
		return pb.MaxBackgroundDeadline
	}
	return maxDeadline
}

func checkRanges(message *pb.Call, deadlineLimit time.Duration) *pb.Error {
	switch {
	case message.Request.PayloadObject != nil:
		return newInvalidError("payload_object is set; send the content with Objects.Upload")
	case message.Generation > 0 && !message.Get && !message.Cancel:
		return newInvalidError("generation is %d in a submission; only a read or a cancel can name one", message.Generation)
	case message.PartCount > pb.MaxPartCount:
		return newInvalidError("part_count is %d; expected at most %d", message.PartCount, pb.MaxPartCount)
	case message.Request.SizeBytes < 0 || message.Request.SizeBytes > maxSizeBytes:
		return newInvalidError("size_bytes is %d; expected 0 to %d", message.Request.SizeBytes, int64(maxSizeBytes))
	case message.DeadlineUs < 0 || message.DeadlineUs > deadlineLimit.Microseconds():
		return newInvalidError("the deadline is %d ms; expected at most %d ms", message.DeadlineUs/1000, deadlineLimit.Milliseconds())
	case message.ElapsedUs < 0 || message.ElapsedUs > pb.MaxElapsed.Microseconds():
		return newInvalidError("the elapsed time is %d ms; expected 0 to %d ms", message.ElapsedUs/1000, pb.MaxElapsed.Milliseconds())
	case message.MarginUs < 0 || message.MarginUs > maxDeadline.Microseconds():
		return newInvalidError("the margin is %d ms; expected 0 to %d ms", message.MarginUs/1000, maxDeadline.Milliseconds())
	case message.FirstSentUnixUs < 0:
		return newInvalidError("first_sent_unix_us is %d; expected a Unix time in microseconds", message.FirstSentUnixUs)
	}
	return nil
}

func newInvalidError(format string, values ...any) *pb.Error {
	return &pb.Error{Code: pb.CodeInvalidRequest, Message: fmt.Sprintf(format, values...)}
}

// countContentBytes returns the size of the parts of request that submissionOverheadSize does not cover.
func countContentBytes(request *pb.Request) int {
	return len(request.GetPayload()) + pb.CountOptionBytes(request.GetOptions())
}

// canBeRefused reports whether no attempt of the call can have been accepted.
func (c *call) canBeRefused() bool {
	return c.isSubmission && !c.isResend && !c.isSent && !c.isAccepted
}

// isRead reports whether the call changes nothing.
func (c *call) isRead() bool { return !c.isSubmission && !c.isCancel }

func (c *call) isTighterThanAllowed() bool {
	return c.deadline < wire.FromMicroseconds(c.stream.MinDeadlineUs)
}

func (c *call) isTokenRevoked() bool {
	return c.tokenHash != nil && c.route.gateway.catalogs.current.Load().tokens[string(c.tokenHash)] == nil
}

// describeRefusal returns the message for a refusal code.
func (c *call) describeRefusal(code string) string {
	switch code {
	case pb.CodeOverloaded:
		if c.gateRefusal.Cause != "" {
			return c.gateRefusal.DescribeCause()
		}
		return "the cluster has no room for this request inside its deadline"
	case pb.CodeDeadlineInfeasible:
		if c.isTighterThanAllowed() {
			return fmt.Sprintf("the deadline of %v is tighter than the stream's minimum of %v", c.deadline, wire.FromMicroseconds(c.stream.MinDeadlineUs))
		}
		return "the predicted processing time of this document exceeds the time left until its deadline"
	case pb.CodeRateLimited:
		return "the stream is above its max_rate"
	case pb.CodeStreamPaused:
		return "the stream is paused"
	case pb.CodeStorageFull:
		return "the log nodes' disks or memory are nearly full"
	}
	switch {
	case c.route.gateway.isClosing():
		return "the gateway is stopping"
	case c.isTokenRevoked():
		return "the token is revoked"
	case !c.route.isLive.Load():
		return "the cell has no live leader"
	default:
		return "the cell's leader grants no credit: a stage has no worker, or the leader has only just started"
	}
}

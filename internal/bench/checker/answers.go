package checker

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/history"
)

// Verdict is what became of a request, from the client's point of view.
type Verdict int

// An accepted request is OnTime, Late or Failed. Failed includes a wrong result
// and a missing outcome.
const (
	Unknown Verdict = iota
	Refused
	OnTime
	Late
	Failed
)

// Request is a submission with its verdict.
type Request struct {
	*history.Submission
	Verdict Verdict
	// Latency runs from the scheduled send time to the refusal or the outcome.
	Latency time.Duration
	// AcceptLatency runs to the first answer that proved an accept.
	AcceptLatency time.Duration
	// StageTime is the part of Latency that the outcome attributes to queues and handlers.
	StageTime time.Duration
	// BatchSizes holds the size of its batch at each stage that the outcome lists.
	BatchSizes []uint32
	// Code is the cause of a refusal or a failure.
	Code string
	// ID is nil unless the request was accepted.
	ID *pb.RequestID
}

// requestCheck applies the rules to one document that was submitted once.
type requestCheck struct {
	*run
	document
	submission *history.Submission
	found      *findings
	hashes     *hashChain

	// The first reply of each kind, or nil. An outcome also proves an accept.
	unknown, refusal, accept, outcome *history.Reply
	hasRightResult                    bool
}

func (c *requestCheck) report(rule Rule, format string, arguments ...any) {
	c.found.add(rule, c.id, format, arguments...)
}

func (c *requestCheck) checkAnswers() {
	for _, reply := range c.replies {
		c.countEvidence(reply)
		switch reply.Status {
		case pb.Status_STATUS_ACCEPTED:
			c.checkAccept(reply)
			if reply.Kind == history.CallKind_CALL_KIND_GET && startsAfter(reply, c.outcome) {
				c.report(ruleReadAsUnfinished, "outcome at %v, read as accepted at %v", getReceiptTime(c.outcome), getReceiptTime(reply))
			}
		case pb.Status_STATUS_FINISHED:
			c.checkAccept(reply)
			c.checkDelivery(reply)
		case pb.Status_STATUS_UNKNOWN:
			if c.unknown == nil && reply.Kind == history.CallKind_CALL_KIND_SUBMIT {
				c.unknown = reply
			}
		case pb.Status_STATUS_REFUSED:
			c.checkRefusal(reply)
		default:
			c.checkError(reply)
		}
	}
	if c.refusal != nil && c.accept != nil {
		c.report(ruleRefusedButRan, "refused at %v, and known as request %s at %v",
			getReceiptTime(c.refusal), c.accept.RequestId.Format(), getReceiptTime(c.accept))
	}
	if c.accept != nil && c.outcome == nil {
		c.report(ruleNoOutcome, "accepted as request %s at %v", c.accept.RequestId.Format(), getReceiptTime(c.accept))
	}
}

// countEvidence counts only answers that state something about the key.
func (c *requestCheck) countEvidence(reply *history.Reply) {
	isUnknown := reply.Status == pb.Status_STATUS_UNKNOWN
	switch {
	case reply.Kind == history.CallKind_CALL_KIND_SUBMIT && isUnknown:
		c.found.evidence.Unknowns++
	case reply.Kind == history.CallKind_CALL_KIND_GET && !isUnknown && reply.Status != pb.Status_STATUS_REFUSED:
		c.found.evidence.Reads++
	case reply.Kind != history.CallKind_CALL_KIND_SUBMIT && reply.Status == pb.Status_STATUS_FINISHED:
		c.found.evidence.Duplicates++
	}
}

func (c *requestCheck) checkAccept(reply *history.Reply) {
	if c.accept == nil {
		c.accept = reply
	} else if !isSameID(c.accept.RequestId, reply.RequestId) {
		c.report(ruleTwoRequestIDs, "%s at %v, then %s at %v",
			c.accept.RequestId.Format(), getReceiptTime(c.accept), reply.RequestId.Format(), getReceiptTime(reply))
	}
}

func (c *requestCheck) checkDelivery(reply *history.Reply) {
	if first := c.outcome; first == nil {
		c.outcome = reply
	} else if first.Code != reply.Code || first.ResultDigest != reply.ResultDigest || first.CompletedLate != reply.CompletedLate {
		c.report(ruleTwoOutcomes, "code %q, digest %x, completed_late %t at %v, then %q, %x, %t at %v",
			first.Code, first.ResultDigest, first.CompletedLate, getReceiptTime(first),
			reply.Code, reply.ResultDigest, reply.CompletedLate, getReceiptTime(reply))
	}
	if reply.Late {
		return
	}
	if elapsed := c.getVerdictTime(reply) - c.submission.ScheduledUs; elapsed > c.submission.DeadlineUs {
		c.report(ruleLateNotFlagged, "%v delivered after %v with deadline %v", reply.Kind, toDuration(elapsed), toDuration(c.submission.DeadlineUs))
	} else if reply.CompletedLate && reply.Kind != history.CallKind_CALL_KIND_SUBMIT { // only the first call has timed all of the request
		c.report(ruleLateNotFlagged, "completed_late is true and late is false in a %v", reply.Kind)
	}
}

// getVerdictTime returns when the SDK decided the flag of reply, since it cannot account for a later delay.
// The SDK's own word for that time counts only as far as the generator's clock allows.
func (c *requestCheck) getVerdictTime(reply *history.Reply) (microseconds int64) {
	earliest := reply.StartedUs
	if reply.Kind == history.CallKind_CALL_KIND_SUBMIT && c.accept != reply && c.accept.Kind == reply.Kind {
		earliest = c.accept.ReceivedUs
	}
	return max(reply.ReceivedUs-reply.HandoverUs, earliest)
}

func (c *requestCheck) checkRefusal(reply *history.Reply) {
	switch {
	case reply.Kind == history.CallKind_CALL_KIND_GET, reply.Kind == history.CallKind_CALL_KIND_DUPLICATE:
		// The refusal concerns only this call and says nothing about its key.
	case c.unknown != nil || c.accept != nil:
		c.report(ruleRefusedInDoubt, "%v refused with %q at %v", reply.Kind, reply.Code, getReceiptTime(reply))
	default:
		c.refusal = reply
	}
}

func (c *requestCheck) checkError(reply *history.Reply) {
	if reply.Kind != history.CallKind_CALL_KIND_GET || reply.Code != pb.CodeNotFound {
		c.report(ruleUnexpectedError, "%v answered %v with code %q", reply.Kind, reply.Status, reply.Code)
	} else if startsAfter(reply, c.accept) {
		c.report(ruleReadAsAbsent, "accepted at %v, absent at %v", getReceiptTime(c.accept), getReceiptTime(reply))
	}
}

// checkOutcome verifies the first outcome; checkDelivery ties the rest to it.
func (c *requestCheck) checkOutcome() {
	if c.outcome == nil {
		return
	}
	isPoison := c.header.PoisonKnown && c.submission.PoisonStage != nil
	switch code := c.outcome.Code; code {
	case "":
		if isPoison {
			c.report(ruleWrongResult, "succeeded although stage %d always fails it", c.submission.GetPoisonStage())
		} else if c.hasRightResult = c.hashes.isRightResult(c.id, c.outcome.ResultHeader, c.outcome.ResultDigest); !c.hasRightResult {
			c.report(ruleWrongResult, "result starts with %x", c.outcome.ResultHeader)
		}
	case pb.CodeStageError:
		if c.header.PoisonKnown && !isPoison {
			c.report(ruleWrongFailure, "failed with %q although no stage returns an error for it", code)
		}
	case pb.CodeAttemptsExhausted, pb.CodeEffectUnknown:
		c.checkExhaustion()
	default:
		c.report(ruleWrongFailure, "failed with undocumented code %q", code)
	}
}

func (c *requestCheck) getVerdict() Request {
	request := Request{Submission: c.submission}
	getLatency := func(reply *history.Reply) time.Duration {
		return toDuration(reply.ReceivedUs - c.submission.ScheduledUs)
	}
	if c.accept == nil {
		if c.refusal != nil {
			request.Verdict, request.Latency, request.Code = Refused, getLatency(c.refusal), c.refusal.Code
		}
		return request
	}
	request.Verdict, request.AcceptLatency, request.ID = Failed, getLatency(c.accept), c.accept.RequestId
	if c.outcome != nil {
		request.Latency, request.Code = getLatency(c.outcome), c.outcome.Code
		request.StageTime, request.BatchSizes = toDuration(c.outcome.StageTimeUs), c.outcome.BatchSizes
	}
	if c.hasRightResult {
		request.Verdict = Late
		if request.Latency <= toDuration(c.submission.DeadlineUs) {
			request.Verdict = OnTime
		}
	}
	return request
}

// startsAfter reports whether reply's call began after earlier was received.
// Concurrent calls may legitimately observe the older state.
func startsAfter(reply, earlier *history.Reply) bool {
	return earlier != nil && reply.StartedUs > earlier.ReceivedUs
}

func isSameID(a, b *pb.RequestID) bool {
	return a.GetCell() == b.GetCell() && a.GetTerm() == b.GetTerm() && a.GetSequence() == b.GetSequence()
}

func getReceiptTime(reply *history.Reply) time.Duration { return toDuration(reply.ReceivedUs) }

func toDuration(microseconds int64) time.Duration {
	return time.Duration(microseconds) * time.Microsecond
}

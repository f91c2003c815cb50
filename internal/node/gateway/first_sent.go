package gateway

import (
	"fmt"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// This file keeps a delayed attempt from running a request again after its key has expired.
//
// All attempts state the same first-sent time F. With the retention R, an absent key is accepted only between F - R/4 and
// F + R/2 on the gateway's wall clock. A key that one attempt has created thus outlasts the window, however wrong the client's
// clock is. The remaining R/4 is the margin for differences between the gateways' clocks.

// maxFirstSentAge exceeds half of any retention, and keeps the age far from overflow.
const maxFirstSentAge = 100 * pb.MaxElapsed

// applyFirstSent dates the submission c by firstSentUnixUs, which may be 0. now and wallTime are the gateway's two clocks.
// It follows applySendTime, or else the setting of c.sentAt to the earliest arrival.
func (c *call) applyFirstSent(firstSentUnixUs int64, now time.Duration, wallTime time.Time) *pb.Error {
	if !c.isSubmission {
		return nil
	}
	retention := ledger.GetRetention(c.stream.Stream)
	if firstSentUnixUs == 0 {
		return c.checkUndatedSubmission(retention)
	}
	maxAgeUs := maxFirstSentAge.Microseconds()
	age := wire.FromMicroseconds(min(max(wallTime.UnixMicro()-firstSentUnixUs, -maxAgeUs), maxAgeUs))
	firstSentAt := now - age
	if -age > pb.MinRetention/4 { // under a lower retention, the key could expire before the window of F has ended
		c.minRetention = retention
	}
	switch {
	case -age > retention/4:
		c.firstSentProblem = fmt.Sprintf("the first-sent time is %v ahead of the gateway's clock (%s); expected at most a quarter of the "+
			"stream's retention of %v. Correct the client's clock", -age.Round(time.Millisecond), formatWallTime(wallTime), retention)
	case c.sentAt-firstSentAt >= retention/2:
		c.firstSentProblem = fmt.Sprintf("the first-sent time is %v behind the gateway's clock (%s); expected under half of the stream's retention "+
			"of %v. Either the client's clock is behind, or this attempt is so delayed that another may have run and expired",
			age.Round(time.Millisecond), formatWallTime(wallTime), retention)
	case c.isResend || !c.hasSendTime: // an attempt with a send time and no predecessor is dated exactly
		c.sentAt = min(c.sentAt, firstSentAt)
	}
	return nil
}

func formatWallTime(wallTime time.Time) string { return wallTime.UTC().Format(time.RFC3339) }

// checkUndatedSubmission returns an error only for a first attempt. A resend must still find its original.
func (c *call) checkUndatedSubmission(retention time.Duration) *pb.Error {
	if c.hasSendTime || c.isStartUnknown || retention >= pb.MinUndatedRetention {
		return nil
	}
	c.firstSentProblem = fmt.Sprintf("the stream's retention of %v is below %v, so a submission must state the Unix time of its first attempt, equal in "+
		`every attempt. With curl: first_sent=$(date +%%s); curl -H "Vireo-First-Sent: $first_sent" ... In gRPC it is Call.first_sent_unix_us`, retention, pb.MinUndatedRetention)
	if c.isResend {
		return nil
	}
	return newInvalidError("%s", c.firstSentProblem)
}

// mayHaveExpired reports whether an earlier attempt can have finished and left the store. Accepting this one would then run the request
// twice, so it only looks its key up. The leader repeats the test, with the time in the link.
func (c *call) mayHaveExpired(now time.Duration) bool {
	if c.isStartUnknown || c.expiryError != nil || c.firstSentProblem != "" {
		return true
	}
	return !c.canBeRefused() && c.getMaxAge(now) >= ledger.GetRetention(c.stream.Stream)/2
}

// getMaxAge returns the value of wire.Submission.MaxAgeUs. A client resends only after it has given up on its first attempt,
// which is then either incomplete or was sent earlier.
func (c *call) getMaxAge(now time.Duration) time.Duration {
	if c.isResend {
		return max(now-c.sentAt, now-c.startedAt+c.maxStartError, time.Microsecond)
	}
	return max(now-c.sentAt, time.Microsecond)
}

// explainExpiry names the cause in a reply that has not found the key of the submission c.
func (c *call) explainExpiry(reply *pb.Reply, now time.Duration) {
	isExpired := reply.Error.GetCode() == pb.CodeResendExpired
	switch {
	case reply.Error.GetCode() == pb.CodeUnavailable: // another cell may hold the key
	case c.firstSentProblem != "" && !c.isResend && (isExpired || reply.Status == pb.Status_STATUS_UNKNOWN):
		reply.Status, reply.Error = pb.Status_STATUS_ERROR, &pb.Error{Code: pb.CodeClockSkew, Message: c.firstSentProblem}
	case reply.Status == pb.Status_STATUS_UNKNOWN && c.mayHaveExpired(now):
		reply.Error, c.isRetryFutile = c.describeExpiry(), true
	case reply.Status == pb.Status_STATUS_UNKNOWN && c.limitError != nil && !isExpired:
		reply.Status, reply.Error = pb.Status_STATUS_ERROR, c.limitError
	case isExpired && reply.Status == pb.Status_STATUS_REFUSED:
		reply.Error = &pb.Error{Code: pb.CodeUnavailable, Message: fmt.Sprintf(
			"this attempt reached the leader %v after it was first sent, including any upload and any lag of the client's clock. "+
				"That is over half of the retention that the stream had then, so a resend may have run and expired", c.getMaxAge(now).Round(time.Millisecond))}
	}
}

func (c *call) describeExpiry() *pb.Error {
	cause := fmt.Sprintf("more than half of the stream's retention of %v has passed since the first attempt, which may have run and expired",
		ledger.GetRetention(c.stream.Stream))
	switch {
	case c.firstSentProblem != "":
		cause = c.firstSentProblem
	case c.expiryError != nil:
		return c.expiryError
	case c.isStartUnknown:
		cause = "the resend does not state the time of the first attempt, which may have run and expired"
	}
	return &pb.Error{Code: pb.CodeResendExpired, Message: "the key is not stored, and " + cause}
}

package gateway

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/protocol/wire"
)

// outbox is the next message to a route's leader. It is empty without a leader.
type outbox struct {
	submissions []*wire.Submission
	// queuedAt holds, by submission, the time from which its durations count.
	queuedAt  []time.Duration
	sizeBytes int
	// abandonedTags are the submissions whose callers no longer wait.
	abandonedTags []uint64
	window        linger.Window
	use           linger.LinkUse
	// timer sends the message at timerAt, if isTimerSet.
	timer      *time.Timer
	timerAt    time.Duration
	isTimerSet bool
}

// getWriteInterval returns the least time between two writes to a leader or to a client. Several
// cells split each batch of calls, and of replies, into as many packets; see journal/log-node-cpu.md.
func (g *Gateway) getWriteInterval() time.Duration {
	if len(g.listActiveRoutes()) == 1 {
		return 0
	}
	return 500 * time.Microsecond
}

func (r *route) sendLocked(c *call, now time.Duration) {
	submission := r.buildSubmissionLocked(c, now)
	var timeLeft time.Duration // reads and repeated calls do not linger
	if submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_ACCEPT && c.canBeRefused() {
		timeLeft = max(c.startedAt+c.deadline-now-c.transit, 0)
	}
	c.isResent, c.isSent = c.isSent && !c.isKnownDuplicate, true
	o := &r.outbox
	o.submissions, o.queuedAt = append(o.submissions, submission), append(o.queuedAt, now)
	scaled := linger.Stretch(linger.Shorten(timeLeft, c.deadline, r.gate.MinRoundTrip()), len(r.gateway.listActiveRoutes()))
	o.window.Add(max(scaled, o.use.ComputeFloor(timeLeft)))
	o.sizeBytes += submissionOverheadSize + countContentBytes(submission.Request)
	if o.sizeBytes >= linger.FullMessageBytes {
		r.flushNowLocked(now)
	}
}

func (r *route) buildSubmissionLocked(c *call, now time.Duration) *wire.Submission {
	submission := &wire.Submission{Tag: c.tag, Request: c.request, WaitForOutcome: c.waitForOutcome, IsResend: c.isResend, Generation: c.generation}
	switch {
	case c.request == nil:
		submission.Mode, submission.RequestId = wire.SubmissionMode_SUBMISSION_MODE_GET, c.acceptedID
		if c.isCancel {
			submission.Mode = wire.SubmissionMode_SUBMISSION_MODE_CANCEL
		}
		submission.NeedsProgress, submission.NeedsBusyWorkers = c.needsProgress, c.needsProgress && c.isAdmin
		submission.Request = &pb.Request{Stream: c.stream.Name, Key: c.key}
	case r != c.owner || c.isKnownDuplicate || c.limitError != nil:
		submission.Mode, submission.ContentHash = wire.SubmissionMode_SUBMISSION_MODE_RESEND_LOOKUP, c.contentHash[:]
		submission.Request = &pb.Request{Stream: c.stream.Name, Key: c.key}
	case c.isAdmitted && !c.mayHaveExpired(now):
		submission.AdmissionKind = c.admissionKind
		submission.DeadlineUs = c.deadline.Microseconds()
		submission.RemainingUs = (c.startedAt + c.deadline - now).Microseconds()
		submission.StartErrorUs = c.maxStartError.Microseconds()
		submission.MinRetentionUs = c.minRetention.Microseconds()
		submission.MinDueClockUs = c.getMinDueClock(r.leader).Microseconds()
		submission.TransitUs = (c.transit + r.gate.RoundTrip()).Microseconds()
	default:
		submission.Mode = wire.SubmissionMode_SUBMISSION_MODE_RESEND_LOOKUP
	}
	if c.request != nil {
		submission.MaxAgeUs = c.getMaxAge(now).Microseconds()
	}
	return submission
}

// flushLocked sends the outbox if it is due, and otherwise sets its timer.
func (r *route) flushLocked(now time.Duration) {
	o := &r.outbox
	switch dueAt := o.window.GetDueTime(r.gateway.getWriteInterval()); {
	case dueAt <= now || len(o.abandonedTags) > 0:
		r.flushNowLocked(now)
	case dueAt == linger.Never || o.isTimerSet && o.timerAt <= dueAt:
	case o.timer == nil:
		o.timer, o.timerAt, o.isTimerSet = time.AfterFunc(dueAt-now, r.flushDueOutbox), dueAt, true
	default:
		o.timerAt, o.isTimerSet = dueAt, true
		o.timer.Reset(dueAt - now)
	}
}

func (r *route) flushDueOutbox() {
	r.mutex.Lock()
	leader := r.leader
	isQueued := r.outbox.isTimerSet && r.queueOutboxLocked(r.gateway.getTime())
	r.mutex.Unlock()
	if isQueued {
		leader.link.TryFlush()
	}
}

func (r *route) flushNowLocked(now time.Duration) {
	if r.queueOutboxLocked(now) {
		r.leader.link.FlushLater()
	}
}

// queueOutboxLocked ignores a failure to send: it closes the link, and the calls are resent to the next leader.
func (r *route) queueOutboxLocked(now time.Duration) (isQueued bool) {
	o := &r.outbox
	if r.leader == nil || len(o.submissions) == 0 && len(o.abandonedTags) == 0 {
		o.abandonedTags = nil
		return false
	}
	for index, submission := range o.submissions {
		waitedUs := (now - o.queuedAt[index]).Microseconds()
		if submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_ACCEPT {
			submission.RemainingUs -= waitedUs
		}
		if submission.MaxAgeUs != 0 {
			submission.MaxAgeUs += waitedUs
		}
	}
	r.traceFlushLocked(now)
	_ = r.leader.link.Queue(&wire.FromGateway{
		Term: r.term, ClockUs: now.Microseconds(), MinLogClockUs: r.leader.getMinLogClock(now).Microseconds(),
		Submissions: slices.Clone(o.submissions), AbandonedTags: o.abandonedTags,
	})
	clear(o.submissions)
	o.submissions, o.queuedAt, o.sizeBytes, o.abandonedTags = o.submissions[:0], o.queuedAt[:0], 0, nil
	o.window.MarkSent(now)
	r.gateway.fanOutMutex.Lock()
	r.gateway.fanOut.CountMessage(now, &o.use)
	r.gateway.fanOutMutex.Unlock()
	if o.isTimerSet {
		o.isTimerSet = false
		o.timer.Stop()
	}
	return true
}

package cell

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// awaitedAcceptTimeLeft lets an accept linger as long as any item, if its caller waits for the outcome anyway.
const awaitedAcceptTimeLeft = time.Hour

// answerWaiters tells r's waiters of its new state.
func (l *leader) answerWaiters(r *request) {
	remaining := r.waiters[:0]
	for _, caller := range r.waiters {
		caller.hasWaited = true
		if l.answerWaiter(caller, r) {
			remaining = append(remaining, caller)
		} else if caller.isDuplicate || r.IsBackground() {
			delete(caller.gateway.joinedRequests, caller.tag)
		}
	}
	r.waiters = remaining
}

// answerWaiter replies with r's committed state.
func (l *leader) answerWaiter(caller waiter, r *request) (keepsWaiting bool) {
	if caller.hasConflict {
		l.replyConflict(caller)
		return false
	}
	reply := &wire.Reply{Status: pb.Status_STATUS_ACCEPTED, Term: r.id.Term, Sequence: r.id.Sequence, DeadlineUs: r.deadline.Microseconds()}
	reply.Generation, reply.LatestGeneration = r.generation, r.generation
	if r.state == stateFinished {
		reply.Status, reply.Outcome = pb.Status_STATUS_FINISHED, r.outcome
		reply.Late = l.now > r.dueAt
	} else {
		reply.Progress = caller.progress
	}
	keepsWaiting = caller.waitForOutcome && r.state != stateFinished
	timeLeft := r.dueAt - l.now
	if keepsWaiting {
		reply.ElapsedUs = max(r.deadline-timeLeft, 0).Microseconds()
	}
	if caller.isDuplicate { // it may hold a slot of its gateway's lookup window
		timeLeft = 0
	} else if keepsWaiting {
		timeLeft = awaitedAcceptTimeLeft
	}
	l.queueReply(caller, reply, timeLeft)
	return keepsWaiting
}

func (l *leader) replyStored(caller waiter, submission *wire.Submission, record *ledger.Record) {
	if hasConflict(submission, record.ContentHash) {
		l.replyConflict(caller)
		return
	}
	caller.isDuplicate = true
	l.reply(caller, wire.PackReply(&pb.Reply{
		Status: pb.Status_STATUS_FINISHED, RequestId: record.ID, Outcome: record.Outcome, DeadlineUs: record.Deadline.Microseconds(),
		Generation: record.Generation, LatestGeneration: record.LatestGeneration,
		Overdue: record.DueClock != 0 && l.now+l.clockOffset+l.clockLags.find(record.ID.GetTerm()) > record.DueClock,
	}))
}

func (l *leader) replyConflict(caller waiter) {
	l.replyError(caller, pb.Status_STATUS_ERROR, pb.CodeConflict, "this key was accepted with another payload, size_bytes, type or options")
}

func (l *leader) replyError(caller waiter, status pb.Status, code, message string) {
	l.reply(caller, &wire.Reply{Status: status, Error: &pb.Error{Code: code, Message: message}})
}

// reply sends at the end of the pass.
func (l *leader) reply(caller waiter, reply *wire.Reply) { l.queueReply(caller, reply, 0) }

// queueReply takes timeLeft as linger.Window.Add does.
func (l *leader) queueReply(caller waiter, reply *wire.Reply, timeLeft time.Duration) {
	gateway := caller.gateway
	if !gateway.isReplied {
		gateway.isReplied = true
		l.repliedGateways = append(l.repliedGateways, gateway)
	}
	reply.Tag, reply.Duplicate = caller.tag, caller.isDuplicate
	gateway.replies = append(gateway.replies, reply)
	gateway.replyBytes += estimateReplyBytes(reply)
	if reply.Outcome != nil {
		gateway.outcomes = append(gateway.outcomes, outcomeReply{reply, outcomeClass{caller.stream, caller.hasWaited}})
	}
	gateway.window.Add(max(timeLeft.Abs(), gateway.use.ComputeFloor(timeLeft)))
	if gateway.replyBytes >= linger.FullMessageBytes {
		l.flushReplies(gateway)
	}
}

// sendReplies sends the replies that are due, and returns when the next ones are.
func (l *leader) sendReplies() (wakeAt time.Duration) {
	wakeAt = linger.Never
	l.repliedGateways = slices.DeleteFunc(l.repliedGateways, func(gateway *gatewaySession) bool {
		if dueAt := gateway.window.GetDueTime(0); dueAt <= l.now {
			l.flushReplies(gateway)
		} else {
			wakeAt = min(wakeAt, dueAt)
		}
		gateway.isReplied = len(gateway.replies) > 0
		return !gateway.isReplied
	})
	return wakeAt
}

func (l *leader) flushReplies(g *gatewaySession) {
	traceReplies(g.replies)
	if len(g.outcomes) > 0 && g.isLinkCongested() {
		l.queueOutcomes(g)
	} else {
		l.send(g.peer, &wire.ToGateway{Replies: g.replies})
	}
	g.outcomes = truncate(g.outcomes)
	g.replies, g.replyBytes = make([]*wire.Reply, 0, len(g.replies)), 0
	g.window.MarkSent(l.now)
	l.fanOut.CountMessage(l.now, &g.use)
}

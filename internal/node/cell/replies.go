package cell

import (
	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// maxReplyBytes closes a message to a gateway; its last reply may take it past this.
const maxReplyBytes = 4 << 20

// answerWaiters tells r's waiters of its new state.
func (l *leader) answerWaiters(r *request) {
	remaining := r.waiters[:0]
	for _, caller := range r.waiters {
		if l.answerWaiter(caller, r) {
			remaining = append(remaining, caller)
		} else if caller.isDuplicate {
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
	l.reply(caller, reply)
	return caller.waitForOutcome && r.state != stateFinished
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

func (l *leader) reply(caller waiter, reply *wire.Reply) {
	gateway := caller.gateway
	if len(gateway.replies) == 0 {
		l.repliedGateways = append(l.repliedGateways, gateway)
	}
	reply.Tag, reply.Duplicate = caller.tag, caller.isDuplicate
	gateway.replies = append(gateway.replies, reply)
	gateway.replyBytes += len(reply.Outcome) + recordOverheadBytes
	if gateway.replyBytes >= maxReplyBytes {
		l.flushReplies(gateway)
	}
}

func (l *leader) sendReplies() {
	for _, gateway := range l.repliedGateways {
		l.flushReplies(gateway)
	}
	l.repliedGateways = l.repliedGateways[:0]
}

func (l *leader) flushReplies(g *gatewaySession) {
	if len(g.replies) > 0 {
		l.send(g.peer, &wire.ToGateway{Replies: g.replies})
		g.replies, g.replyBytes = nil, 0
	}
}

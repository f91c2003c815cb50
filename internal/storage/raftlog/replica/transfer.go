package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// A planned transfer has three steps, and the cell serves during the first:
//
//  1. The leader names a successor, whose Observer prepares the term.
//  2. The leader drops proposals, and waits until its whole log has committed and reached the successor.
//  3. It sends its commit index, the order to campaign and its vote together. The successor
//     thus needs no round trip to win among three members, and none to learn what has committed.

const (
	maxPreparationTicks = 50
	maxLastCommitTicks  = 2
	// The second round covers the entries that committed during the long first one.
	minPreparationRounds = 2
	// transferVoteContext is Raft's mark of a vote request that overrides a leader's lease.
	transferVoteContext = "CampaignTransfer"
)

// preparation is a follower's progress as the named successor.
type preparation struct {
	term       uint64
	roundCount int
	isPending  bool
}

// TransferLeadership begins to hand the leadership to another voter. If it returns
// nil, this node's term ends whether or not that succeeds.
func (r *Replica) TransferLeadership() error {
	l := r.leadership
	if l == nil {
		return ErrNotLeader
	}
	if l.isEnding || l.successorID != raft.None {
		return nil
	}
	l.successorID, l.transferTick = r.findSuccessor(), r.ticks+maxPreparationTicks
	if l.successorID == raft.None {
		return errors.New("no other voter is active")
	}
	if reason := r.findTransferReason(); reason != "" {
		attributes := []any{"reason", reason, "successor", findMemberByID(r.membership, l.successorID).Name}
		if reason == reasonSlow {
			r.penalizeSlowness()
			attributes = append(attributes,
				"slowness_ms", r.computeSlowness(), "successor_slowness_ms", l.followers[l.successorID].health.GetSlowness(),
				"stall_ratio", r.health.measured.StallRatio, "steal_ratio", r.health.measured.StealRatio, "quorum_round_trip", r.computeQuorumRoundTrip())
		}
		r.config.Logger.Warn("transferring leadership", attributes...)
	}
	if findMemberByID(r.membership, r.id).VoterId != r.id {
		r.startTransfer(l.successorID) // the next membership removes this node, and would end the term without a successor
		r.advance()
	}
	return nil
}

// prepareLeading runs on the successor for each message of its leader.
func (r *Replica) prepareLeading() {
	p := &r.preparation
	if p.isPending || r.needsSnapshot {
		return
	}
	if p.term != r.term+1 {
		*p = preparation{term: r.term + 1}
	}
	p.isPending = true
	r.applier.notices = append(r.applier.notices, leadershipNotice{index: r.commit, term: p.term, kind: noticePrepare})
}

func (r *Replica) finishPreparationRound() {
	p := &r.preparation
	p.isPending = false
	p.roundCount++
	if p.roundCount < minPreparationRounds && p.term == r.term+1 {
		r.prepareLeading()
	}
}

func (r *Replica) isPreparedFor(term uint64) bool {
	return r.preparation.term == term && r.preparation.roundCount >= minPreparationRounds
}

// advanceTransfer ends the first step once the successor is prepared, lost or overdue.
func (r *Replica) advanceTransfer() {
	l := r.leadership
	switch {
	case l == nil || l.isEnding || l.successorID == raft.None:
	case !r.isActive(l.successorID) || !isVoter(r.membership, l.successorID):
		r.startTransfer(r.findSuccessor()) // without one, the next tick ends the term
	case l.followers[l.successorID].isPrepared || r.ticks >= l.transferTick:
		r.startTransfer(l.successorID)
	}
}

func (r *Replica) startTransfer(successorID uint64) {
	r.leadership.isEnding = true
	r.raft.TransferLeader(successorID)
}

func (r *Replica) holdCampaignOrder(order *raftpb.Message) {
	if l := r.leadership; l != nil && l.campaignOrder == nil {
		l.campaignOrder, l.campaignTick = order, r.ticks+maxLastCommitTicks
	}
}

// finishTransfer sends the order to campaign if that is due, and answers the vote request that it will cause.
func (r *Replica) finishTransfer() {
	l := r.leadership
	if l == nil || l.campaignOrder == nil || r.commit < r.log.terms.GetLastIndex() && r.ticks < l.campaignTick {
		return
	}
	order := l.campaignOrder
	l.campaignOrder = nil
	r.deliverMessage(order)
	if r.raft.BasicStatus().LeadTransferee != order.GetTo() {
		return // a membership has just committed and ended the transfer
	}
	last := r.log.getLastPosition()
	r.transferredTerm = order.GetTerm() + 1
	r.deliverMessage(&raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: order.To, To: order.From, Term: new(r.transferredTerm),
		Index: &last.Index, LogTerm: &last.Term, Context: []byte(transferVoteContext),
	})
}

// isTransferMessage holds for the two messages of finishTransfer. Each carries the sender's
// last position and commit index, so that they may arrive in either order.
func (r *Replica) isTransferMessage(message *raftpb.Message) bool {
	isVote := message.GetType() == raftpb.MsgVoteResp && !message.GetReject()
	return message.GetType() == raftpb.MsgTimeoutNow || isVote && message.GetTerm() == r.transferredTerm
}

// acceptTransfer starts the successor's campaign, unless it has begun. It reports whether
// this node has the log that the sender's vote assumes.
func (r *Replica) acceptTransfer(message *logpb.RaftMessage) bool {
	if r.needsSnapshot || !r.log.terms.Contains(&logpb.Position{Index: message.Index, Term: message.LogTerm}) {
		return false
	}
	for _, messageType := range []raftpb.MessageType{raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow} {
		if r.raft != nil && r.term == message.LogTerm {
			r.deliverMessage(&raftpb.Message{Type: &messageType, From: &message.From, To: &message.To, Term: &message.LogTerm, Commit: &message.Commit})
			r.advance()
		}
	}
	return r.raft != nil
}

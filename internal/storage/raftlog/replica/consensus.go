package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

const (
	// maxMessageBytes lets a link encode the entries for a member that is behind in a
	// pooled buffer. A larger entry is a message by itself.
	maxMessageBytes     = 128 << 10
	maxInflightMessages = 8192
	maxInflightBytes    = 64 << 20
	// maxBacklogBytes bounds a leader's uncommitted entries and a follower's
	// unwritten ones.
	maxBacklogBytes = 512 << 20
)

// restartRaft builds a follower from the state in memory. Nothing is forgotten,
// so the ID may stay. This is how the node adopts a snapshot or a membership
// from outside its log, and how a leader resigns.
func (r *Replica) restartRaft() {
	r.endLeadership()
	r.leaderID = raft.None
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.id, Applied: r.commit, Logger: newRaftLogger(r.config.Logger),
		Storage: raftStorage{
			log:       &r.log,
			hardState: &raftpb.HardState{Term: new(r.term), Vote: new(r.vote), Commit: new(r.commit)},
			confState: convertToConfState(r.membership),
		},
		ElectionTick: checkQuorumTicks, HeartbeatTick: heartbeatTicks,
		PreVote: true, CheckQuorum: true, StepDownOnRemoval: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		// An entry carries a whole membership, which Raft cannot validate.
		// canChangeMembership enforces one change at a time instead.
		DisableConfChangeValidation: true,
		MaxSizePerMsg:               maxMessageBytes,
		MaxCommittedSizePerReady:    maxBacklogBytes,
		MaxUncommittedEntriesSize:   maxBacklogBytes,
		MaxInflightMsgs:             maxInflightMessages,
		MaxInflightBytes:            maxInflightBytes,
	})
	if err != nil {
		panic(err) // NewRawNode fails only on an invalid raft.Config
	}
	r.raft = node
}

func (r *Replica) receiveRaftMessage(message *logpb.RaftMessage) {
	if r.raft == nil || message.To != r.id {
		return
	}
	switch messageType := raftpb.MessageType(message.Type); messageType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		// A leader that joined while this node was away cannot be answered. The node then
		// sends reports as if it had none, and learns the membership from the replies.
		if message.Term >= r.term && findMemberByID(r.membership, message.From) != nil {
			r.observeLeader(message)
		}
		if messageType == raftpb.MsgHeartbeat && message.Term >= r.term && message.Commit > r.log.terms.GetLastIndex() {
			// The witness covers the log, but not a snapshot that was installed after its last write.
			r.startRecovery("the disk lacks entries that the Raft ID has acknowledged")
			return
		}
		if messageType == raftpb.MsgApp && (r.needsSnapshot || r.writer.unwrittenBytes > maxBacklogBytes || r.isAheadOfDisk()) {
			return
		}
		if message.IsSuccessor && message.Term == r.term {
			r.prepareLeading()
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if r.isBelowFloor(&logpb.Position{Index: message.Index, Term: message.LogTerm}) {
			return
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		r.observeFollower(message)
	case raftpb.MsgVoteResp:
		if message.Index > 0 && !r.acceptTransfer(message) {
			return
		}
		// The others' votes alone could elect this node before its own is durable. Its
		// next process might then lead the same term again.
		r.deliverWhenDurable(convertMessageToRaft(message))
		return
	case raftpb.MsgTimeoutNow:
		r.acceptTransfer(message)
		return
	case raftpb.MsgPreVoteResp:
	default:
		return
	}
	// Step fails only for a response from an ID that has been removed.
	_ = r.raft.Step(convertMessageToRaft(message))
}

func (r *Replica) handleReady(ready raft.Ready) {
	if !raft.IsEmptyHardState(ready.HardState) {
		if ready.GetTerm() > r.term {
			r.raiseTerm(ready.GetTerm())
			r.observeNewTerm()
		}
		if ready.GetVote() != r.vote {
			r.vote, r.writer.isStateDirty = ready.GetVote(), true
		}
	}
	if ready.SoftState != nil {
		r.leaderID = ready.Lead
		if ready.RaftState != raft.StateLeader {
			r.endLeadership()
		} else if r.leadership == nil {
			r.beginLeadership()
		}
	}
	for _, readState := range ready.ReadStates {
		r.confirmBarriers(readState)
	}
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			r.appendEntries(message)
		case raftpb.MsgStorageApply:
			r.commitEntries(message)
		case raftpb.MsgTimeoutNow:
			r.holdCampaignOrder(message)
		default:
			r.deliverMessage(message)
		}
	}
	r.announceLeadership()
	r.finishTransfer()
}

// appendEntries puts entries in the memory log, which Raft may treat as stable:
// only the responses that other nodes or the commit index rely on wait for the disk.
func (r *Replica) appendEntries(request *raftpb.Message) {
	for _, raftEntry := range request.Entries {
		entry := convertEntryFromRaft(raftEntry)
		r.log.putEntry(entry, entry.Term == r.term && entry.Index > r.election.leaderCommit)
		r.writer.nextIndex = min(r.writer.nextIndex, entry.Index)
		r.writer.unwrittenBytes += measureEntry(entry)
	}
	for _, response := range request.Responses {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			r.deliverMessage(response)
		} else {
			r.deliverWhenDurable(response)
		}
	}
}

// commitEntries applies memberships at once. The state machine follows at its
// own pace, unknown to Raft, so that a slow one cannot fill the memory.
func (r *Replica) commitEntries(request *raftpb.Message) {
	for _, raftEntry := range request.Entries {
		r.commit = raftEntry.GetIndex()
		r.applier.committedBytes += len(raftEntry.Data)
		if raftEntry.GetType() == raftpb.EntryConfChangeV2 {
			r.commitMembership(raftEntry.Data)
		}
	}
	for _, response := range request.Responses {
		r.deliverMessage(response)
	}
}

func (r *Replica) commitMembership(data []byte) {
	next, err := decodeMembership(data)
	if err != nil {
		r.environment.Fail(fmt.Errorf("entry %d: %w", r.commit, err))
		return
	}
	if logpb.CompareMemberships(next, r.membership) <= 0 {
		return
	}
	for _, change := range listConfChanges(r.membership, next) {
		r.raft.ApplyConfChange(change)
	}
	r.setMembership(next)
	r.repeatReadIndex()
	r.config.Logger.Info("the membership changed", "index", next.Index, "members", describeMembership(next))
}

func (r *Replica) setMembership(membership *logpb.Membership) {
	r.membership, r.writer.isStateDirty = membership, true
}

// deliverMessage passes on a message that Raft produced.
func (r *Replica) deliverMessage(message *raftpb.Message) {
	if message.GetTo() == r.id {
		// Step fails only if this node has been removed meanwhile.
		_ = r.raft.Step(message)
	} else if member := findMemberByID(r.membership, message.GetTo()); member != nil && !r.throttleMessage(message) {
		r.environment.Send(member.Name, &logpb.Envelope{Raft: r.buildRaftMessage(message)})
	}
}

// buildRaftMessage adds the fields that Raft does not know.
func (r *Replica) buildRaftMessage(message *raftpb.Message) *logpb.RaftMessage {
	built := convertMessageFromRaft(message)
	built.Applied, built.Stored, built.NeedsSnapshot = r.applier.appliedIndex, r.applier.storedIndex, r.needsSnapshot
	built.IsSuccessor = r.leadership != nil && r.leadership.successorID == built.To
	built.IsPrepared = r.isPreparedFor(r.term + 1)
	if message.GetType() == raftpb.MsgHeartbeatResp {
		built.Health = r.buildHealth()
	}
	if r.isTransferMessage(message) {
		last := r.log.getLastPosition()
		built.Index, built.LogTerm, built.Commit = last.Index, last.Term, r.commit
	}
	return built
}

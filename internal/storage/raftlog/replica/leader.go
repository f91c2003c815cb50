package replica

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// ActivityTimeout is how long a leader takes to notice that a member has stopped.
const ActivityTimeout = activeTicks * TickInterval

const (
	// activeTicks is how recently a follower must have answered to be active.
	activeTicks = 30
	// lagSampleTicks is the period at which the commit index is sampled.
	lagSampleTicks = 10
)

// leadership is the state of one term as the leader.
type leadership struct {
	term      uint64
	startTick int64
	// baselineSlowness is this node's at baselineTicks into the term.
	baselineSlowness float32
	// isLoaded describes the last full second of the term, which ended at sampledCommit.
	isLoaded      bool
	sampledCommit uint64
	// earlierCommit was the commit index at the start of that second.
	earlierCommit uint64
	// isAnnounced is set once every entry of earlier terms is committed, unless the node
	// passes the leadership on instead.
	isAnnounced bool
	// successorID is the voter that prepares to lead, until transferTick at the latest.
	successorID  uint64
	transferTick int64
	// campaignOrder waits for the last entry's commit, until campaignTick at the latest.
	campaignOrder *raftpb.Message
	campaignTick  int64
	// isEnding is set by a transfer, after which every proposal is dropped.
	isEnding bool
	// membershipIndex is the entry of the last proposed membership.
	membershipIndex uint64
	followers       map[uint64]*followerState
	// spareAddedTick is when this leader last proposed a spare as a replacement.
	spareAddedTick int64
	// spareRemovedTicks has, by name, when this leader last removed a spare that had no room for its snapshot.
	spareRemovedTicks map[string]int64
	// skipsHeartbeat describes the present tick, and heartbeatTick is the last in which all followers got one.
	skipsHeartbeat bool
	heartbeatTick  int64
	// overtakenTicks is how long the quorum has been ahead of a stalled write.
	overtakenTicks int
	// stalledTicks is how long the commit index has been watchedCommit, with later entries waiting.
	watchedCommit uint64
	stalledTicks  int64
	barriers      barrierQueue
}

type followerState struct {
	contactTick               int64
	appliedIndex, storedIndex uint64
	// stalledTicks is how long its durable log has ended at match, short of the leader's.
	match        uint64
	stalledTicks int64
	// health is nil until the first heartbeat's response.
	health *logpb.Health
	// advantage is the respect in which the follower has been better for advantageTicks.
	advantage           string
	advantageTicks      int64
	isReceivingSnapshot bool
	needsSnapshot       bool
	isPrepared          bool
	// lacksRoom means that it has refused the last snapshot for lack of disk space, and that no other is being sent.
	lacksRoom bool
	// snapshotTick is the earliest start of the next transfer.
	snapshotTick int64
	// pinnedIndex is 0 except from a snapshot's last round until the follower has
	// caught up. It needs the entries after this one.
	pinnedIndex uint64
	// quietUntilTick follows the last acknowledgement of a recent entry by a heartbeat's period.
	quietUntilTick int64
	// hasEmptyAppend means that a MsgApp without entries has followed the last heartbeat.
	hasEmptyAppend bool
}

func (r *Replica) beginLeadership() {
	r.leadership = &leadership{
		term: r.term, startTick: r.ticks, sampledCommit: r.commit, earlierCommit: r.commit,
		followers: map[uint64]*followerState{}, spareRemovedTicks: map[string]int64{},
	}
	r.config.Logger.Info("elected leader", "term", r.term)
}

func (r *Replica) hasCommittedInTerm() bool { return r.log.terms.GetTerm(r.commit) == r.term }

func (r *Replica) announceLeadership() {
	l := r.leadership
	if l == nil || l.isAnnounced || l.isEnding {
		return
	}
	isTransferComplete := r.isPreparedFor(l.term) && r.log.terms.Contains(&logpb.Position{Index: r.commit + 1, Term: l.term})
	if !isTransferComplete && !r.hasCommittedInTerm() {
		return
	}
	// Elections compare logs only. A node that has just rejoined can win with
	// seconds of storage work ahead of it, during which it would serve nothing.
	recentIndex := r.applier.commitSamples[0]
	if r.applier.storedIndex < recentIndex {
		if id := r.findSuccessor(); id != raft.None && l.followers[id].storedIndex >= recentIndex {
			r.startTransfer(id)
			r.config.Logger.Info("transferring leadership, because the state machine is behind", "term", l.term)
			return
		}
	}
	l.isAnnounced = true
	r.applier.notices = append(r.applier.notices, leadershipNotice{index: r.commit, term: l.term, kind: noticeBegin})
}

func (r *Replica) endLeadership() {
	l := r.leadership
	if l == nil {
		return
	}
	r.leadership = nil
	l.barriers.failAll()
	if l.isAnnounced {
		r.applier.notices = append(r.applier.notices, leadershipNotice{index: r.commit, term: l.term, kind: noticeEnd})
	}
	r.resetElectionTimer(voteTicks, r.id)
	r.config.Logger.Info("no longer the leader", "term", l.term)
}

// isLeading reports whether the Observer has been, or is about to be, told that
// this node leads term.
func (r *Replica) isLeading(term uint64) bool {
	return r.leadership != nil && r.leadership.term == term && r.leadership.isAnnounced
}

// Propose appends an entry with a copy of data to the log. It is dropped only if the
// leadership of term is ending, and then so are all later ones.
func (r *Replica) Propose(term uint64, data []byte) {
	if !r.isLeading(term) || r.leadership.isEnding {
		return
	}
	if err := r.raft.Propose(data); err != nil {
		r.config.Logger.Warn("resigning, because too many bytes are uncommitted", "term", term, "limit_bytes", maxBacklogBytes)
		r.restartRaft()
	}
	r.advance()
}

func (r *Replica) observeFollower(message *logpb.RaftMessage) {
	l := r.leadership
	if l == nil || message.Term != l.term {
		return
	}
	follower := l.followers[message.From]
	if follower == nil {
		follower = &followerState{}
		l.followers[message.From] = follower
	}
	follower.contactTick = r.ticks
	if raftpb.MessageType(message.Type) == raftpb.MsgAppResp && !message.Reject && message.Index >= r.applier.commitSamples[0] {
		follower.quietUntilTick = r.ticks + heartbeatTicks
	}
	// These fall if the ID has passed to a new process.
	follower.appliedIndex, follower.storedIndex, follower.needsSnapshot = message.Applied, message.Stored, message.NeedsSnapshot
	follower.health, follower.isPrepared = cmp.Or(message.Health, follower.health), message.IsPrepared
}

// markInactive holds until the member's next response.
func (r *Replica) markInactive(member *logpb.Member) {
	for _, id := range []uint64{member.GetVoterId(), member.GetOutgoingId(), member.GetLearnerId()} {
		if follower := r.leadership.followers[id]; follower != nil {
			follower.contactTick = min(follower.contactTick, r.ticks-activeTicks)
		}
	}
}

func (r *Replica) isActive(id uint64) bool {
	follower := r.leadership.followers[id]
	return id == r.id || follower != nil && r.ticks-follower.contactTick < activeTicks
}

// isCaughtUp reports whether the node could take part in a quorum, or lead,
// without delaying anything.
func (r *Replica) isCaughtUp(id uint64) bool {
	if id == r.id {
		return true
	}
	recentIndex := r.applier.commitSamples[0]
	return r.isActive(id) && r.leadership.followers[id].appliedIndex >= recentIndex && r.findMatch(id) >= max(recentIndex, r.membership.Index)
}

// isWithinLinkLag also holds for a follower that seems to lag by under a second or two, if this
// leader's round trips are so long that no report of a recent index can have returned.
func (r *Replica) isWithinLinkLag(id uint64) bool {
	isLinkSlow := r.computeQuorumRoundTrip() >= lagSampleTicks*TickInterval/2
	return r.isCaughtUp(id) ||
		isLinkSlow && r.isActive(id) && r.leadership.followers[id].appliedIndex >= r.leadership.earlierCommit && r.findMatch(id) >= r.membership.Index
}

// findMatch returns the last index that the node has made durable.
func (r *Replica) findMatch(id uint64) (match uint64) {
	r.raft.WithProgress(func(visitedID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if visitedID == id {
			match = progress.Match
		}
	})
	return match
}

// findSlowestMatch returns the index after which some member may need entries, and the same for the active members.
func (r *Replica) findSlowestMatch() (match, activeMatch uint64) {
	match, activeMatch = r.commit, r.commit
	if r.leadership != nil {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if match = min(match, progress.Match); r.isActive(id) {
				activeMatch = min(activeMatch, progress.Match)
			}
		})
	}
	return match, activeMatch
}

func (r *Replica) tickLeader() {
	l := r.leadership
	r.election.contactTick, l.skipsHeartbeat = r.ticks, r.canSkipHeartbeat()
	r.raft.Tick()
	status := r.raft.BasicStatus()
	if status.RaftState != raft.StateLeader {
		return
	}
	if l.isEnding && status.LeadTransferee == raft.None {
		// The transfer timed out. The term cannot go on with a gap in it.
		r.advance()
		r.restartRaft()
		return
	}
	if r.watchCommits() {
		return
	}
	r.watchDisk()
	r.watchHealth()
	r.startSnapshots()
	r.advanceMembership()
	r.finishTransfer()
}

// watchDisk hands leadership over if the followers' disks work and this one does
// not. It need not hurry, since commits do not wait for the leader's disk, and
// if all disks are slow a transfer only adds to the delay.
func (r *Replica) watchDisk() {
	l := r.leadership
	if l.overtakenTicks++; !r.isDiskStalled() || r.commit <= r.findMatch(r.id) {
		l.overtakenTicks = 0
	}
	if l.overtakenTicks < diskStallTicks || l.isEnding {
		return
	}
	if id := r.findSuccessor(); id != raft.None {
		r.startTransfer(id)
		r.config.Logger.Warn("transferring leadership, because the disk is stalled", "term", l.term)
	}
}

// Resign ends this node's leadership of term without naming a successor.
func (r *Replica) Resign(term uint64) {
	if r.isLeading(term) {
		r.restartRaft()
		r.advance()
	}
}

package replica

import (
	"cmp"

	"go.etcd.io/raft/v3"
)

// GetStatus returns the node's view of its cell.
func (r *Replica) GetStatus() Status {
	status := Status{
		State: r.getState(), Term: r.term, Leader: findMemberByID(r.membership, r.leaderID).GetName(),
		CommitIndex: r.commit, AppliedIndex: r.applier.appliedIndex,
		WaitReason: r.recovery.waitReason, IsIncomplete: r.isIncomplete, IsRolledBack: r.isRolledBack,
		HasCaughtUp: r.election.hasCaughtUp && !r.isDiskStuck(), NeedsTransfer: r.findTransferReason() != "",
	}
	for _, member := range r.membership.GetMembers() {
		id := cmp.Or(member.LearnerId, member.VoterId, member.OutgoingId)
		if r.leadership != nil && !r.isActive(id) && r.isActive(member.VoterId) {
			// A delayed report added a learner that no longer exists.
			id = member.VoterId
		}
		memberStatus := MemberStatus{Name: member.Name, Address: member.Address, Voter: isVoter(r.membership, id), Replaces: member.Replaces, IsSpare: member.IsSpare}
		if r.leadership != nil {
			memberStatus.Active, memberStatus.LagEntries = r.isActive(id), r.commit-min(r.findAppliedIndex(id), r.commit)
			if r.isStuck(id) {
				memberStatus.Active, memberStatus.LagEntries = false, max(memberStatus.LagEntries, r.commit-min(r.findMatch(id), r.commit))
			}
		}
		status.Members = append(status.Members, memberStatus)
	}
	return status
}

func (r *Replica) findAppliedIndex(id uint64) uint64 {
	if id == r.id {
		return r.applier.appliedIndex
	}
	if follower := r.leadership.followers[id]; follower != nil {
		return follower.appliedIndex
	}
	return 0
}

func (r *Replica) getState() State {
	switch {
	case r.raft == nil:
		return StateRecovering
	case r.leadership != nil:
		return StateLeader
	case !isVoter(r.membership, r.id):
		return StateLearner
	case r.raft.BasicStatus().RaftState == raft.StateFollower:
		return StateFollower
	default:
		return StateCandidate
	}
}

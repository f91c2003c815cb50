package replica

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// A whole-cell restart replaces every Raft ID at once, when too few remain for a
// quorum:
//
//  1. Every voter that is present is recovering, or gives up its ID on seeing that
//     the remaining IDs cannot elect a leader. attendance.go decides how many
//     must be present.
//  2. The node with the most advanced log publishes a plan: a membership of the
//     reported IDs, an epoch above every reported term, and its own last entry
//     as the floor for candidates. An absent voter gets an ID that no process
//     has, so a quorum keeps its size, and that voter returns as a learner.
//  3. Each participant makes the epoch durable and binds its ID to the plan.
//  4. Once all have, the plan is in effect, and Raft elects a leader.
//
// A participant was recovering both before the plan was made and after, so at
// that moment nothing could commit and the reported logs were final. An ID is
// bound to one plan at most; a node abandons a plan by drawing a new ID.

// planTimeoutTicks is how long a node stays bound to a plan that has no effect.
const planTimeoutTicks = 200

// listPossibleMemberships returns the current membership and any in the log that
// may have been committed without this node's knowledge.
func (r *Replica) listPossibleMemberships() []*logpb.Membership {
	memberships := []*logpb.Membership{r.membership}
	for _, entry := range r.log.sliceTail(r.commit + 1) {
		if !entry.IsMembership {
			continue
		}
		// commitMembership reports an entry that cannot be decoded.
		if pending, err := decodeMembership(entry.Data); err == nil && logpb.CompareMemberships(pending, r.membership) > 0 {
			memberships = append(memberships, pending)
		}
	}
	return memberships
}

func listVoterNames(memberships []*logpb.Membership) []string {
	var names []string
	for _, membership := range memberships {
		for _, member := range membership.GetMembers() {
			if hasVote(member) && !slices.Contains(names, member.Name) {
				names = append(names, member.Name)
			}
		}
	}
	return names
}

// checkStall gives up the node's ID if only a restart can elect a leader, and that
// restart is possible now. Otherwise the ID may still be needed for a quorum.
func (r *Replica) checkStall() {
	if r.recovery.waitReason = ""; !r.isStalled() {
		return
	}
	present := r.takeAttendance()
	hasLeader := false
	for _, report := range present.reports {
		hasLeader = hasLeader || !report.IsRecovering && !report.IsStalled
	}
	if hasLeader || present.canElect() {
		return
	}
	if r.recovery.waitReason = r.explainWait(present); r.recovery.waitReason == "" {
		r.startRecovery("no leader can be elected")
	}
}

func (r *Replica) advanceRestart() {
	if r.recovery.plan == nil {
		var plan *logpb.Membership
		if plan, r.recovery.waitReason = r.buildPlan(); plan != nil {
			r.bindPlan(plan)
		}
		return
	}
	if r.isPlanAccepted() {
		r.adoptMembership(r.recovery.plan)
	}
	if !r.isPlanDurable() {
		r.recovery.planTick = r.ticks
	} else if r.ticks-r.recovery.planTick > planTimeoutTicks {
		r.startRecovery("a restart of the cell timed out")
	}
}

// buildPlan returns a plan if this node is the one to make it, and otherwise
// what the node is waiting for.
func (r *Replica) buildPlan() (plan *logpb.Membership, waitReason string) {
	if r.membership == nil {
		return nil, "the data directory is empty, and no member has answered. A new cluster needs `vireo init`"
	}
	present := r.takeAttendance()
	// The plan must keep this node's vote, since no other log may reach the floor.
	baseIndex := slices.IndexFunc(present.memberships, func(membership *logpb.Membership) bool {
		return hasVote(findMemberByName(membership, r.config.Name))
	})
	if findMemberByName(r.membership, r.config.Name) == nil {
		return nil, "this node is not a member of the cell. See `vireo member replace --help`"
	} else if baseIndex < 0 || r.applier.restore != nil {
		return nil, "no leader has admitted this node yet"
	}
	if waitReason := r.explainWait(present); waitReason != "" {
		return nil, waitReason
	}
	plan = cloneMembership(present.memberships[baseIndex])
	plan.Floor = r.log.getLastPosition()
	plan.Index = plan.Floor.Index
	for _, report := range present.reports {
		if !report.IsRecovering || report.Plan != nil || logpb.CompareMemberships(report.State.Membership, r.membership) != 0 {
			return nil, "no leader has admitted this node yet"
		}
	}
	for _, report := range present.reports {
		if report.HasVote && cmp.Or(logpb.ComparePositions(report.Last, plan.Floor), cmp.Compare(r.config.Name, report.Name)) > 0 {
			return nil, "a member with a more advanced log has to restart the cell"
		}
		plan.Epoch = max(plan.Epoch, report.State.Term+1, report.State.Membership.GetEpoch()+1)
	}
	if r.needsSnapshot { // only if a majority of the disks is old or empty
		return nil, ErrStateDiscarded.Error() + ", which no member has. Empty this node's data directory"
	}
	for index, member := range plan.Members {
		id := cmp.Or(present.reports[member.Name].GetId(), getPlaceholderID(index))
		if member.VoterId != 0 {
			member.VoterId = id
		}
		if member.OutgoingId != 0 {
			member.OutgoingId = id
		}
		member.LearnerId = 0
	}
	return plan, ""
}

func (r *Replica) bindPlan(plan *logpb.Membership) {
	if r.recovery.plan == nil && isVoter(plan, r.id) {
		r.recovery.plan, r.recovery.planTick = plan, r.ticks
		r.recovery.waitReason = "a restart of the cell is under way"
		r.raiseTerm(plan.Epoch)
	}
}

func (r *Replica) isPlanDurable() bool {
	return r.recovery.plan != nil && r.writer.durable.Term >= r.recovery.plan.Epoch
}

func (r *Replica) isPlanAccepted() bool {
	plan := r.recovery.plan
	for _, member := range plan.Members {
		if !hasVotingProcess(member) || member.Name == r.config.Name {
			continue
		}
		if report := r.recovery.reports[member.Name]; !isVoter(plan, report.GetId()) || !proto.Equal(report.GetPlan(), plan) {
			return false
		}
	}
	return r.isPlanDurable()
}

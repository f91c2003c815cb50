package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// A whole-cell restart replaces every Raft ID at once, when too few remain for a
// quorum:
//
//  1. Every voter is recovering, or gives up its ID on seeing that all are
//     present and none has a leader.
//  2. The node with the most advanced log publishes a plan: a membership of the
//     reported IDs, an epoch above every reported term, and its own last entry
//     as the floor for candidates.
//  3. Each participant makes the epoch durable and binds its ID to the plan.
//  4. Once all have, the plan is in effect, and Raft elects a leader.
//
// A participant was recovering both before the plan was made and after, so at
// that moment nothing could commit and the reported logs were final. An ID is
// bound to one plan at most; a node abandons a plan by drawing a new ID.

// planTimeoutTicks is how long a node stays bound to a plan that has no effect.
const planTimeoutTicks = 200

const recoverAdvice = "If that cannot be fixed, see `vireo recover --help`"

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

// needsRestart reports whether a stalled node should give up its ID. While any
// voter is absent it must not, because that voter may still complete a quorum.
func (r *Replica) needsRestart() bool {
	hasLostVoter := !isVoter(r.membership, r.id)
	for _, name := range listVoterNames(r.listPossibleMemberships()) {
		if name == r.config.Name {
			continue
		}
		report, isPresent := r.recovery.reports[name]
		if !isPresent || !report.IsRecovering && !report.IsStalled {
			return false
		}
		hasLostVoter = hasLostVoter || report.IsRecovering || !isVoter(r.membership, report.Id)
	}
	return hasLostVoter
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
		r.startRecovery("a restart with all members timed out")
	}
}

// buildPlan returns a plan if this node is the one to make it, and otherwise
// what the node is waiting for.
func (r *Replica) buildPlan() (plan *logpb.Membership, waitReason string) {
	if r.membership == nil {
		return nil, "the data directory is empty, and no member has answered. A new cluster needs `vireo init`"
	}
	memberships := r.listPossibleMemberships()
	// The plan must keep this node's vote, since no other log may reach the floor.
	baseIndex := slices.IndexFunc(memberships, func(membership *logpb.Membership) bool {
		return hasVote(findMemberByName(membership, r.config.Name))
	})
	if findMemberByName(r.membership, r.config.Name) == nil {
		return nil, "this node is not a member of the cell. See `vireo member replace --help`"
	} else if baseIndex < 0 || r.applier.restore != nil {
		return nil, "no leader has admitted this node yet"
	}
	reports, waitReason := r.collectReports(listVoterNames(memberships))
	if waitReason != "" {
		return nil, waitReason
	}
	for _, membership := range memberships {
		if !hasEnoughWitnesses(membership, reports) {
			return nil, "a majority of the members lost their data, so committed entries may be missing. Restore a data directory. " + recoverAdvice
		}
	}
	plan = cloneMembership(memberships[baseIndex])
	plan.Floor = r.log.getLastPosition()
	plan.Index = plan.Floor.Index
	for _, report := range reports {
		if report.HasVote && cmp.Or(logpb.ComparePositions(report.Last, plan.Floor), cmp.Compare(r.config.Name, report.Name)) > 0 {
			return nil, "a member with a more advanced log has to restart the cell"
		}
		plan.Epoch = max(plan.Epoch, report.State.Term+1, report.State.Membership.GetEpoch()+1)
	}
	for _, member := range plan.Members {
		if member.VoterId != 0 {
			member.VoterId = reports[member.Name].Id
		}
		if member.OutgoingId != 0 {
			member.OutgoingId = reports[member.Name].Id
		}
		member.LearnerId = 0
	}
	return plan, ""
}

// collectReports returns the reports of the named nodes, this one included, if
// all of them are free to accept a plan.
func (r *Replica) collectReports(names []string) (reports map[string]*logpb.Report, waitReason string) {
	reports = map[string]*logpb.Report{r.config.Name: r.buildReport(false).Report}
	var absent []string
	for _, name := range names {
		if name == r.config.Name {
			continue
		}
		report, isPresent := r.recovery.reports[name]
		if !isPresent {
			absent = append(absent, name)
		} else if !report.IsRecovering || report.Plan != nil || logpb.CompareMemberships(report.State.Membership, r.membership) != 0 {
			waitReason = "no leader has admitted this node yet"
		}
		reports[name] = report.Report
	}
	if len(absent) > 0 {
		waitReason = fmt.Sprintf("no leader has admitted this node, and a restart without one needs every member. Absent: %s. %s",
			strings.Join(absent, ", "), recoverAdvice)
	}
	return reports, waitReason
}

// hasEnoughWitnesses reports whether every quorum of membership includes a node
// that is not known to have lost its data.
func hasEnoughWitnesses(membership *logpb.Membership, reports map[string]*logpb.Report) bool {
	for _, getID := range []func(*logpb.Member) uint64{(*logpb.Member).GetVoterId, (*logpb.Member).GetOutgoingId} {
		var voterCount, incompleteCount int
		for _, member := range membership.Members {
			if getID(member) == 0 {
				continue
			}
			voterCount++
			if reports[member.Name].State.IsIncomplete {
				incompleteCount++
			}
		}
		if incompleteCount > voterCount/2 {
			return false
		}
	}
	return true
}

func (r *Replica) bindPlan(plan *logpb.Membership) {
	if r.recovery.plan == nil && isVoter(plan, r.id) {
		r.recovery.plan, r.recovery.planTick = plan, r.ticks
		r.recovery.waitReason = "a restart with all members is under way"
		r.raiseTerm(plan.Epoch)
	}
}

func (r *Replica) isPlanDurable() bool {
	return r.recovery.plan != nil && r.writer.durable.Term >= r.recovery.plan.Epoch
}

func (r *Replica) isPlanAccepted() bool {
	plan := r.recovery.plan
	for _, member := range plan.Members {
		if !hasVote(member) || member.Name == r.config.Name {
			continue
		}
		if report := r.recovery.reports[member.Name]; !isVoter(plan, report.GetId()) || !proto.Equal(report.GetPlan(), plan) {
			return false
		}
	}
	return r.isPlanDurable()
}

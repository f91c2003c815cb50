package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// ErrChangeInProgress means that the call can be repeated in a moment.
var ErrChangeInProgress = errors.New("another membership change is in progress")

// canChangeMembership holds once every earlier change is known to be committed.
func (r *Replica) canChangeMembership() bool {
	l := r.leadership
	return l != nil && l.isAnnounced && r.hasCommittedInTerm() && !l.isEnding && l.membershipIndex <= r.commit && isVoter(r.membership, r.id)
}

func (r *Replica) proposeMembership(next *logpb.Membership) {
	next.Index = r.log.terms.GetLastIndex() + 1
	data, err := next.MarshalVT()
	if err == nil {
		err = r.raft.ProposeConfChange(&raftpb.ConfChangeV2{Context: data})
	}
	if err != nil {
		r.config.Logger.Warn("a membership change was not proposed", "error", err)
		return
	}
	r.leadership.membershipIndex = next.Index
}

// advanceMembership takes the next step of a rejoin or a replacement.
func (r *Replica) advanceMembership() {
	if !r.canChangeMembership() {
		return
	}
	if isJoint(r.membership) {
		r.proposeMembership(leaveJoint(r.membership))
		return
	}
	for _, member := range r.membership.Members {
		if r.isCaughtUp(member.LearnerId) && (member.Replaces != r.config.Name || !r.isAwaitedByReplacement()) {
			r.proposeMembership(enterJoint(r.membership, member.Name))
			return
		}
	}
}

// admitLearner adds the process behind a recovering member's report.
func (r *Replica) admitLearner(report *logpb.Report) {
	if !r.canChangeMembership() || isJoint(r.membership) || report.Plan != nil || report.Name == r.config.Name ||
		findMemberByName(r.membership, report.Name) == nil || findMemberByID(r.membership, report.Id) != nil {
		return
	}
	if report.Commit.GetIndex() >= r.log.terms.GetBaseIndex() && !r.log.terms.Contains(report.Commit) {
		// Either this leader is stale, or more disks were lost than the cell
		// tolerates and the node applied entries that no longer exist.
		return
	}
	r.proposeMembership(addLearner(r.membership, report.Name, report.Id))
}

// IsReplacement reports whether name is a member that has yet to take another one's vote.
func (r *Replica) IsReplacement(name string) bool {
	return findMemberByName(r.membership, name).GetReplaces() != ""
}

// ReplaceMember proposes that replacement take the vote of oldName once it has
// started and caught up. The proposal can be lost; the call is idempotent, and
// is to be repeated until Status shows the result. If the names are equal, only the address changes.
func (r *Replica) ReplaceMember(oldName string, replacement Member) error {
	if r.leadership == nil {
		return ErrNotLeader
	}
	old, existing := findMemberByName(r.membership, oldName), findMemberByName(r.membership, replacement.Name)
	sharing := findMember(r.membership, func(member *logpb.Member) bool {
		return member.Address == replacement.Address && member.Name != oldName && member.Replaces != oldName
	})
	keepsName := oldName == replacement.Name
	switch {
	case oldName == "" || replacement.Name == "" || replacement.Address == "":
		return errors.New("the old name, the new name and the new address are required")
	case existing.GetAddress() == replacement.Address && (existing.Replaces == oldName || old == nil || keepsName):
		return nil
	case old == nil:
		return fmt.Errorf("the cell has no member %q", oldName)
	case old.Replaces != "":
		return fmt.Errorf("%s has not finished replacing %s; replace %s again instead", oldName, old.Replaces, old.Replaces)
	case existing != nil && existing.Replaces != oldName && !keepsName:
		return fmt.Errorf("the cell already has a member %q", replacement.Name)
	case sharing != nil:
		return fmt.Errorf("address %s belongs to member %s", replacement.Address, sharing.Name)
	case !r.canChangeMembership() || isJoint(r.membership):
		return ErrChangeInProgress
	}
	r.proposeMembership(addReplacement(r.membership, oldName, replacement))
	r.advance()
	return nil
}

// CancelReplacement proposes to remove newName, a replacement that has no vote
// yet. It returns ErrChangeInProgress until a committed membership lacks it.
func (r *Replica) CancelReplacement(newName string) error {
	member := findMemberByName(r.membership, newName)
	switch {
	case r.leadership == nil:
		return ErrNotLeader
	case !r.canChangeMembership() || isJoint(r.membership):
		return ErrChangeInProgress
	case member == nil:
		return nil
	case member.Replaces == "":
		return fmt.Errorf("%s is a full member, so it can only be replaced", newName)
	}
	r.proposeMembership(removeReplacement(r.membership, member.Replaces))
	r.advance()
	return ErrChangeInProgress
}

// CheckSafeToStop returns nil if the cell keeps a quorum of voters that are
// active and caught up when the named node and those in stoppingNames stop, and otherwise the reason.
func (r *Replica) CheckSafeToStop(name string, stoppingNames ...string) error {
	if r.leadership == nil {
		return ErrNotLeader
	}
	if !r.canChangeMembership() || isJoint(r.membership) {
		return ErrChangeInProgress
	}
	var voterCount, remainingCount int
	var unavailable []string
	for _, member := range r.membership.Members {
		if member.VoterId == 0 {
			continue
		}
		voterCount++
		if member.Name == name {
			continue
		}
		if r.isCaughtUp(member.VoterId) && !slices.Contains(stoppingNames, member.Name) {
			remainingCount++
		} else {
			unavailable = append(unavailable, member.Name)
		}
	}
	if remainingCount > voterCount/2 {
		return nil
	}
	reason := fmt.Sprintf("%d of %d voters would remain, and a quorum is %d", remainingCount, voterCount, voterCount/2+1)
	if len(unavailable) > 0 {
		reason += "; stopping, down or catching up: " + strings.Join(unavailable, ", ")
	}
	return errors.New(reason)
}

package replica

import (
	"cmp"
	"slices"
	"time"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// spareTimeoutTicks is how long a spare that has no vote yet may be silent. It may have died, or joined another cell.
const spareTimeoutTicks = 500

// Spare is a running log node that offers to replace a member.
type Spare struct {
	Member
	// ReplaceAfter is how long the leader must have heard nothing from that member.
	ReplaceAfter time.Duration
}

// ReplaceLostMember takes the next step in replacing a silent voter by one of spares, and is to be called periodically. zones
// has the known zone of each node, by name. It returns the names in the replacement that it has proposed, or empty ones.
//
// It starts a replacement only if a quorum of the other voters has caught up, and no other one is in progress.
func (r *Replica) ReplaceLostMember(spares []Spare, zones map[string]string) (oldName, newName string) {
	if !r.canChangeMembership() || isJoint(r.membership) {
		return "", ""
	}
	lost := slices.MaxFunc(r.membership.Members, func(a, b *logpb.Member) int { return cmp.Compare(r.countSilentTicks(a), r.countSilentTicks(b)) })
	silence := time.Duration(r.countSilentTicks(lost)) * TickInterval
	candidates := slices.DeleteFunc(slices.Clone(spares), func(spare Spare) bool {
		isListed := func(member *logpb.Member) bool { return member.Name == spare.Name || member.Address == spare.Address }
		return silence < max(spare.ReplaceAfter, ActivityTimeout) || findMember(r.membership, isListed) != nil
	})
	if pending := findMember(r.membership, func(member *logpb.Member) bool { return member.Replaces != "" }); pending != nil {
		r.removeUnusableSpare(pending, candidates)
		return "", ""
	}
	if len(candidates) == 0 || r.CheckSafeToStop(lost.Name) != nil {
		return "", ""
	}
	chosen := slices.MinFunc(candidates, func(a, b Spare) int {
		return cmp.Or(
			cmp.Compare(r.leadership.spareRemovedTicks[a.Name], r.leadership.spareRemovedTicks[b.Name]),
			cmp.Compare(r.countZoneMembers(zones, a.Name, lost), r.countZoneMembers(zones, b.Name, lost)))
	})
	next := addReplacement(r.membership, lost.Name, chosen.Member)
	findMemberByName(next, chosen.Name).IsSpare = true
	r.config.Logger.Warn("a spare replaces a member", "member", lost.Name, "spare", chosen.Name, "silence", silence)
	r.leadership.spareAddedTick = r.ticks
	r.proposeMembership(next)
	r.advance()
	return lost.Name, chosen.Name
}

// RecordLackOfRoom follows the FinishSnapshot of a transfer that did not fit on the disk of the node with the given ID.
func (r *Replica) RecordLackOfRoom(id uint64) {
	if r.leadership != nil && r.leadership.followers[id] != nil {
		r.leadership.followers[id].lacksRoom = true
	}
}

// removeUnusableSpare leaves an operator's replacement alone, whose node may start at any time. A spare without room
// keeps trying until one of candidates can take over. Such spares take turns, at most once in their ReplaceAfter.
func (r *Replica) removeUnusableSpare(pending *logpb.Member, candidates []Spare) {
	l := r.leadership
	canTakeOver := func(spare Spare) bool {
		removedTick, wasRemoved := l.spareRemovedTicks[spare.Name]
		return !wasRemoved || time.Duration(r.ticks-removedTick)*TickInterval >= spare.ReplaceAfter
	}
	switch follower := l.followers[pending.LearnerId]; {
	case !pending.IsSpare:
		return
	case min(r.countSilentTicks(pending), r.ticks-l.spareAddedTick) >= spareTimeoutTicks:
		r.config.Logger.Warn("cancelling a replacement, because the spare does not answer", "member", pending.Replaces, "spare", pending.Name)
	case follower != nil && follower.lacksRoom && slices.ContainsFunc(candidates, canTakeOver):
		r.config.Logger.Warn("cancelling a replacement, because the spare has no room for the snapshot", "member", pending.Replaces, "spare", pending.Name)
		l.spareRemovedTicks[pending.Name] = r.ticks
	default:
		return
	}
	r.proposeMembership(removeReplacement(r.membership, pending.Replaces))
	r.advance()
}

// countSilentTicks counts from the start of the term at the earliest. A recovering process is not silent.
func (r *Replica) countSilentTicks(member *logpb.Member) int64 {
	if member.Name == r.config.Name {
		return 0
	}
	contactTick := max(r.leadership.startTick, r.recovery.reports[member.Name].tick)
	for _, id := range []uint64{member.VoterId, member.LearnerId} {
		if follower := r.leadership.followers[id]; follower != nil {
			contactTick = max(contactTick, follower.contactTick)
		}
	}
	return r.ticks - contactTick
}

// countZoneMembers counts the members besides lost that may share the zone of spareName. An unknown zone may be any.
func (r *Replica) countZoneMembers(zones map[string]string, spareName string, lost *logpb.Member) (count int) {
	for _, member := range r.membership.Members {
		if member != lost && (zones[spareName] == "" || zones[member.Name] == zones[spareName]) {
			count++
		}
	}
	return count
}

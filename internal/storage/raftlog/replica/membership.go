package replica

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// This file holds pure functions of memberships. The number of votes never
// drops during a change: a learner takes its predecessor's vote in one joint
// configuration, so every commit is on a majority of the named nodes.

// minProcessID is the lowest Raft ID of a process. The ones below it are placeholders,
// which count toward the size of a quorum and never vote.
const minProcessID = 1 << 16

func getPlaceholderID(memberIndex int) uint64 { return uint64(memberIndex) + 1 }

func hasVotingProcess(member *logpb.Member) bool {
	return max(member.VoterId, member.OutgoingId) >= minProcessID
}

func findMember(membership *logpb.Membership, matches func(*logpb.Member) bool) *logpb.Member {
	if i := slices.IndexFunc(membership.GetMembers(), matches); i >= 0 {
		return membership.Members[i]
	}
	return nil
}

func findMemberByName(membership *logpb.Membership, name string) *logpb.Member {
	return findMember(membership, func(member *logpb.Member) bool { return member.Name == name })
}

func findMemberByID(membership *logpb.Membership, id uint64) *logpb.Member {
	return findMember(membership, func(member *logpb.Member) bool {
		return id != 0 && (member.VoterId == id || member.OutgoingId == id || member.LearnerId == id)
	})
}

func findReplacement(membership *logpb.Membership, name string) *logpb.Member {
	return findMember(membership, func(member *logpb.Member) bool { return member.Replaces == name })
}

func isVoter(membership *logpb.Membership, id uint64) bool {
	member := findMemberByID(membership, id)
	return member != nil && member.LearnerId != id
}

func hasVote(member *logpb.Member) bool {
	return member.GetVoterId() != 0 || member.GetOutgoingId() != 0
}

func isJoint(membership *logpb.Membership) bool {
	return findMember(membership, func(member *logpb.Member) bool { return member.OutgoingId != 0 }) != nil
}

func cloneMembership(membership *logpb.Membership) *logpb.Membership {
	return proto.CloneOf(membership)
}

// addLearner makes id the named member's learner, in place of any earlier one.
func addLearner(membership *logpb.Membership, name string, id uint64) *logpb.Membership {
	next := cloneMembership(membership)
	findMemberByName(next, name).LearnerId = id
	return next
}

// addReplacement adds a member without IDs, in place of any earlier replacement
// for oldName. A replacement of the same name only changes the address.
func addReplacement(membership *logpb.Membership, oldName string, replacement Member) *logpb.Membership {
	next := removeReplacement(membership, oldName)
	if replacement.Name == oldName {
		findMemberByName(next, oldName).Address = replacement.Address
		return next
	}
	next.Members = append(next.Members, &logpb.Member{Name: replacement.Name, Address: replacement.Address, Replaces: oldName})
	return next
}

func removeReplacement(membership *logpb.Membership, oldName string) *logpb.Membership {
	next := cloneMembership(membership)
	next.Members = slices.DeleteFunc(next.Members, func(member *logpb.Member) bool { return member.Replaces == oldName })
	return next
}

// enterJoint promotes the named member's learner.
func enterJoint(membership *logpb.Membership, name string) *logpb.Membership {
	next := cloneMembership(membership)
	for _, member := range next.Members {
		member.OutgoingId = member.VoterId
	}
	promoted := findMemberByName(next, name)
	promoted.VoterId, promoted.LearnerId = promoted.LearnerId, 0
	if replaced := findMemberByName(next, promoted.Replaces); replaced != nil {
		replaced.VoterId, replaced.LearnerId = 0, 0
	}
	return next
}

// leaveJoint drops the outgoing voters and a member that has been replaced.
func leaveJoint(membership *logpb.Membership) *logpb.Membership {
	next := cloneMembership(membership)
	next.Members = slices.DeleteFunc(next.Members, func(member *logpb.Member) bool {
		return findReplacement(membership, member.Name).GetVoterId() != 0
	})
	for _, member := range next.Members {
		if member.OutgoingId = 0; member.VoterId != 0 {
			member.Replaces = ""
		}
	}
	return next
}

func convertToConfState(membership *logpb.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	appendID := func(ids *[]uint64, id uint64) {
		if id != 0 {
			*ids = append(*ids, id)
		}
	}
	for _, member := range membership.Members {
		appendID(&state.Voters, member.VoterId)
		appendID(&state.VotersOutgoing, member.OutgoingId)
		appendID(&state.Learners, member.LearnerId)
	}
	return state
}

// listConfChanges returns the steps that take Raft from previous to next, which
// must be its immediate successor.
func listConfChanges(previous, next *logpb.Membership) []*raftpb.ConfChangeV2 {
	if isJoint(previous) {
		return []*raftpb.ConfChangeV2{{}}
	}
	from, to := convertToConfState(previous), convertToConfState(next)
	var changes []*raftpb.ConfChangeSingle
	addChanges := func(changeType raftpb.ConfChangeType, ids, except []uint64) {
		for _, id := range ids {
			if !slices.Contains(except, id) {
				changes = append(changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(id)})
			}
		}
	}
	addChanges(raftpb.ConfChangeAddNode, to.Voters, from.Voters)
	addChanges(raftpb.ConfChangeAddLearnerNode, to.Learners, from.Learners)
	addChanges(raftpb.ConfChangeRemoveNode, slices.Concat(from.Voters, from.Learners), slices.Concat(to.Voters, to.Learners))
	if isJoint(next) {
		return []*raftpb.ConfChangeV2{{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes}}
	}
	// Only learners differ. Raft would enter a joint configuration for several
	// changes in one step.
	var steps []*raftpb.ConfChangeV2
	for change := range slices.Chunk(changes, 1) {
		steps = append(steps, &raftpb.ConfChangeV2{Changes: change})
	}
	return steps
}

func decodeMembership(entryData []byte) (*logpb.Membership, error) {
	change, membership := &raftpb.ConfChangeV2{}, &logpb.Membership{}
	if err := proto.Unmarshal(entryData, change); err != nil {
		return nil, fmt.Errorf("decode a membership change: %w", err)
	}
	if err := membership.UnmarshalVTUnsafe(bytes.Clone(change.Context)); err != nil {
		return nil, fmt.Errorf("decode a membership: %w", err)
	}
	return membership, nil
}

func describeMembership(membership *logpb.Membership) string {
	descriptions := make([]string, len(membership.Members))
	for i, member := range membership.Members {
		role := "voter"
		switch {
		case member.LearnerId != 0:
			role = "learner"
		case !hasVotingProcess(member):
			role = "absent"
		case member.VoterId == 0:
			role = "leaving"
		case isJoint(membership) && member.VoterId != member.OutgoingId:
			role = "joining"
		}
		descriptions[i] = member.Name + "=" + role
	}
	return strings.Join(descriptions, " ")
}

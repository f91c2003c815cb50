package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// forcedTermJump takes a forced recovery past any term that the lost members
// can have reached, so that gateways and workers, which obey the highest term, follow it.
const forcedTermJump = 1 << 20

// AppendForced makes frame begin a new generation, with entries in a term of its own. The
// clock orders that generation and term after those of earlier recoveries from the same data.
func AppendForced(frame *logpb.Frame, now time.Time, entries [][]byte) {
	state := frame.State
	state.Term = max(state.Term+forcedTermJump, uint64(max(now.UnixMilli(), 0)))
	state.Membership.Generation = max(state.Membership.Generation+1, uint64(max(now.UnixNano(), 0)))
	for offset, data := range entries {
		frame.Entries = append(frame.Entries, &logpb.Entry{Index: frame.Previous.Index + 1 + uint64(offset), Term: state.Term, Data: data})
	}
}

// BuildBootstrapFrame returns the first write of a new cell's member. Its first
// start is a whole-cell restart like any other, because a node cannot tell a
// new directory from an old copy of one.
func BuildBootstrapFrame(clusterID, name string, members []Member, firstEntry []byte) (*logpb.Frame, error) {
	membership := &logpb.Membership{Index: 1}
	for i, member := range members {
		if member.Name == "" || member.Address == "" || findMemberByName(membership, member.Name) != nil {
			return nil, fmt.Errorf("member %d needs a unique name and an address, has %q and %q", i, member.Name, member.Address)
		}
		membership.Members = append(membership.Members, &logpb.Member{Name: member.Name, Address: member.Address, VoterId: getPlaceholderID(i)})
	}
	if findMemberByName(membership, name) == nil {
		return nil, fmt.Errorf("node %q is not among the members", name)
	}
	return &logpb.Frame{
		State:   &logpb.State{ClusterId: clusterID, Name: name, Term: 1, Commit: 1, Membership: membership},
		Entries: []*logpb.Entry{{Index: 1, Term: 1, Data: firstEntry}},
	}, nil
}

// BuildForcedState returns the state in which a node restarts its cell alone,
// from its own log. The other members lose their votes until they rejoin. The
// state is for AppendForced.
func BuildForcedState(state *logpb.State) (*logpb.State, error) {
	self := findMemberByName(state.GetMembership(), state.GetName())
	if self == nil {
		return nil, errors.New("the directory holds no log of a member of the cell")
	}
	membership := cloneMembership(state.Membership)
	// A replacement in progress is finished if it brings in this node, and
	// otherwise cancelled.
	membership.Members = slices.DeleteFunc(membership.Members, func(member *logpb.Member) bool {
		return member.Name == self.Replaces || member.Replaces != "" && member.Name != self.Name
	})
	for i, member := range membership.Members {
		membership.Members[i] = &logpb.Member{Name: member.Name, Address: member.Address, IsSpare: member.IsSpare}
	}
	findMemberByName(membership, self.Name).VoterId = getPlaceholderID(0)
	return &logpb.State{
		ClusterId: state.ClusterId, Name: state.Name, Term: state.Term, Commit: state.Commit, Membership: membership,
		WriteCount: state.WriteCount,
	}, nil
}

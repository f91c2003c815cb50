package replica

import (
	"errors"
	"fmt"
	"slices"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// forcedTermJump takes a forced recovery past any term that the lost members
// can have reached, so that gateways and workers, which obey the highest term, follow it.
const forcedTermJump = 1 << 20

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
// from its own log. The other members lose their votes until they rejoin.
func BuildForcedState(state *logpb.State) (*logpb.State, error) {
	self := findMemberByName(state.GetMembership(), state.GetName())
	if self == nil {
		return nil, errors.New("the directory holds no log of a member of the cell")
	}
	membership := cloneMembership(state.Membership)
	membership.Generation++
	// A replacement in progress is finished if it brings in this node, and
	// otherwise cancelled.
	membership.Members = slices.DeleteFunc(membership.Members, func(member *logpb.Member) bool {
		return member.Name == self.Replaces || member.Replaces != "" && member.Name != self.Name
	})
	for i, member := range membership.Members {
		membership.Members[i] = &logpb.Member{Name: member.Name, Address: member.Address}
	}
	findMemberByName(membership, self.Name).VoterId = getPlaceholderID(0)
	return &logpb.State{
		ClusterId: state.ClusterId, Name: state.Name, Term: state.Term + forcedTermJump, Commit: state.Commit, Membership: membership,
		WriteCount: state.WriteCount,
	}, nil
}

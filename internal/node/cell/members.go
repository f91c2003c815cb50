package cell

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog"
)

const greetingTimeout = time.Second

// membersService serves pb.Members to gateways, which have checked the admin token.
type membersService struct {
	pb.UnimplementedMembersServer
	node *Node
}

// confirmLeadership keeps a deposed leader from answering with old members or an old chain.
func (n *Node) confirmLeadership(ctx context.Context) error {
	if l := n.leader.Load(); l == nil || n.log.ReadBarrier(ctx, l.term) != nil {
		return status.Error(codes.Unavailable, errNotLeader.Error())
	}
	return nil
}

func (s *membersService) ReplaceMember(ctx context.Context, request *pb.ReplaceMemberRequest) (*pb.ReplacementProgress, error) {
	if _, _, err := net.SplitHostPort(request.NewAddress); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "new_address must be HOST:PORT: %v", err)
	}
	if err := s.node.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	if err := s.node.checkNewAddress(ctx, request); err != nil {
		return nil, err
	}
	err := s.node.log.ReplaceMember(request.OldName, raftlog.Member{Name: request.NewName, Address: request.NewAddress})
	return describeReplacement(s.node.log.Status().Members, request), convertChangeError(err)
}

// fetchGreeting returns nil if no node answers at address.
func (n *Node) fetchGreeting(ctx context.Context, address string) *wire.ServerGreeting {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	greeting, _ := n.dialer.FetchGreeting(ctx, address)
	return greeting
}

// checkNewAddress refuses an address at which another log node answers. The new node may take over the old one's address.
// It must be running only if it keeps the name, because the address then changes at once.
func (n *Node) checkNewAddress(ctx context.Context, request *pb.ReplaceMemberRequest) error {
	keepsName := request.OldName == request.NewName
	if slices.ContainsFunc(n.log.Status().Members, func(member raftlog.MemberStatus) bool {
		return member.Address == request.NewAddress && (!keepsName || member.Replaces != request.OldName)
	}) {
		return nil // the log decides
	}
	found := n.fetchGreeting(ctx, request.NewAddress).GetLogNode()
	if found == nil && keepsName {
		return status.Errorf(codes.FailedPrecondition, "%s keeps its name, so it must be running at %s first", request.NewName, request.NewAddress)
	}
	// Only another leader can admit a second process of this name.
	if request.OldName == n.name && request.NewName == n.name && !slices.Contains(n.identity.listRaftMembers(), raftlog.Member{Name: n.name, Address: request.NewAddress}) {
		return status.Errorf(codes.FailedPrecondition, "%s still leads at its old address; stop it there first", n.name)
	}
	if found == nil || found.Name == request.NewName && int(found.Cell) == n.identity.Cell {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "address %s belongs to log node %q of cell %d, expected %q of cell %d",
		request.NewAddress, found.Name, found.Cell, request.NewName, n.identity.Cell)
}

// listStoppingMembers returns the members that vote only until they have drained, and those that do not say.
func (n *Node) listStoppingMembers(ctx context.Context) []string {
	members := n.log.Status().Members
	names := make([]string, len(members))
	var probes sync.WaitGroup
	for index, member := range members {
		if member.Name == n.name && !n.mux.BuildGreeting().IsStopping {
			continue // its own address need not be reachable from here
		}
		probes.Go(func() {
			if greeting := n.fetchGreeting(ctx, member.Address); greeting == nil || greeting.IsStopping {
				names[index] = member.Name
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

func (s *membersService) CancelReplacement(ctx context.Context, request *pb.CancelReplacementRequest) (*pb.CancellationProgress, error) {
	if err := s.node.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	err := s.node.log.CancelReplacement(request.NewName)
	return &pb.CancellationProgress{Done: err == nil}, convertChangeError(err)
}

// convertChangeError returns nil for a change that the caller only has to poll.
func convertChangeError(err error) error {
	switch {
	case err == nil || errors.Is(err, raftlog.ErrChangeInProgress):
		return nil
	case errors.Is(err, raftlog.ErrNotLeader):
		return status.Error(codes.Unavailable, err.Error())
	default:
		return status.Error(codes.FailedPrecondition, err.Error())
	}
}

func describeReplacement(members []raftlog.MemberStatus, request *pb.ReplaceMemberRequest) *pb.ReplacementProgress {
	index := slices.IndexFunc(members, func(member raftlog.MemberStatus) bool {
		return member.Name == request.NewName && member.Address == request.NewAddress
	})
	if index < 0 {
		return &pb.ReplacementProgress{Phase: pb.ReplacementProgress_PHASE_PROPOSED}
	}
	member := members[index]
	progress := &pb.ReplacementProgress{
		SnapshotSentBytes: member.SnapshotSentBytes, SnapshotTotalBytes: member.SnapshotTotalBytes, LagEntries: member.LagEntries,
	}
	switch {
	case member.Replaces == "" && (request.OldName != request.NewName || member.Voter && member.Active):
		progress.Phase = pb.ReplacementProgress_PHASE_DONE
	case !member.Active:
		progress.Phase = pb.ReplacementProgress_PHASE_WAITING_FOR_NODE
	case member.SnapshotTotalBytes > 0:
		progress.Phase = pb.ReplacementProgress_PHASE_SENDING_SNAPSHOT
	default:
		progress.Phase = pb.ReplacementProgress_PHASE_CATCHING_UP
	}
	return progress
}

func (s *membersService) CheckSafeToStop(ctx context.Context, request *pb.CheckSafeToStopRequest) (*pb.StopSafety, error) {
	if err := s.node.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	// A script that has just stopped one node asks about the next at once.
	select {
	case <-time.After(raftlog.ActivityTimeout * 3 / 2):
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	if err := s.node.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	stoppingNames := append(s.node.listStoppingMembers(ctx), s.node.listZoneMembers(request.Zone)...)
	if err := s.node.log.CheckSafeToStop(request.Name, stoppingNames...); errors.Is(err, raftlog.ErrNotLeader) {
		return nil, status.Error(codes.Unavailable, err.Error())
	} else if err != nil {
		return &pb.StopSafety{Reason: err.Error()}, nil // the error is the answer
	}
	return &pb.StopSafety{Safe: true}, nil
}

// GetMemberStates answers for this node, also without a leader.
func (s *membersService) GetMemberStates(ctx context.Context, request *pb.GetMemberStatesRequest) (*pb.MemberStates, error) {
	if cell := s.node.identity.Cell; int(request.Cell) != cell {
		return nil, status.Errorf(codes.FailedPrecondition, "log node %q belongs to cell %d, expected cell %d", s.node.name, cell, request.Cell)
	}
	if request.ConfirmDisks {
		s.node.log.ConfirmDisk()
	}
	isConfirmed := request.ConfirmLeadership && s.node.confirmLeadership(ctx) == nil
	raft := s.node.log.Status()
	if request.ConfirmLeadership && !isConfirmed && raft.Leader == s.node.name {
		return nil, status.Errorf(codes.Unavailable, "no quorum has confirmed that %s leads", s.node.name)
	}
	addresses := map[string]string{}
	for _, member := range raft.Members {
		addresses[member.Name] = member.Address
	}
	return &pb.MemberStates{Members: []*pb.MemberState{{
		Name: s.node.name, State: string(raft.State), Term: raft.Term, Leader: raft.Leader, WaitReason: raft.WaitReason,
		CommitIndex: raft.CommitIndex, HasCaughtUp: raft.HasCaughtUp, MemberAddresses: addresses,
	}}}, nil
}

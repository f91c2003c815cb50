package gateway

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/control"
)

// relayBackup forwards Backups.ReadBackup to the member that it disturbs least.
func (g *Gateway) relayBackup(ctx context.Context, encoded encodedMessage, downstream grpc.ServerStream) error {
	request := new(pb.ReadBackupRequest)
	if err := proto.Unmarshal(encoded, request); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	states := control.AskMembers(ctx, g.options.Dialer, g.listMembers(request.Cell), &pb.GetMemberStatesRequest{Cell: request.Cell, ConfirmLeadership: true})
	source, commitIndex := chooseBackupSource(states.Members)
	if source == nil {
		return status.Errorf(codes.Unavailable, "cell %d has no leader, so no member is known to hold every accepted request", request.Cell)
	}
	request.MinIndex = max(request.MinIndex, commitIndex)
	encoded, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	conn, err := control.NewLogNodeConn(g.options.Dialer.RestrictToCell(request.Cell), source.Address)
	if err != nil {
		return err
	}
	// Close can wait seconds for an unresponsive peer.
	defer func() { go conn.Close() }()
	return relayReplies(ctx, conn, pb.Backups_ReadBackup_FullMethodName, &encoded, downstream)
}

// chooseBackupSource returns the leader's most advanced follower, or else the leader,
// and the highest commit index. It returns nil without a leader.
func chooseBackupSource(members []*pb.MemberState) (source *pb.MemberState, commitIndex uint64) {
	newest := slices.MaxFunc(members, func(a, b *pb.MemberState) int { return cmp.Compare(a.Term, b.Term) })
	var leader *pb.MemberState
	for _, member := range members {
		commitIndex = max(commitIndex, member.CommitIndex)
		switch {
		case member.Term != newest.Term:
		case member.State == "leader":
			leader = member
		case member.State == "follower" && member.HasCaughtUp && member.CommitIndex >= source.GetCommitIndex():
			source = member
		}
	}
	if leader == nil {
		return nil, 0
	}
	return cmp.Or(source, leader), commitIndex
}

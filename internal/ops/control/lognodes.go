package control

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/grpccodec"
	"example.com/vireo/internal/protocol/transport"
)

const (
	maxControlMessageBytes = 64 << 20
	// memberStateTimeout is how long a log node may take to answer for itself.
	memberStateTimeout = time.Second
)

// NewLogNodeConn returns the control plane of a log node, which connects on first use.
// dialer needs a gateway's credentials.
func NewLogNodeConn(dialer transport.Dialer, address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(insecure.NewCredentials()), // the dialer provides mutual TLS
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.Dial(ctx, address, transport.ChannelControl)
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpccodec.Codec{}), grpc.MaxCallRecvMsgSize(maxControlMessageBytes)))
}

// AskMembers sends request to each of members and to the further members that they name, since a topology does not
// follow replacements. Unless one of members leads, it also asks the spares. It merges the answers and the errors,
// except the errors of nodes that are not members: a replaced member, or a spare that has not joined the cell.
func AskMembers(ctx context.Context, dialer transport.Dialer, members []config.Member, request *pb.GetMemberStatesRequest, spares ...config.Member) *pb.MemberStates {
	states := askListedMembers(ctx, dialer, members, request)
	if slices.ContainsFunc(states, isLeader) {
		spares = nil
	}
	states = append(states, askListedMembers(ctx, dialer, listOmittedMembers(states, spares), request)...)
	current := listMembers(findMemberAddresses(states))
	if len(current) == 0 {
		current = members
	}
	return &pb.MemberStates{Members: slices.DeleteFunc(states, func(state *pb.MemberState) bool {
		return state.Error != "" && !slices.ContainsFunc(current, func(member config.Member) bool { return isStateOf(state, member) })
	})}
}

func isStateOf(state *pb.MemberState, member config.Member) bool {
	return state.Name == member.Name || state.Address == member.Address
}

func isLeader(state *pb.MemberState) bool { return state.State == "leader" }

// findMemberAddresses returns the address of each member, by name, that a leader among states names, or else that any of states names.
func findMemberAddresses(states []*pb.MemberState) map[string]string {
	addresses, hasLeader := map[string]string{}, slices.ContainsFunc(states, isLeader)
	for _, state := range states {
		if isLeader(state) || !hasLeader {
			maps.Copy(addresses, state.MemberAddresses)
		}
	}
	return addresses
}

// listOmittedMembers returns the spares and the members that states name, unless they share a name or an address with one of states.
func listOmittedMembers(states []*pb.MemberState, spares []config.Member) []config.Member {
	addresses := map[string]string{}
	for _, spare := range spares {
		addresses[spare.Name] = spare.Address
	}
	maps.Copy(addresses, findMemberAddresses(states))
	return slices.DeleteFunc(listMembers(addresses), func(member config.Member) bool {
		return slices.ContainsFunc(states, func(state *pb.MemberState) bool { return isStateOf(state, member) })
	})
}

func listMembers(addresses map[string]string) (members []config.Member) {
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		members = append(members, config.Member{Name: name, Address: addresses[name]})
	}
	return members
}

func askListedMembers(ctx context.Context, dialer transport.Dialer, members []config.Member, request *pb.GetMemberStatesRequest) []*pb.MemberState {
	ctx, cancel := context.WithTimeout(ctx, memberStateTimeout)
	defer cancel()
	states := make([]*pb.MemberState, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			state, err := askMember(ctx, dialer, member.Address, request)
			if err != nil {
				state = &pb.MemberState{Name: member.Name, Error: status.Convert(err).Message()}
			}
			state.Address, states[index] = member.Address, state
		})
	}
	calls.Wait()
	return states
}

func askMember(ctx context.Context, dialer transport.Dialer, address string, request *pb.GetMemberStatesRequest) (*pb.MemberState, error) {
	conn, err := NewLogNodeConn(dialer.RestrictToCell(request.Cell), address)
	if err != nil {
		return nil, err
	}
	// Close can wait seconds for an unresponsive peer.
	defer func() { go conn.Close() }()
	states, err := pb.NewMembersClient(conn).GetMemberStates(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(states.Members) != 1 {
		return nil, status.Errorf(codes.Internal, "the node answered for %d members, expected 1", len(states.Members))
	}
	return states.Members[0], nil
}

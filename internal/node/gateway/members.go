package gateway

import (
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
)

// serveMemberStates answers Members.GetMemberStates with each log node's own answer.
func (g *Gateway) serveMemberStates(encoded encodedMessage, downstream grpc.ServerStream) error {
	request := new(pb.GetMemberStatesRequest)
	if err := proto.Unmarshal(encoded, request); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if err := g.checkCell(uint64(request.Cell)); err != nil {
		return err
	}
	return downstream.SendMsg(control.AskMembers(downstream.Context(), g.options.Dialer, g.listMembers(request.Cell), request))
}

// listMembers has no name for a member that joined after the gateway started.
func (g *Gateway) listMembers(cell uint32) []config.Member {
	route := g.listRoutes()[cell]
	seeds, announced := route.seeds.Members, route.memberAddresses.Load()
	if announced == nil {
		return seeds
	}
	members := make([]config.Member, len(*announced))
	for index, address := range *announced {
		members[index].Address = address
		if seed := slices.IndexFunc(seeds, func(member config.Member) bool { return member.Address == address }); seed >= 0 {
			members[index] = seeds[seed]
		}
	}
	return members
}

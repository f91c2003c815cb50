package control

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
)

type approvingMembers struct{ pb.MembersClient }

func (approvingMembers) CheckSafeToStop(context.Context, *pb.CheckSafeToStopRequest, ...grpc.CallOption) (*pb.StopSafety, error) {
	return &pb.StopSafety{Safe: true}, nil
}

func TestLastGatewayIsNotSafeToStopIfALogNodeHasItsName(t *testing.T) {
	cells := []*pb.CellStatus{{Members: []*pb.MemberStatus{{Name: "host-1"}, {Name: "host-2"}}, Gateways: []string{"host-1"}}}
	require.ErrorContains(t, CheckSafeToStop(t.Context(), approvingMembers{}, cells, "host-1"), "no other gateway")
	require.NoError(t, CheckSafeToStop(t.Context(), approvingMembers{}, cells, "host-2"))
}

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

func TestMemberOfAnotherCellIsNoFinishedReplacement(t *testing.T) {
	cells := []*pb.CellStatus{{Members: []*pb.MemberStatus{{Name: "first"}}}, {Cell: 1, Members: []*pb.MemberStatus{{Name: "second"}}}}
	_, err := FindReplacementCell(cells, "first", "second", true)
	require.ErrorContains(t, err, `"second" is a member of cell 1`)
	_, err = FindReplacementCell(cells[1:], "first", "second", false)
	require.ErrorContains(t, err, `no cell with a leader has a member "first"`)
	cell, err := FindReplacementCell(cells, "replaced", "second", true)
	require.NoError(t, err)
	require.EqualValues(t, 1, cell)
}

type unchangedMembers struct{ pb.MembersClient }

func (unchangedMembers) ReplaceMember(context.Context, *pb.ReplaceMemberRequest, ...grpc.CallOption) (*pb.ReplacementProgress, error) {
	return &pb.ReplacementProgress{Phase: pb.ReplacementProgress_PHASE_DONE}, nil
}

func TestReplacementOfAnUnknownNameIsNotReportedAsMade(t *testing.T) {
	var output string
	request := &pb.ReplaceMemberRequest{OldName: "mistyped", NewName: "existing"}
	require.NoError(t, ReplaceMember(t.Context(), unchangedMembers{}, request, func(text string) { output += text }))
	require.Equal(t, "nothing to do: existing is already a member of cell 0, and no member is called mistyped", output)
}

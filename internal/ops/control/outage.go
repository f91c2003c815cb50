package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
)

// resumeTimeout covers the wait for absent members, a restart and an election.
const resumeTimeout = 10 * time.Second

// StateReader asks the members of a cell, through a gateway or directly.
type StateReader func(context.Context, *pb.GetMemberStatesRequest) (*pb.MemberStates, error)

// ReadThroughGateway returns the StateReader of a gateway's client.
func ReadThroughGateway(client pb.MembersClient) StateReader {
	return func(ctx context.Context, request *pb.GetMemberStatesRequest) (*pb.MemberStates, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		states, err := client.GetMemberStates(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("cell %d: %s", request.Cell, status.Convert(err).Message())
		}
		return states, nil
	}
}

// DescribeMembers returns a line for each member of cell.
func DescribeMembers(ctx context.Context, read StateReader, cell uint32) (string, error) {
	states, err := read(ctx, &pb.GetMemberStatesRequest{Cell: cell})
	return fmt.Sprintf("Members of cell %d:%s", cell, formatMembers(states)), err
}

// ExplainOutages returns an error that describes the members of each cell that is not
// among answered, or nil if there is none.
func ExplainOutages(ctx context.Context, read StateReader, answered []*pb.CellStatus, cellCount int) (failures error) {
	for cell := range uint32(cellCount) {
		if slices.ContainsFunc(answered, func(cellStatus *pb.CellStatus) bool { return cellStatus.Cell == cell }) {
			continue
		}
		// The caller has already reported why the gateway does not answer.
		if text, err := DescribeMembers(ctx, read, cell); err == nil {
			failures = errors.Join(failures, errors.New(text))
		}
	}
	return failures
}

// ResumeCell states that no running member of cell has an old disk, unless the cell has
// a leader. It returns a line that names the leader once there is one.
func ResumeCell(ctx context.Context, read StateReader, cell uint32) (string, error) {
	request := &pb.GetMemberStatesRequest{Cell: cell}
	for deadline := time.Now().Add(resumeTimeout); ; request.ConfirmDisks = true {
		states, err := read(ctx, request)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return "", err
		}
		for _, member := range states.Members {
			if member.State == "leader" {
				return fmt.Sprintf("%s leads cell %d.", member.Name, cell), nil
			}
		}
		if time.Now().After(deadline) {
			return "", fmt.Errorf("cell %d still has no leader after %v:%s", cell, resumeTimeout, formatMembers(states))
		}
		time.Sleep(pollInterval)
	}
}

func formatMembers(states *pb.MemberStates) string {
	var text strings.Builder
	for _, member := range states.GetMembers() {
		fmt.Fprintf(&text, "\n  %s at %s: ", cmp.Or(member.Name, "the member"), member.Address)
		switch {
		case member.Error != "":
			fmt.Fprintf(&text, "MISSING (%s)", member.Error)
		case member.Leader != "":
			fmt.Fprintf(&text, "%s; %s leads term %d", member.State, member.Leader, member.Term)
		default:
			fmt.Fprintf(&text, "%s; %s", member.State, cmp.Or(member.WaitReason, "waiting for an election"))
		}
	}
	return text.String()
}

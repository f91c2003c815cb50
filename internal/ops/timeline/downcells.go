package timeline

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/nodelist"
)

// listKnownStatuses returns the statuses of the cells that answer, and then what is known of the others.
func listKnownStatuses(cells []CellReading) []*pb.CellStatus {
	statuses := listStatuses(cells)
	for index, cell := range cells {
		if cell.Status == nil {
			statuses = append(statuses, cell.buildLastKnownStatus(uint32(index)))
		}
	}
	return statuses
}

// buildLastKnownStatus keeps the nodes that were missing. The state of the others is unspecified, unless they are log nodes that answer.
func (r CellReading) buildLastKnownStatus(cell uint32) *pb.CellStatus {
	last := cmp.Or(proto.CloneOf(r.LastStatus), &pb.CellStatus{})
	status := &pb.CellStatus{Cell: cell, Partition: last.Partition, Nodes: last.Nodes, Zones: last.Zones, Streams: last.Streams}
	for _, node := range status.Nodes {
		answers := func(member *pb.MemberState) bool { return member.Name == node.Name && member.Error == "" }
		if node.Role == nodelist.RoleLog && slices.ContainsFunc(r.Members, answers) {
			node.State = pb.NodeStatus_STATE_PRESENT
		} else if node.State != pb.NodeStatus_STATE_MISSING {
			node.State = pb.NodeStatus_STATE_UNSPECIFIED
		}
	}
	for _, stream := range status.Streams {
		if stream.Backlog != nil {
			stream.Backlog.Rate = 0
		}
	}
	return status
}

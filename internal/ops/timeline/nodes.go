package timeline

import (
	"fmt"
	"slices"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/nodelist"
)

// maxTitleNames bounds the nodes that an alert's title names. Its detail names all.
const maxTitleNames = 3

// ListExpectedNodes takes the cells that answer, in order. It returns each cell's log nodes, and the other nodes as the
// coordinators see them. A gateway is in all partitions, and a dispatcher may have changed its own: one that is present in any counts as present.
func ListExpectedNodes(cells []*pb.CellStatus) (nodes []*pb.NodeStatus) {
	coordinators := ListCoordinators(cells)
	for _, cell := range cells {
		for _, node := range cell.Nodes {
			if node.Role != nodelist.RoleLog && !slices.Contains(coordinators, cell) {
				continue
			}
			index := slices.IndexFunc(nodes, func(other *pb.NodeStatus) bool { return other.Role == node.Role && other.Name == node.Name })
			if index < 0 {
				nodes = append(nodes, node)
			} else if nodes[index].State == pb.NodeStatus_STATE_MISSING {
				nodes[index] = node
			}
		}
	}
	return nodes
}

// formatAge rounds seconds down to a unit that changes at most once a minute.
func formatAge(seconds int64) string {
	switch minutes := seconds / 60; {
	case minutes < 1:
		return "under 1 min"
	case minutes < 120:
		return fmt.Sprintf("%d min", minutes)
	default:
		return fmt.Sprintf("%d h", minutes/60)
	}
}

// findMissingNodes returns nil if no node is missing.
func findMissingNodes(cells []CellReading, toSecond int64) *Alert {
	missing := slices.DeleteFunc(ListExpectedNodes(listStatuses(cells)), func(node *pb.NodeStatus) bool { return node.State != pb.NodeStatus_STATE_MISSING })
	if len(missing) == 0 {
		return nil
	}
	var names, descriptions []string
	advice := ""
	for _, node := range missing {
		description := fmt.Sprintf("%s for %s", node.Name, formatAge(toSecond-node.SinceUnixS))
		if len(node.Stages) > 0 {
			description += fmt.Sprintf(" (it dispatched %s)", strings.Join(node.Stages, ", "))
		}
		names, descriptions = append(names, node.Name), append(descriptions, description)
		if node.Role != nodelist.RoleLog {
			advice = " Restart each one, or run `vireo node forget NAME` if it is gone for good."
		}
	}
	title := "Missing: " + strings.Join(names, ", ")
	if len(names) > maxTitleNames {
		title = fmt.Sprintf("%d nodes are missing", len(names))
	}
	return &Alert{"warning", title, "No answer from " + strings.Join(descriptions, "; ") + "." + advice}
}

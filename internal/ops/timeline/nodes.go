package timeline

import (
	"fmt"
	"slices"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/nodelist"
)

// An alert's title names up to maxTitleNames nodes. Its detail names all, but at most maxDetailWorkers workers.
const maxTitleNames, maxDetailWorkers = 3, 12

type nodeKey struct{ role, name string }

// ListExpectedNodes takes the cells that answer, in order. It returns each cell's log nodes, and the other nodes as the
// coordinators see them. A gateway is in all partitions, and a dispatcher may have changed its own: one that is present in any counts as present.
func ListExpectedNodes(cells []*pb.CellStatus) (nodes []*pb.NodeStatus) {
	coordinators, indexByNode := ListCoordinators(cells), map[nodeKey]int{}
	for _, cell := range cells {
		for _, node := range cell.Nodes {
			if node.Role != nodelist.RoleLog && !slices.Contains(coordinators, cell) {
				continue
			}
			key := nodeKey{node.Role, node.Name}
			if index, exists := indexByNode[key]; !exists {
				indexByNode[key], nodes = len(nodes), append(nodes, node)
			} else if nodes[index].State == pb.NodeStatus_STATE_MISSING && node.State != pb.NodeStatus_STATE_UNSPECIFIED {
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
	missing := slices.DeleteFunc(ListExpectedNodes(listKnownStatuses(cells)), func(node *pb.NodeStatus) bool { return node.State != pb.NodeStatus_STATE_MISSING })
	if len(missing) == 0 {
		return nil
	}
	var names, descriptions, workers []string
	advice := ""
	for _, node := range missing {
		names = append(names, node.Name)
		if node.Role != nodelist.RoleLog {
			advice = " Restart each one, or run `vireo node forget NAME` if it is gone for good."
		}
		if node.Role == nodelist.RoleWorker {
			workers = append(workers, node.Name)
			continue
		}
		description := fmt.Sprintf("%s for %s", node.Name, formatAge(toSecond-node.SinceUnixS))
		if len(node.Stages) > 0 {
			description += fmt.Sprintf(" (it dispatched %s)", strings.Join(node.Stages, ", "))
		}
		descriptions = append(descriptions, description)
	}
	if len(workers) == 1 {
		descriptions = append(descriptions, "worker "+workers[0])
	} else if len(workers) > 1 {
		descriptions = append(descriptions, "workers "+joinNames(workers, maxDetailWorkers))
	}
	title := "Missing: " + strings.Join(names, ", ")
	if len(names) > maxTitleNames {
		title = fmt.Sprintf("%d nodes are missing", len(names))
	}
	return &Alert{"warning", title, "No answer from " + strings.Join(descriptions, "; ") + "." + advice}
}

// findUnreadyWorkers returns nil if no worker has STATE_UNREADY.
func findUnreadyWorkers(cells []CellReading) *Alert {
	var names []string
	for _, node := range ListExpectedNodes(listKnownStatuses(cells)) {
		if node.State == pb.NodeStatus_STATE_UNREADY {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	detail := "These workers run, but their handlers fail the readiness check: " + joinNames(names, maxDetailWorkers) + ". Their logs give the cause."
	return &Alert{"warning", "Not ready: " + joinNames(names, maxTitleNames), detail}
}

// joinNames counts the names after the first maxCount.
func joinNames(names []string, maxCount int) string {
	if len(names) <= maxCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxCount], ", "), len(names)-maxCount)
}

// FindSlowNodes returns the set of names that any of cells reports as slow or flapping.
func FindSlowNodes(cells []*pb.CellStatus) map[string]bool {
	isSlow := map[string]bool{}
	for _, cell := range cells {
		for _, name := range cell.SlowNodes {
			isSlow[name] = true
		}
	}
	return isSlow
}

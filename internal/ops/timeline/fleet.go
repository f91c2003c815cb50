package timeline

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/nodelist"
)

// The values of NodeView.State, in the order of Fleet.Nodes.
const stateMissing, stateUnknown, stateSlow, statePresent = "missing", "unknown", "slow", "present"

const roleSpare = "spare"

// Fleet describes the processes of a cluster.
type Fleet struct {
	// Nodes has the missing ones first, then those that only a cell without a leader knows, and then the slow ones.
	Nodes []NodeView `json:"nodes,omitempty"`
	// IsIncomplete means that some cell has not answered, so nodes may be absent.
	IsIncomplete bool `json:"nodes_incomplete,omitempty"`
	// Zones is empty if no node has one, and Partitions if there is only one.
	Zones      []NodeGroup `json:"zones,omitempty"`
	Partitions []NodeGroup `json:"partitions,omitempty"`
}

// NodeView is the row of a log node, a spare, a dispatcher, a gateway or a worker.
type NodeView struct {
	Name  string `json:"name"`
	Role  string `json:"role"`
	State string `json:"state"`
	Zone  string `json:"zone,omitempty"`
	// Partition is empty for a gateway and a spare, which belong to none.
	Partition string   `json:"partition,omitempty"`
	Slots     uint32   `json:"slots,omitempty"`
	Stages    []string `json:"stages,omitempty"`
	// MissingSince is a Unix time.
	MissingSince int64  `json:"missing_since_unix_s,omitempty"`
	Note         string `json:"note,omitempty"`
}

// NodeGroup sums the nodes of a zone or a partition.
type NodeGroup struct {
	// Name is empty for the nodes without a zone.
	Name string `json:"name"`
	// CountByRole and Slots omit the missing and the unknown nodes.
	CountByRole  map[string]int `json:"roles"`
	Slots        uint32         `json:"slots"`
	MissingCount int            `json:"missing"`
	UnknownCount int            `json:"unknown,omitempty"`
	SlowCount    int            `json:"slow"`
}

func newFleet(cells []*pb.CellStatus, isComplete bool) Fleet {
	fleet := Fleet{IsIncomplete: !isComplete}
	fleet.Nodes = slices.Concat(listNodeViews(cells), listSpareViews(cells))
	stateOrder := []string{stateMissing, stateUnknown, stateSlow, statePresent}
	slices.SortStableFunc(fleet.Nodes, func(a, b NodeView) int {
		return cmp.Or(slices.Index(stateOrder, a.State)-slices.Index(stateOrder, b.State), cmp.Compare(a.Role, b.Role))
	})
	if slices.ContainsFunc(fleet.Nodes, func(node NodeView) bool { return node.Zone != "" }) {
		fleet.Zones = groupNodes(fleet.Nodes, func(node NodeView) string { return node.Zone })
	}
	if slices.ContainsFunc(cells, func(cell *pb.CellStatus) bool { return cell.Partition > 0 }) {
		groups := groupNodes(fleet.Nodes, func(node NodeView) string { return node.Partition })
		fleet.Partitions = slices.DeleteFunc(groups, func(group NodeGroup) bool { return group.Name == "" })
	}
	return fleet
}

func listNodeViews(cells []*pb.CellStatus) (views []NodeView) {
	sources, zones, isSlow := map[*pb.NodeStatus]*pb.CellStatus{}, map[string]string{}, FindSlowNodes(cells)
	for _, cell := range cells {
		maps.Copy(zones, cell.Zones)
		for _, node := range cell.Nodes {
			sources[node] = cell
		}
	}
	for _, node := range ListExpectedNodes(cells) {
		view := NodeView{Name: node.Name, Role: node.Role, State: statePresent, Zone: cmp.Or(node.Zone, zones[node.Name]), Slots: node.Slots, Stages: node.Stages}
		if node.State == pb.NodeStatus_STATE_MISSING {
			view.State, view.MissingSince = stateMissing, node.SinceUnixS
		} else if node.State == pb.NodeStatus_STATE_UNSPECIFIED {
			view.State = stateUnknown
		} else if isSlow[node.Name] {
			view.State = stateSlow
		}
		if node.Role != nodelist.RoleGateway {
			view.Partition = fmt.Sprint(sources[node].Partition)
		}
		if node.Role == nodelist.RoleLog {
			view.Note = describeMember(sources[node], node.Name)
		} else if node.State == pb.NodeStatus_STATE_UNREADY {
			view.Note = "handler not ready"
		}
		views = append(views, view)
	}
	return views
}

func describeMember(cell *pb.CellStatus, name string) string {
	if name == cell.Leader {
		return fmt.Sprintf("leads cell %d", cell.Cell)
	}
	for _, member := range cell.Members {
		if member.Name == name && member.Replaces != "" {
			return fmt.Sprintf("is replacing %s in cell %d", member.Replaces, cell.Cell)
		}
	}
	return fmt.Sprintf("cell %d", cell.Cell)
}

func listSpareViews(cells []*pb.CellStatus) (views []NodeView) {
	for _, cell := range cells {
		for _, spare := range cell.Spares {
			if !slices.ContainsFunc(views, func(view NodeView) bool { return view.Name == spare.Name }) {
				note := fmt.Sprintf("replaces a log node after %v", time.Duration(spare.ReplaceAfterUs)*time.Microsecond)
				views = append(views, NodeView{Name: spare.Name, Role: roleSpare, State: statePresent, Zone: spare.Zone, Note: note})
			}
		}
	}
	return views
}

// groupNodes orders the groups by the length of their names first, so that 10 follows 9.
func groupNodes(nodes []NodeView, getName func(NodeView) string) []NodeGroup {
	groups := map[string]NodeGroup{}
	for _, node := range nodes {
		group, exists := groups[getName(node)]
		if !exists {
			group = NodeGroup{Name: getName(node), CountByRole: map[string]int{}}
		}
		switch node.State {
		case stateMissing:
			group.MissingCount++
		case stateUnknown:
			group.UnknownCount++
		default:
			group.CountByRole[node.Role]++
			group.Slots += node.Slots
		}
		if node.State == stateSlow {
			group.SlowCount++
		}
		groups[group.Name] = group
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b NodeGroup) int { return cmp.Or(len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name)) })
}

// listSlowAlerts names a zone if at least two, and most, of its measured nodes are slow. No node measures a gateway or a spare.
func (f Fleet) listSlowAlerts() []Alert {
	var names, zones []string
	for _, node := range f.Nodes {
		if node.State == stateSlow {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	for _, zone := range f.Zones {
		measuredCount := zone.CountByRole[nodelist.RoleLog] + zone.CountByRole[nodelist.RoleDispatcher] + zone.CountByRole[nodelist.RoleWorker]
		if zone.Name != "" && zone.SlowCount >= 2 && 2*zone.SlowCount > measuredCount {
			zones = append(zones, "zone "+zone.Name)
		}
	}
	if len(zones) == 0 {
		zones = names
	}
	return []Alert{{"warning", "Slow: " + joinNames(zones, maxTitleNames), "Work avoids " + joinNames(names, maxDetailWorkers) + ", for slow or intermittent answers."}}
}

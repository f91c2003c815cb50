package dispatch

import (
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/placement"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// This file follows the stages that are added to a running cluster, or removed from it.

// addStages extends the state that is indexed by stage to the length of the table.
func (l *Leader) addStages() {
	for len(l.servedAt) < len(l.table.Chain.Stages) {
		l.servedAt = append(l.servedAt, l.tickedAt)
		for _, h := range l.hosts {
			h.joinedWorkers = append(h.joinedWorkers, 0)
			h.reported.LinkedWorkers = append(h.reported.LinkedWorkers, 0)
			h.reported.Roles = append(h.reported.Roles, wire.ShardRole_SHARD_ROLE_NONE)
		}
		for _, state := range l.coordinator.hosts {
			state.Roles = append(state.Roles, wire.ShardRole_SHARD_ROLE_NONE)
		}
	}
}

func (l *Leader) countRoute(r *Request, difference int) {
	for _, id := range r.Route {
		l.routedCounts[id] += difference
	}
}

// listPlacedStages returns the stages that need shards, in chain order. An inactive one needs them while it has workers. One
// that batches can continue into gets those of its predecessor, so its few requests find slots on the same host.
func (l *Leader) listPlacedStages(hosts []*placement.Host) (stages []placement.Stage) {
	positions := make([]int, len(l.table.Chain.Stages))
	for _, index := range l.table.Order.ListAll() {
		switch previous, isFollower := l.planner.FindSharingPredecessor(index); {
		case l.table.Chain.Stages[index].Inactive && !hasWorkers(hosts, index):
			continue
		case isFollower:
			positions[index] = positions[previous]
			stages[positions[index]].Followers = append(stages[positions[index]].Followers, index)
		default:
			positions[index], stages = len(stages), append(stages, placement.Stage{Index: index})
		}
		stage := &stages[positions[index]]
		stage.SlotFraction = min(stage.SlotFraction+l.planner.GetSlotFraction(index), 1)
	}
	return stages
}

func hasWorkers(hosts []*placement.Host, stageIndex int) bool {
	return slices.ContainsFunc(hosts, func(h *placement.Host) bool { return h.LinkedWorkers[stageIndex] > 0 })
}

// CheckWorkers returns an error if next puts a stage that has no workers on a route.
func (l *Leader) CheckWorkers(next *pb.Chain) error {
	hosts := describeResponsiveHosts(l.hosts)
	for index := range route.FindNewlyRoutedStages(l.table.Chain, next).All() {
		if index >= len(l.table.Chain.Stages) || !hasWorkers(hosts, index) {
			return fmt.Errorf("stage %q has no workers, so it cannot be put on a route; start them, and repeat the change", next.Stages[index].Name)
		}
	}
	return nil
}

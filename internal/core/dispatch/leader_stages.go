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

// addUnits extends the state that is indexed by unit to the length of the table.
func (l *Leader) addUnits() {
	for len(l.servedAt) < len(l.table.Units) {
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

// listPlacedUnits returns the units that need shards, in chain order. An inactive one needs them while it has workers.
func listPlacedUnits(table *route.Table, hosts []*placement.Host) []int {
	return slices.DeleteFunc(table.UnitOrder.ListAll(), func(index int) bool {
		return table.Units[index].Stage.Inactive && !hasWorkers(hosts, index)
	})
}

func hasWorkers(hosts []*placement.Host, unitIndex int) bool {
	return slices.ContainsFunc(hosts, func(h *placement.Host) bool { return h.LinkedWorkers[unitIndex] > 0 })
}

// CheckWorkers returns an error if next puts a stage that has no workers on a route.
func (l *Leader) CheckWorkers(next *pb.Chain) error {
	fused, hosts := route.FuseChain(next), describeResponsiveHosts(l.hosts)
	for index := range route.FindNewlyRoutedStages(l.table.Fused, fused).All() {
		if index >= len(l.table.Units) || !hasWorkers(hosts, index) {
			return fmt.Errorf("stage %q has no workers, so it cannot be put on a route; start them, and repeat the change", fused.Stages[index].Name)
		}
	}
	return nil
}

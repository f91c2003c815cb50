package dispatch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/placement"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// A stage gives up shards once it has had too few workers or too little load for shrinkDelay. Its count of workers also
// drops while they answer late, and its part of shared slots does when traffic starts.
const shrinkDelay = 5 * time.Second

// coordinator gives the hosts their roles. It is not on any request's path. The hosts report
// their roles, so it needs no state of its predecessor, and two coordinators cost only efficiency.
type coordinator struct {
	limits placement.Limits
	// hosts has the roles that each host is to have. It is empty while another leader coordinates.
	hosts map[*host]*placement.Host
	// justifiedAt is, by stage, when it last had enough workers and load for its shards, or this leader began to coordinate.
	justifiedAt map[int]time.Duration
}

// assignRoles returns an event for each stage that an active shard has left.
func (c *coordinator) assignRoles(now time.Duration, table *route.Table, hosts []*host, listStages func([]*placement.Host) []placement.Stage) (events []Event) {
	if len(c.hosts) == 0 {
		c.justifiedAt = map[int]time.Duration{}
	}
	candidates := c.updateHosts(hosts)
	previousShards := c.listActiveShards(table)
	for h, state := range c.hosts {
		if !slices.Contains(hosts, h) {
			delete(c.hosts, h)
		} else if h.status.IsLeaving {
			clear(state.Roles)
		}
	}
	placement.AssignStages(candidates, c.delayShrinking(now, candidates, listStages(candidates)), c.limits)
	for index, shards := range c.listActiveShards(table) {
		var names []string
		for _, h := range shards {
			names = append(names, h.Name)
		}
		for _, h := range previousShards[index] {
			if len(shards) > 0 && !slices.Contains(shards, h) {
				events = append(events, Event{pb.EventKind_EVENT_KIND_MOVE, fmt.Sprintf(
					"stage %s moved from %s to %s: %s", table.Chain.Stages[index].Name, h.Name, strings.Join(names, " and "), c.explainMove(h))})
			}
		}
	}
	return events
}

// delayShrinking sets KeepsShards of stages, and returns them.
func (c *coordinator) delayShrinking(now time.Duration, hosts []*placement.Host, stages []placement.Stage) []placement.Stage {
	for position, stage := range stages {
		if _, isKnown := c.justifiedAt[stage.Index]; !isKnown || !stage.HasTooManyShards(hosts, c.limits) {
			c.justifiedAt[stage.Index] = now
		}
		stages[position].KeepsShards = now < c.justifiedAt[stage.Index]+shrinkDelay
	}
	return stages
}

func (c *coordinator) explainMove(source *host) string {
	switch state := c.hosts[source]; {
	case source.status.IsLeaving:
		return "it is stopping"
	case state == nil:
		return "its link closed"
	case source.isSilent:
		return "it stopped answering"
	case source.meter.IsImpaired():
		return "its answers were slow or intermittent"
	case state.WasFaulty:
		return "a leader or most workers could not reach it"
	}
	return "the load or the CPU steal of the hosts has changed"
}

// updateHosts returns the hosts that can take roles.
func (c *coordinator) updateHosts(hosts []*host) (candidates []*placement.Host) {
	for _, h := range hosts {
		if h.status == nil {
			continue
		}
		state := h.reported
		state.Roles = slices.Clone(cmp.Or(c.hosts[h], &h.reported).Roles)
		c.hosts[h] = &state
		if !h.status.IsLeaving {
			candidates = append(candidates, &state)
		}
	}
	return candidates
}

// listActiveShards returns them by stage, ordered by their links.
func (c *coordinator) listActiveShards(table *route.Table) [][]*host {
	shards := make([][]*host, len(table.Chain.Stages))
	for _, h := range slices.SortedFunc(maps.Keys(c.hosts), func(a, b *host) int { return cmp.Compare(a.link, b.link) }) {
		for index, role := range c.hosts[h].Roles {
			if role == wire.ShardRole_SHARD_ROLE_ACTIVE {
				shards[index] = append(shards[index], h)
			}
		}
	}
	return shards
}

// getAssignment returns nil if h has the roles that it should have.
func (c *coordinator) getAssignment(h *host) *wire.Assignment {
	state := c.hosts[h]
	if state == nil || slices.Equal(state.Roles, h.reported.Roles) {
		return nil
	}
	assignment := &wire.Assignment{}
	for index, role := range state.Roles {
		switch role {
		case wire.ShardRole_SHARD_ROLE_ACTIVE:
			assignment.ActiveStages = append(assignment.ActiveStages, uint32(index))
		case wire.ShardRole_SHARD_ROLE_STANDBY:
			assignment.StandbyStages = append(assignment.StandbyStages, uint32(index))
		case wire.ShardRole_SHARD_ROLE_NONE:
		}
	}
	return assignment
}

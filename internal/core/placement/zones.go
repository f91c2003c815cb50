package placement

import (
	"slices"

	"example.com/vireo/internal/protocol/wire"
)

const (
	// An active shard leaves the zone of another one, but not for a host that has more work: minGain < activeZoneCost < activeCost.
	activeZoneCost = 1.5
	// A standby does no work, so any sound host in another zone is better: leaderCost < standbyZoneCost < recoveredCost.
	standbyZoneCost = 50
	// zoneTieCost selects the zone with the fewest active shards.
	zoneTieCost = 0.001
)

// computeRoleCost adds to computeCost the cost of sharing a zone with active shards of stage. leaving may be nil, and does not count among those.
func (h *Host) computeRoleCost(hosts []*Host, stage int, role wire.ShardRole, leaving *Host) float64 {
	cost := h.computeCost(stage)
	if h.Zone == "" {
		return cost
	}
	count := 0.0
	for _, other := range hosts {
		if other != h && other != leaving && other.Roles[stage] == active && other.Zone == h.Zone {
			count++
		}
	}
	if role == standby {
		return cost + standbyZoneCost*min(count, 1)
	}
	return cost + activeZoneCost*min(count, 1) + zoneTieCost*count
}

// needsStandbyZone reports whether all active shards of stage are in one zone, while another has a host that could be a standby.
func needsStandbyZone(hosts []*Host, stage int) bool {
	index := slices.IndexFunc(hosts, func(h *Host) bool { return h.Roles[stage] == active })
	if index < 0 || hosts[index].Zone == "" {
		return false
	}
	zone := hosts[index].Zone
	return !slices.ContainsFunc(hosts, func(h *Host) bool { return h.Roles[stage] == active && h.Zone != zone }) &&
		slices.ContainsFunc(hosts, func(h *Host) bool { return h.Zone != zone && !h.IsFaulty && !h.WasFaulty && !h.isReserve })
}

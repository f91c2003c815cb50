package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/placement"
	"example.com/vireo/internal/protocol/wire"
)

// This file ranks the shards of each stage, from what the hosts report to this Leader. A roster
// has no version and no authority: each cell's items go where that cell's leader gets answers.

// The ranks of a shard. One that most workers have a link to adds rankWellLinked.
const (
	rankIdleStandby = 1 + iota
	rankServingStandby
	rankActive
	rankWellLinked
)

// updateRoster sends the items of a stage that has had no usable shard for faultDelay to any
// host that its workers reach. The coordinator may not see what keeps them from this cell.
func (l *Leader) updateRoster(now time.Duration) {
	roster, responsive := &wire.Roster{}, describeResponsiveHosts(l.hosts)
	for index := range l.table.Units {
		isUsable := func(h *host) bool { return h.isResponsive() && !h.status.IsLeaving }
		isWellLinked := func(h *host) bool { return isUsable(h) && placement.IsWellLinked(responsive, &h.reported, index) }
		if slices.ContainsFunc(l.hosts, func(h *host) bool { return isWellLinked(h) && h.getRoleRank(index) > 0 }) {
			l.servedAt[index] = now
		}
		isUnserved := now-l.servedAt[index] >= faultDelay
		for _, h := range l.hosts {
			rank := h.getRoleRank(index)
			switch {
			case rank == 0 && (!isUnserved || !isWellLinked(h)):
				continue
			case !isUsable(h), rank < rankServingStandby && now < l.joinedAt:
				rank = 0
			case isWellLinked(h):
				rank += rankWellLinked
			}
			roster.Shards = append(roster.Shards, &wire.Shard{Stage: l.table.GetUnitID(index), Address: h.Address, Rank: rank})
		}
	}
	if !slices.EqualFunc(roster.Shards, l.roster.GetShards(), isSameShard) {
		l.roster = roster
		l.router.shards.SetRosters(roster)
		if l.hasStrandedQueue(roster) {
			l.restartInventory(now)
		}
	}
}

// hasStrandedQueue reports whether a host has a queue and an active shard that few workers reach, while another shard of
// that stage is well linked. If the host does not reach that shard, it leaves its queue to an inventory.
func (l *Leader) hasStrandedQueue(roster *wire.Roster) bool {
	return slices.ContainsFunc(roster.Shards, func(shard *wire.Shard) bool {
		isAlternative := func(other *wire.Shard) bool { return other.Stage == shard.Stage && other.Rank >= rankWellLinked }
		return shard.Rank == rankActive && l.findHost(shard.Address).hasQueue && slices.ContainsFunc(roster.Shards, isAlternative)
	})
}

func isSameShard(a, b *wire.Shard) bool {
	return a.Stage == b.Stage && a.Address == b.Address && a.Rank == b.Rank
}

func (h *host) getRoleRank(unitIndex int) uint32 {
	switch role := h.reported.Roles[unitIndex]; {
	case role == wire.ShardRole_SHARD_ROLE_NONE:
		return 0
	case role == wire.ShardRole_SHARD_ROLE_ACTIVE:
		return rankActive
	case h.joinedWorkers[unitIndex] > 0:
		return rankServingStandby
	}
	return rankIdleStandby
}

func describeResponsiveHosts(hosts []*host) (responsive []*placement.Host) {
	for _, h := range hosts {
		if h.isResponsive() {
			responsive = append(responsive, &h.reported)
		}
	}
	return responsive
}

// ListStageStatus describes the stages, which all cells share. The counters start with the term.
func (l *Leader) ListStageStatus() []*pb.StageStatus {
	statuses := l.planner.Stats()
	for index, status := range statuses {
		status.ReservationShortfall = l.admission.GetReservationShortfall(index)
		unit := l.table.Units[index]
		status.Position, status.Inactive, status.UnfinishedRequests = unit.Stage.Position, unit.Stage.Inactive, uint64(l.routedCounts[unit.First])
		status.Held = unit.Stage.Held
		var bestKey []uint32
		for _, h := range l.hosts {
			workerCount, rank := uint32(h.joinedWorkers[index]), h.getRoleRank(index)
			if workerCount == 0 && rank == 0 {
				continue
			}
			shard := &pb.ShardStatus{Name: h.Name, IsActive: rank == rankActive, IsResponsive: h.isResponsive(), Workers: workerCount}
			shard.Canary = findCanaryStatus(h.status.GetStages(), l.table.GetUnitID(index))
			status.Shards = append(status.Shards, shard)
			if key := []uint32{workerCount, rank}; shard.IsResponsive && slices.Compare(key, bestKey) > 0 {
				status.Dispatcher, bestKey = h.Name, key
			}
		}
	}
	return statuses
}

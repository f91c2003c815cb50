package dispatch

import (
	"hash/crc64"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/placement"
	"example.com/vireo/internal/protocol/wire"
)

// This file ranks the shards of each stage, from what the hosts report to this Leader. Each cell's items go where
// its own leader gets answers. A host has one roster, from the lowest cell that it hears: the coordinator, except in a partition.

// The ranks of a shard. One that hears every cell adds rankHearsAllCells, and one that most workers have a link to rankWellLinked.
const (
	rankIdleStandby = 1 + iota
	rankServingStandby
	rankActive
	rankHearsAllCells
	rankWellLinked = 2 * rankHearsAllCells
)

const (
	// maxFallbackHosts bounds the handshakes that a stage without a usable shard causes, since its workers dial each listed host.
	maxFallbackHosts = 2
	// After joinedAt, a new leader waits up to shardJoinTime for the hosts of its predecessor's roster.
	shardJoinTime = 400 * time.Millisecond
)

// knowsShards reports whether a host that is missing may be taken for lost. Until then all keep their roles and their roster.
func (l *Leader) knowsShards(now time.Duration) bool {
	if now < l.joinedAt || now >= l.joinedAt+shardJoinTime {
		return now >= l.joinedAt
	}
	var shardCount, expectedCount uint32
	for _, h := range l.hosts {
		expectedCount = max(expectedCount, h.status.GetRosterHostCount())
		if h.hasRole() {
			shardCount++
		}
	}
	return shardCount >= expectedCount
}

// needsRoster reports whether h follows this leader's roster, and has another version.
func (l *Leader) needsRoster(now time.Duration, h *host) bool {
	return h.status != nil && l.roster != nil && int(h.status.LowestCell) == l.config.Cell && h.status.RosterVersion != l.roster.Version && l.knowsShards(now)
}

func (l *Leader) updateRoster(now time.Duration) {
	roster, responsive := &wire.Roster{}, describeResponsiveHosts(l.hosts)
	for index := range l.table.Chain.Stages {
		roster.Shards = append(roster.Shards, l.rankShards(now, index, responsive)...)
	}
	if slices.EqualFunc(roster.Shards, l.roster.GetShards(), isSameShard) {
		return
	}
	encoded, _ := roster.MarshalVT() // it fails only for a buffer that is too small
	roster.Version = crc64.Checksum(encoded, crc64.MakeTable(crc64.ISO)) | 1
	l.roster = roster
	l.router.shards.SetRoster(roster)
	if l.hasStrandedQueue(roster) {
		l.restartInventory(now)
	}
}

// rankShards adds hosts that the workers reach if the stage has had no usable shard for faultDelay.
// The coordinator may not see what keeps the shards from this cell.
func (l *Leader) rankShards(now time.Duration, stageIndex int, responsive []*placement.Host) (shards []*wire.Shard) {
	workerCount := placement.CountWorkers(responsive, stageIndex)
	isUsable := func(h *host) bool { return h.isResponsive() && !h.status.IsLeaving }
	isWellLinked := func(h *host) bool { return isUsable(h) && h.reported.HasMostWorkers(stageIndex, workerCount) }
	isServing := func(h *host) bool {
		return h.getRoleRank(stageIndex) > 0 && (isWellLinked(h) || isUsable(h) && now < h.gainedWorkerAt+linkingTime)
	}
	if slices.ContainsFunc(l.hosts, isServing) {
		l.servedAt[stageIndex] = now
	}
	// An impaired shard is like a lost one, unless no other can serve as well.
	hasSoundShard := now >= l.joinedAt && slices.ContainsFunc(l.hosts, func(h *host) bool {
		return h.getRoleRank(stageIndex) > 0 && isWellLinked(h) && !h.meter.IsImpaired() && now-h.heardAllCellsAt < lastingDefectTime
	})
	fallbackCount := 0
	for _, h := range l.hosts {
		rank := h.getRoleRank(stageIndex)
		if rank == 0 {
			if now-l.servedAt[stageIndex] < faultDelay || fallbackCount == maxFallbackHosts || !isWellLinked(h) {
				continue
			}
			fallbackCount++
		}
		shard := &wire.Shard{Stage: uint32(stageIndex), Address: h.Address, Zone: h.Zone}
		shards = append(shards, shard)
		if !isUsable(h) || hasSoundShard && h.meter.IsImpaired() || rank < rankServingStandby && now < l.joinedAt {
			continue
		}
		shard.Rank = rank
		if now-h.heardAllCellsAt < lastingDefectTime {
			shard.Rank += rankHearsAllCells
		}
		if isWellLinked(h) {
			shard.Rank += rankWellLinked
		}
	}
	return shards
}

// hasStrandedQueue reports whether a host has a queue and an active shard that few workers reach, while another shard of
// that stage is well linked. If the host does not reach that shard, it leaves its queue to an inventory.
func (l *Leader) hasStrandedQueue(roster *wire.Roster) bool {
	return slices.ContainsFunc(roster.Shards, func(shard *wire.Shard) bool {
		isAlternative := func(other *wire.Shard) bool { return other.Stage == shard.Stage && other.Rank >= rankWellLinked }
		return shard.Rank&^rankHearsAllCells == rankActive && l.findHost(shard.Address).hasQueue && slices.ContainsFunc(roster.Shards, isAlternative)
	})
}

func isSameShard(a, b *wire.Shard) bool {
	return a.Stage == b.Stage && a.Address == b.Address && a.Rank == b.Rank && a.Zone == b.Zone
}

func (h *host) getRoleRank(stageIndex int) uint32 {
	switch role := h.reported.Roles[stageIndex]; {
	case role == wire.ShardRole_SHARD_ROLE_NONE:
		return 0
	case role == wire.ShardRole_SHARD_ROLE_ACTIVE:
		return rankActive
	case h.joinedWorkers[stageIndex] > 0:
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

// ListMachines describes the workers with several stages.
func (l *Leader) ListMachines() []*pb.MachineGroup { return l.planner.ListMachines() }

// ListQuotas describes the resources that are short.
func (l *Leader) ListQuotas() []*pb.Quota { return l.admission.ListQuotas() }

// DescribeStreamLimit returns nil if admission has no limit for the stream at index alone.
func (l *Leader) DescribeStreamLimit(index int) *pb.StreamLimit {
	return l.admission.DescribeStreamLimit(index)
}

// ListStageStatus describes the stages, which all cells share. The counters start with the term.
func (l *Leader) ListStageStatus() []*pb.StageStatus {
	statuses := l.planner.Stats()
	for index, status := range statuses {
		status.ReservationShortfall = l.admission.GetReservationShortfall(index)
		stage := l.table.Chain.Stages[index]
		status.Position, status.Inactive, status.UnfinishedRequests = stage.Position, stage.Inactive, uint64(l.routedCounts[index])+l.countWaitingAtStage(index, nil)
		status.Held, status.GuestWorkers = stage.Held, l.countGuestSlots(index)
		var bestKey []uint32
		for _, h := range l.hosts {
			workerCount, rank := uint32(h.joinedWorkers[index]), h.getRoleRank(index)
			if workerCount == 0 && rank == 0 {
				continue
			}
			shard := &pb.ShardStatus{Name: h.Name, IsActive: rank == rankActive, IsResponsive: h.isResponsive(), Workers: workerCount}
			shard.Canary = findCanaryStatus(h.status.GetStages(), uint32(index))
			status.Shards = append(status.Shards, shard)
			if key := []uint32{workerCount, rank}; shard.IsResponsive && slices.Compare(key, bestKey) > 0 {
				status.Dispatcher, bestKey = h.Name, key
			}
		}
	}
	return statuses
}

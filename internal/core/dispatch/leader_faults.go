package dispatch

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/impairment"
	"example.com/vireo/internal/core/placement"
	"example.com/vireo/internal/protocol/wire"
)

// This file decides which hosts are faulty. Every leader does that, so the next coordinator already knows.

const (
	// A host is faulty once it has had a defect for faultDelay. Senders avoid it long before that, so
	// replacing it only restores the redundancy. It is a last resort for faultMemory afterwards.
	faultDelay  = 1500 * time.Millisecond
	faultMemory = 20 * time.Second
	// A host that answers is faulty too if senders would avoid it for another maxAvoidedTime.
	maxAvoidedTime = 4500 * time.Millisecond
	// If over a third of the hosts, and at least minCommonDefectCount, have had a lasting defect within commonDefectWindow, those
	// probably have a common cause, such as a lack of CPU. The handshakes that follow a move would add to that.
	// So a defect then counts after commonFaultDelay, and roles move only for a stage that has lost all its shards.
	minCommonDefectCount                 = 3
	commonDefectWindow, commonFaultDelay = 3 * time.Second, 5 * time.Second
	// The hosts greet a new leader at different times, so a defect is lasting only after lastingDefectTime.
	lastingDefectTime = 250 * time.Millisecond
	// The log nodes leave the reserve once no dedicated host has heard every cell for reserveDelay. They may reach the
	// missing one, and a forced recovery of it learns from their dials which cells are running.
	reserveDelay = 500 * time.Millisecond
	// A host that has gained a worker within linkingTime is not cut off from the others, which may still be starting.
	linkingTime = 500 * time.Millisecond
)

// hostHealth has the last times at which a host had no defect, had a lasting one, was faulty, and gained a worker.
type hostHealth struct {
	soundAt, impairedAt, faultyAt, gainedWorkerAt time.Duration
	// The host last heard as many cells as any other at heardAllCellsAt, and every cell of the partition at heardPartitionAt.
	heardAllCellsAt, heardPartitionAt time.Duration
}

func newHostHealth(now time.Duration) hostHealth {
	return hostHealth{soundAt: now, impairedAt: -Never, faultyAt: -Never, gainedWorkerAt: -Never, heardAllCellsAt: now, heardPartitionAt: now}
}

// reviewHostLinks finds the impaired hosts. The one in this process has no link to measure.
func (l *Leader) reviewHostLinks(now time.Duration) {
	meters := make([]*impairment.Meter, 0, len(l.hosts))
	for _, h := range l.hosts {
		if h.isSilent {
			h.meter.RecordSilence(now - h.awaitedAt)
		}
		if h.Address != l.ownAddress {
			meters = append(meters, &h.meter)
		}
	}
	l.impairments.Review(now, meters)
}

// detectFaults sets IsFaulty and WasFaulty of the hosts that have answered, and hasDedicatedHosts.
// It reports whether their defects seem to have a common cause.
func (l *Leader) detectFaults(now time.Duration) (hasCommonDefect bool) {
	hosts := slices.DeleteFunc(slices.Clone(l.hosts), func(h *host) bool { return h.status == nil })
	responsive := describeResponsiveHosts(hosts)
	var cellCount uint32
	for _, h := range hosts {
		if h.isResponsive() {
			cellCount = max(cellCount, h.status.CellCount)
		}
	}
	for _, h := range hosts {
		if h.status.CellCount >= cellCount || l.isReserve(h) {
			h.heardAllCellsAt = now
		}
		if int(h.status.CellCount) >= l.config.CellCount {
			h.heardPartitionAt = now
		}
		if h.isResponsive() && h.heardAllCellsAt == now && !h.lacksWorkerLinks(now, responsive) {
			h.soundAt = now
		} else if now-h.soundAt >= lastingDefectTime {
			h.impairedAt = now
		}
	}
	defectCount := 0
	for _, h := range hosts {
		if now-h.impairedAt < commonDefectWindow {
			defectCount++
		}
	}
	hasCommonDefect = defectCount >= minCommonDefectCount && 3*defectCount > len(hosts)
	delay := faultDelay
	if hasCommonDefect {
		delay = commonFaultDelay
	}
	var candidates []*placement.Host
	for _, h := range hosts {
		h.reported.IsFaulty = now-h.soundAt >= delay || h.reported.IsFaulty && h.soundAt < now || h.isResponsive() && h.meter.GetHoldTime(now) >= maxAvoidedTime
		if h.reported.IsFaulty {
			h.faultyAt = now
		}
		h.reported.WasFaulty = now < h.faultyAt+faultMemory
		h.reported.IsSuspect = h.meter.IsSuspect()
		if !h.status.IsLeaving {
			candidates = append(candidates, &h.reported)
		}
	}
	hearsPartition := func(h *host) bool { return h.IsDedicated && now-h.heardPartitionAt < reserveDelay }
	l.hasDedicatedHosts = slices.ContainsFunc(hosts, hearsPartition) &&
		placement.HasEnoughDedicatedHosts(candidates, len(l.listPlacedStages(candidates)))
	return hasCommonDefect
}

// discardDefects follows a stall of this leader, whose reports are then old. The cause of that stall may be common to the hosts.
func (l *Leader) discardDefects(now time.Duration) {
	for _, h := range l.hosts {
		h.impairedAt = now
		if !h.reported.IsFaulty {
			h.soundAt = now
		}
	}
	for index, servedAt := range l.servedAt {
		if l.tickedAt-servedAt < faultDelay {
			l.servedAt[index] = now
		}
	}
}

// isReserve reports whether h is a log node that has no links to other cells.
func (l *Leader) isReserve(h *host) bool {
	return l.hasDedicatedHosts && !h.IsDedicated && !h.hasRole()
}

// hasUnplacedStage reports whether some stage has only shards that are faulty or stopping.
func (l *Leader) hasUnplacedStage() bool {
	return slices.ContainsFunc(l.listPlacedStages(describeResponsiveHosts(l.hosts)), func(stage placement.Stage) bool {
		return !slices.ContainsFunc(l.hosts, func(h *host) bool {
			return h.getRoleRank(stage.Index) > 0 && !h.reported.IsFaulty && !h.status.IsLeaving
		})
	})
}

func (h *host) hasRole() bool {
	return slices.ContainsFunc(h.reported.Roles, func(role wire.ShardRole) bool { return role != wire.ShardRole_SHARD_ROLE_NONE })
}

// lacksWorkerLinks reports whether most workers of one of the host's stages do not reach it.
func (h *host) lacksWorkerLinks(now time.Duration, responsive []*placement.Host) bool {
	if now < h.gainedWorkerAt+linkingTime {
		return false
	}
	for index, role := range h.reported.Roles {
		if role != wire.ShardRole_SHARD_ROLE_NONE && !placement.IsWellLinked(responsive, &h.reported, index) {
			return true
		}
	}
	return false
}

package dispatch

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/placement"
	"example.com/vireo/internal/protocol/wire"
)

// This file decides which hosts are faulty. Every leader does that, so the next coordinator already knows.

const (
	// A host is faulty once it has had a defect for faultDelay. Senders avoid it long before that, so
	// replacing it only restores the redundancy. It is a last resort for faultMemory afterwards.
	faultDelay  = 1500 * time.Millisecond
	faultMemory = 20 * time.Second
	// Defects of over a third of the hosts, and of at least minCommonDefectCount, probably have a common cause, such as
	// a lack of CPU. The handshakes that follow a move would add to that, so such defects count after commonFaultDelay.
	minCommonDefectCount = 3
	commonFaultDelay     = 5 * time.Second
	// The hosts greet a new leader at different times, so one that lacks a cell keeps its rank for missingCellDelay.
	missingCellDelay = 250 * time.Millisecond
	// A host that has gained a worker within linkingTime is not cut off from the others, which may still be starting.
	linkingTime = 500 * time.Millisecond
)

// hostHealth has the last times at which a host had no defect, was faulty, heard as many cells as any other, and gained a worker.
type hostHealth struct{ soundAt, faultyAt, heardAllCellsAt, gainedWorkerAt time.Duration }

func newHostHealth(now time.Duration) hostHealth {
	return hostHealth{soundAt: now, faultyAt: -Never, heardAllCellsAt: now, gainedWorkerAt: -Never}
}

// detectFaults sets IsFaulty and WasFaulty of the hosts that have answered, and hasDedicatedHosts.
func (l *Leader) detectFaults(now time.Duration) {
	hosts := slices.DeleteFunc(slices.Clone(l.hosts), func(h *host) bool { return h.status == nil })
	responsive := describeResponsiveHosts(hosts)
	var cellCount uint32
	for _, h := range hosts {
		if h.isResponsive() {
			cellCount = max(cellCount, h.status.CellCount)
		}
	}
	defectCount := 0
	for _, h := range hosts {
		isReserve := l.hasDedicatedHosts && !h.IsDedicated && !h.hasRole() // it has no links to other cells
		if h.status.CellCount >= cellCount || isReserve {
			h.heardAllCellsAt = now
		}
		if h.isResponsive() && h.heardAllCellsAt == now && !h.lacksWorkerLinks(now, responsive) {
			h.soundAt = now
		} else {
			defectCount++
		}
	}
	delay := faultDelay
	if defectCount >= minCommonDefectCount && 3*defectCount > len(hosts) {
		delay = commonFaultDelay
	}
	var candidates []*placement.Host
	for _, h := range hosts {
		h.reported.IsFaulty = now-h.soundAt >= delay || h.reported.IsFaulty && h.soundAt < now
		if h.reported.IsFaulty {
			h.faultyAt = now
		}
		h.reported.WasFaulty = now < h.faultyAt+faultMemory
		if !h.status.IsLeaving {
			candidates = append(candidates, &h.reported)
		}
	}
	l.hasDedicatedHosts = placement.HasEnoughDedicatedHosts(candidates, len(listPlacedUnits(l.table, candidates)))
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

package cell

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog/logpb"
)

// This file keeps backlogs from taking the disk space that other streams need. A backlog whose outcomes are
// larger than its accepts stops while twice the reserve is free, since the cell refuses all streams at the reserve.

// finalGrowthDivisor lets a backlog finish regardless if it adds at most that part of the reserve. Its stream accepts nothing meanwhile.
const finalGrowthDivisor = 8

// backgroundDisk describes the disks of a majority.
type backgroundDisk struct {
	// spareBytes is the free space beyond reservedBytes. It includes the Raft log, which a nearly full node truncates.
	spareBytes, reservedBytes int64
	// growthBytes is what backlogs may add, beyond the outputs of the unfinished requests.
	growthBytes       int64
	measureAt, warnAt time.Duration
}

func (d *backgroundDisk) isShort() bool { return d.spareBytes < d.reservedBytes/4 }

func (d *backgroundDisk) isStalledBy(growth ledger.QueueGrowth) bool {
	return growth.TotalBytes > 0 && d.growthBytes < growth.StartBytes
}

func (d *backgroundDisk) countAllowedStarts(growth ledger.QueueGrowth) int {
	if growth.TotalBytes <= d.reservedBytes/finalGrowthDivisor {
		return math.MaxInt32
	}
	return int(min(max(d.growthBytes/growth.StartBytes, 0), math.MaxInt32))
}

func (l *leader) measureSpareDisk() {
	d, store := &l.background.disk, l.node.ledger
	if l.now < d.measureAt {
		return
	}
	spaces := l.node.log.ListDiskSpaces().Active
	if len(spaces) == 0 {
		spaces = []*logpb.DiskSpace{store.GetDiskSpace()}
	}
	d.spareBytes, d.reservedBytes = store.GetKeptSpace().CountSpareBytes(findLowerMedian(spaces, func(space *logpb.DiskSpace) int64 {
		return space.GetFreeBytes() + space.GetReclaimableBytes()
	}))
	d.growthBytes = findLowerMedian(spaces, (*logpb.DiskSpace).GetFreeBytes) - 2*d.reservedBytes - store.GetBacklogBytes()
	d.measureAt = l.now + diskUpdateInterval
}

// fitStartLimits lowers limits to the requests whose outcomes have room.
func (l *leader) fitStartLimits(limits []dispatch.StartLimit) []dispatch.StartLimit {
	d := &l.background.disk
	for index := range limits {
		limit := &limits[index]
		stream := l.chain.Streams[limit.Stream].Name
		growth := l.node.ledger.EstimateQueueGrowth(stream)
		limit.Count = min(limit.Count, d.countAllowedStarts(growth))
		if limit.Count == 0 && l.now >= d.warnAt {
			d.warnAt = l.now + diskWarningInterval
			l.node.logger.Warn("a backlog waits until the disk has room for its outcomes; enlarge the disk, let outcomes expire, or cancel the backlog",
				"stream", stream, "needed_bytes", growth.TotalBytes)
		}
	}
	return slices.DeleteFunc(limits, func(limit dispatch.StartLimit) bool { return limit.Count == 0 })
}

package cell

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
)

const (
	// diskUpdateInterval is that of the members' measurements. Meanwhile dispatch.Leader deducts the outputs itself.
	diskUpdateInterval  = 10 * time.Millisecond
	diskWarningInterval = time.Minute
	// maxCommitTotalCount covers more than 40 s of entries that are not full.
	maxCommitTotalCount = 1 << 16
)

// commitTotal is the size of a term's entries up to index.
type commitTotal struct {
	index     uint64
	sizeBytes int64
}

// diskAccount deducts from each member's measured disk space the entries that the measurement does not include.
type diskAccount struct {
	// totals is ordered by index. A measurement before the first counts as taken at it.
	totals           []commitTotal
	updateAt, warnAt time.Duration
	// keptWarnAt is warnAt for streams whose kept failures have reached their share.
	keptWarnAt time.Duration
	// warnedCount is the number of denied claims at the last warning.
	warnedCount uint64
	// isFull is the last result of isComparableDiskFull.
	isFull bool
	// acceptBytes is the space for new interactive requests until the next update. It is unlimited before the first.
	acceptBytes int64
}

// claimAcceptSpace covers the requests that gateways admit before they learn that the disks are full.
func (a *diskAccount) claimAcceptSpace(r *request) bool {
	sizeBytes := dispatch.DiskBytesPerLoggedByte * int64(len(r.Accept))
	if a.updateAt > 0 && sizeBytes > a.acceptBytes {
		return false
	}
	a.acceptBytes -= sizeBytes
	return true
}

func (a *diskAccount) recordCommit(index uint64, entryBytes int) {
	if len(a.totals) == 0 {
		a.totals = []commitTotal{{}}
	}
	a.totals = append(a.totals, commitTotal{index, a.totals[len(a.totals)-1].sizeBytes + int64(entryBytes)})
	a.totals = a.totals[max(len(a.totals)-maxCommitTotalCount, 0):]
}

// computeMemberFreeBytes returns what remains of space at least, once the term's proposedBytes are stored.
func (a *diskAccount) computeMemberFreeBytes(space *logpb.DiskSpace, proposedBytes int64) int64 {
	if len(a.totals) > 0 {
		count := sort.Search(len(a.totals), func(i int) bool { return a.totals[i].index > space.Index })
		proposedBytes -= a.totals[max(count-1, 0)].sizeBytes
	}
	return space.FreeBytes - dispatch.DiskBytesPerLoggedByte*proposedBytes
}

// computeFreeBytes returns the space of a majority of spaces.Active, which must not be empty. Members truncate their logs and delete
// expired files at different times, so one that has less counts too if that explains the difference. One with a smaller disk does not hold up the cell.
func (a *diskAccount) computeFreeBytes(spaces replica.DiskSpaces, proposedBytes, marginBytes int64) int64 {
	computeMemberBytes := func(space *logpb.DiskSpace) int64 { return a.computeMemberFreeBytes(space, proposedBytes) }
	majorityBytes := findLowerMedian(spaces.Active, computeMemberBytes)
	freeBytes := majorityBytes
	for _, space := range slices.Concat(spaces.Active, spaces.Silent) {
		if memberBytes := computeMemberBytes(space); memberBytes+space.ReclaimableBytes >= majorityBytes {
			freeBytes = min(freeBytes, memberBytes)
		}
	}
	minCapacityBytes := computeMinCapacityBytes(spaces, marginBytes)
	// A member that is catching up frees space as it goes, so its lag alone must not hold up the cell.
	maxDeductedBytes := findLowerMedian(spaces.Active, func(space *logpb.DiskSpace) int64 { return space.FreeBytes - computeMemberBytes(space) }) + marginBytes
	for _, space := range spaces.Active {
		if space.CapacityBytes > minCapacityBytes {
			freeBytes = min(freeBytes, max(computeMemberBytes(space), space.FreeBytes-maxDeductedBytes))
		}
	}
	return freeBytes
}

// computeAcceptBytes returns the space above marginBytes for new requests. An output can wait for a member that
// has just failed or is catching up, but a request would be refused. So no member counts as behind the majority.
func (a *diskAccount) computeAcceptBytes(active []*logpb.DiskSpace, proposedBytes, marginBytes int64) int64 {
	majorityIndex := uint64(findLowerMedian(active, func(space *logpb.DiskSpace) int64 { return int64(space.Index) }))
	var spaces replica.DiskSpaces
	for _, space := range active {
		space = proto.CloneOf(space)
		space.Index = max(space.Index, majorityIndex)
		spaces.Active = append(spaces.Active, space)
	}
	return a.computeFreeBytes(spaces, proposedBytes, marginBytes) - marginBytes
}

// limitMarginBytes caps leaderMarginBytes at the margin of a majority, whose smaller disks may never have more free space.
func limitMarginBytes(spaces replica.DiskSpaces, leaderMarginBytes int64) int64 {
	if len(spaces.Active) == 0 {
		return leaderMarginBytes
	}
	return min(leaderMarginBytes, findLowerMedian(spaces.Active, func(space *logpb.DiskSpace) int64 { return cmp.Or(space.MarginBytes, leaderMarginBytes) }))
}

// computeMinCapacityBytes returns the capacity above which a member's disk limits the outputs.
func computeMinCapacityBytes(spaces replica.DiskSpaces, marginBytes int64) int64 {
	return findLowerMedian(spaces.Active, (*logpb.DiskSpace).GetCapacityBytes) - marginBytes
}

// isComparableDiskFull reports whether a disk that limits the outputs has no room for those of new requests. It is
// at most marginBytes smaller than the majority's, whose own reserve therefore covers the rest of backlogBytes.
func isComparableDiskFull(spaces replica.DiskSpaces, marginBytes, backlogBytes int64) bool {
	minCapacityBytes := computeMinCapacityBytes(spaces, marginBytes)
	return slices.ContainsFunc(spaces.Active, func(space *logpb.DiskSpace) bool {
		return space.CapacityBytes > minCapacityBytes && space.FreeBytes < marginBytes+min(backlogBytes, marginBytes)
	})
}

func findLowerMedian(spaces []*logpb.DiskSpace, getValue func(*logpb.DiskSpace) int64) int64 {
	var values []int64
	for _, space := range spaces {
		values = append(values, getValue(space))
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// countUnmeasuredBytes returns the most that computeMemberFreeBytes deducts for any member.
func (a *diskAccount) countUnmeasuredBytes(spaces replica.DiskSpaces, proposedBytes int64) (sizeBytes int64) {
	for _, space := range slices.Concat(spaces.Active, spaces.Silent) {
		sizeBytes = max(sizeBytes, space.FreeBytes-a.computeMemberFreeBytes(space, proposedBytes))
	}
	return sizeBytes
}

// claimParkingSpace reports whether the records that change parks fit on the disk, beside the outputs of the accepted requests.
// A record past its retention, as in a replay, goes before those outputs: parking only moves it, and lets the feed free the later ones.
func (l *leader) claimParkingSpace(change *wire.SinkChange) bool {
	if len(change.Parked) == 0 {
		return true
	}
	marginBytes := limitMarginBytes(l.node.log.ListDiskSpaces(), l.node.ledger.GetDiskMarginBytes())
	if pb.IsParkedFeed(change.Stream) || change.Parked[0].Offset < l.node.ledger.GetFeedStatus(change.Stream).ExpiredOffset {
		marginBytes /= 2
	} else {
		marginBytes += l.node.ledger.GetBacklogBytes()
	}
	return l.core.ClaimLogSpace(change.SizeVT(), marginBytes)
}

// isStorageFull reports whether the cell refuses new requests as storage_full.
func (l *leader) isStorageFull() bool { return l.disk.isFull || l.node.log.IsStorageFull() }

// updateDiskBudget requires that all records of the core are in proposals.
func (l *leader) updateDiskBudget() {
	account, spaces := &l.disk, l.node.log.ListDiskSpaces()
	if l.now < account.updateAt || len(spaces.Active) == 0 {
		return
	}
	account.updateAt = l.now + diskUpdateInterval
	marginBytes := limitMarginBytes(spaces, l.node.ledger.GetDiskMarginBytes())
	freeBytes := account.computeFreeBytes(spaces, l.proposals.totalBytes, marginBytes)
	account.isFull = isComparableDiskFull(spaces, marginBytes, l.node.ledger.GetBacklogBytes())
	account.acceptBytes = account.computeAcceptBytes(spaces.Active, l.proposals.totalBytes, marginBytes)
	l.core.SetDiskSpace(freeBytes, marginBytes)
	l.core.SetUnmeasuredDiskBytes(account.countUnmeasuredBytes(spaces, l.proposals.totalBytes))
	if deniedCount := l.core.CountDeniedDiskClaims(); deniedCount > account.warnedCount && l.now >= account.warnAt {
		account.warnedCount, account.warnAt = deniedCount, l.now+diskWarningInterval
		l.node.logger.Warn("outputs of accepted requests, or outcomes that a sink parks, wait until the disk has room; enlarge it, or let outcomes expire",
			"free_bytes", freeBytes, "unfinished_requests", l.core.CountUnfinishedRequests())
	}
}

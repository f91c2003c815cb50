package admission

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// BackgroundOverheadBytes is charged for each background request besides its payload.
const BackgroundOverheadBytes = 1024

// CauseIngestion refuses background requests that arrive faster than the cell may write them.
const CauseIngestion Cause = "background requests arrive faster than the log nodes store them; send fewer at a time"

// admitBackground needs neither workers nor time. The leader checks the space on disk.
func (g *Gate) admitBackground(now time.Duration, request *Request) (wire.AdmissionKind, Refusal) {
	switch {
	case g.grant == nil || now-g.grantBase.createdAt > grantLifetime:
		return 0, Refusal{Code: pb.CodeUnavailable}
	case g.grant.RefusalCode == pb.CodeStorageFull:
		return 0, Refusal{Code: pb.CodeStorageFull}
	case g.chain.Streams[request.Stream].IsPaused():
		return 0, Refusal{Code: pb.CodeStreamPaused}
	}
	g.needsByteCredit = true
	if g.usage.backgroundBytes-g.grantBase.usage.backgroundBytes >= g.grant.BackgroundBytes {
		return 0, newOverloadRefusal(CauseIngestion)
	}
	g.usage.backgroundBytes += int64(request.PayloadBytes) + BackgroundOverheadBytes
	return wire.AdmissionKind_ADMISSION_KIND_BACKGROUND, Refusal{}
}

// sumOtherStartUsages lets the leader of a cell with a backlog use the part of max_rate that the other cells leave.
func (g *Gate) sumOtherStartUsages(now time.Duration) (sums []*wire.StartUsage) {
	for _, own := range g.grant.GetStartUsages() {
		if own.BacklogCount == 0 {
			continue
		}
		sum := &wire.StartUsage{Stream: own.Stream}
		for _, pool := range g.set.pools {
			for _, other := range pool.gates {
				if other != g && other.grant != nil && now-other.grantBase.createdAt <= grantLifetime {
					addStartUsage(sum, other.grant.StartUsages)
				}
			}
		}
		sums = append(sums, sum)
	}
	return sums
}

// addStartUsage adds one cell, which has usages.
func addStartUsage(sum *wire.StartUsage, usages []*wire.StartUsage) {
	sum.CellCount++
	if index := slices.IndexFunc(usages, func(usage *wire.StartUsage) bool { return usage.Stream == sum.Stream }); index >= 0 {
		sum.BacklogCount += usages[index].BacklogCount
		sum.Rate += usages[index].Rate
	}
}

package dispatch

import (
	"math"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// This file keeps the outputs of accepted requests within the disk space of the log nodes. A report that does
// not fit is dropped, as if it were lost. An inventory sends its request again once a report of that size fits.

const (
	// DiskBytesPerLoggedByte covers the worst case, an effect in a checkpoint: the log, the feed and two state files.
	DiskBytesPerLoggedByte = 4
	// Outputs up to smallOutputBytes are always logged. That much space is kept for each unfinished request.
	smallOutputBytes = 1 << 10
	// intentBytes is kept for each open intent, because its stage cannot run again.
	intentBytes = DiskBytesPerLoggedByte * pb.MaxPayloadBytes
)

// diskBudget is unlimited until isMeasured.
type diskBudget struct {
	isMeasured             bool
	freeBytes, marginBytes int64
	// intentCount is the number of unfinished requests with an open intent.
	intentCount int64
	deniedCount uint64
}

// diskClaim asks for sizeBytes, after which marginBytes must remain free. The zero claim always fits.
type diskClaim struct{ sizeBytes, marginBytes int64 }

func (c diskClaim) fitsIn(freeBytes int64) bool {
	return c.sizeBytes == 0 || c.sizeBytes+c.marginBytes <= freeBytes
}

// SetDiskSpace takes the space that remains after all records that TakeOutput has returned.
// A report is logged if it leaves marginBytes, and may be logged if it leaves a third of that.
func (l *Leader) SetDiskSpace(freeBytes, marginBytes int64) {
	l.disk.isMeasured, l.disk.freeBytes, l.disk.marginBytes = true, freeBytes, marginBytes
}

// CountDeniedDiskClaims returns how many reports and intents this term has dropped for lack of disk space.
func (l *Leader) CountDeniedDiskClaims() uint64 { return l.disk.deniedCount }

func (b *diskBudget) countIntent(r *Request, change int64) {
	if r.HasIntent {
		b.intentCount += change
	}
}

// computeMargin falls from marginBytes to two thirds of it along the route of r. The
// checkpoints of one step therefore cannot take the space that they need to advance.
func (b *diskBudget) computeMargin(r *Request, step int) int64 {
	return b.marginBytes - b.marginBytes*int64(step)/int64(3*len(r.Route))
}

func (b *diskBudget) buildIntentClaim(r *Request) diskClaim {
	if r.HasIntent {
		return diskClaim{}
	}
	return diskClaim{intentBytes, b.computeMargin(r, int(r.Step)+1)}
}

// buildReportClaim takes a checkpoint or a completion.
func (b *diskBudget) buildReportClaim(r *Request, report *wire.Item) diskClaim {
	outputBytes := CountOutputBytes(report)
	switch sizeBytes := DiskBytesPerLoggedByte * int64(outputBytes); {
	case r.HasIntent || outputBytes <= smallOutputBytes:
		return diskClaim{}
	case report.Kind == wire.ItemKind_ITEM_KIND_CHECKPOINT:
		return diskClaim{sizeBytes, b.computeMargin(r, int(report.Step))}
	case outputBytes > r.PayloadBytes+len(r.Input):
		return diskClaim{sizeBytes, b.computeMargin(r, len(r.Route))}
	default: // the next state file frees at least as much as this completion takes
		return diskClaim{sizeBytes, b.marginBytes / 3}
	}
}

func (l *Leader) countFreeDiskBytes() int64 {
	if !l.disk.isMeasured {
		return math.MaxInt64
	}
	return l.disk.freeBytes - l.disk.intentCount*intentBytes - int64(l.requests.Len())*smallOutputBytes
}

// checkDiskSpace reports whether claim fits. If not, r waits until it does.
func (l *Leader) checkDiskSpace(r *Request, claim diskClaim) bool {
	if !claim.fitsIn(l.countFreeDiskBytes()) {
		r.deniedClaim = claim
		l.disk.deniedCount++
		return false
	}
	r.deniedClaim = diskClaim{}
	return true
}

// claimDiskSpace reports whether a checkpoint or a completion fits, and deducts it if so.
func (l *Leader) claimDiskSpace(r *Request, report *wire.Item) bool {
	fits := l.checkDiskSpace(r, l.disk.buildReportClaim(r, report))
	if fits && l.disk.isMeasured {
		l.disk.freeBytes -= DiskBytesPerLoggedByte * int64(CountOutputBytes(report))
	}
	return fits
}

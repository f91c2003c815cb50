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
	// Outputs up to smallOutputBytes have the least margin, so they continue while larger ones wait.
	smallOutputBytes = 1 << 10
	// intentBytes is kept for each open intent, because its stage cannot run again.
	intentBytes = DiskBytesPerLoggedByte * pb.MaxPayloadBytes
)

// diskBudget is unlimited until isMeasured.
type diskBudget struct {
	isMeasured             bool
	freeBytes, marginBytes int64
	// unmeasuredBytes is the space of the records that some member's measurement does not include.
	unmeasuredBytes int64
	// intentCount is the number of unfinished requests with an open intent.
	intentCount int64
	deniedCount uint64
}

// diskClaim asks for sizeBytes, after which marginBytes must remain free. The zero claim always fits.
type diskClaim struct {
	sizeBytes, marginBytes int64
	// shrinksState means that the state shrinks by at least sizeBytes, now or with the completion, so the claim may use the next state file's space.
	shrinksState bool
	// claimant is set for a split and for a part, whose outputs free no space before the join.
	claimant claimant
}

// fitsIn takes a freeBytes from which stateBytes were deducted for the next state file.
func (c diskClaim) fitsIn(freeBytes, stateBytes int64) bool {
	neededBytes := c.sizeBytes + c.marginBytes
	if c.shrinksState {
		neededBytes -= stateBytes
	}
	return c.sizeBytes == 0 || neededBytes <= freeBytes
}

// SetDiskSpace takes the space that remains after the next state file, and all records that TakeOutput has returned.
// A report is logged if it leaves marginBytes. One that is small or advances the backlog may leave less.
func (l *Leader) SetDiskSpace(freeBytes, marginBytes int64) {
	l.disk.isMeasured, l.disk.freeBytes, l.disk.marginBytes = true, freeBytes, marginBytes
}

// SetUnmeasuredDiskBytes takes the space of the records since the oldest measurement of a member.
func (l *Leader) SetUnmeasuredDiskBytes(sizeBytes int64) { l.disk.unmeasuredBytes = sizeBytes }

// CountDeniedDiskClaims returns how many claims this term has denied for lack of disk space.
func (l *Leader) CountDeniedDiskClaims() uint64 { return l.disk.deniedCount }

func (b *diskBudget) countIntent(r *Request, change int64) {
	if r.HasIntent {
		b.intentCount += change
	}
}

// computeMargin falls from marginBytes to two thirds of it along the route of r. The
// checkpoints of one step therefore cannot take the space that they need to advance.
func (b *diskBudget) computeMargin(r *Request, step int) int64 {
	r, parentStep := r.locateInParent(uint32(step))
	return b.marginBytes - b.marginBytes*int64(parentStep)/int64(3*len(r.Route))
}

func (b *diskBudget) buildIntentClaim(r *Request) diskClaim {
	if r.HasIntent {
		return diskClaim{}
	}
	claim := diskClaim{sizeBytes: intentBytes, marginBytes: b.computeMargin(r, int(r.Step)+1)}
	if r.IsPart() {
		claim.claimant = newClaimant(r, int(r.Step)+1)
	}
	return claim
}

// buildReportClaim takes a checkpoint or a completion.
func (b *diskBudget) buildReportClaim(r *Request, report *wire.Item, unfinishedCount int) diskClaim {
	if r.HasIntent {
		return diskClaim{}
	}
	isCheckpoint := report.Kind == wire.ItemKind_ITEM_KIND_CHECKPOINT
	outputBytes, freedBytes := CountOutputBytes(report), len(r.Input)
	claim := diskClaim{sizeBytes: DiskBytesPerLoggedByte * int64(outputBytes)}
	backlogBytes := int64(unfinishedCount) * claim.sizeBytes
	// A checkpoint leads to the completion that frees the payload, unless such checkpoints take the space that the completions need.
	if !isCheckpoint || backlogBytes <= b.marginBytes/3 {
		freedBytes += r.PayloadBytes
	}
	claim.shrinksState = claim.sizeBytes <= int64(freedBytes)
	switch {
	case outputBytes <= smallOutputBytes: // no margin is needed if the whole backlog fits at this size
		claim.marginBytes = min(b.marginBytes/3, backlogBytes)
	case isCheckpoint && !claim.shrinksState:
		claim.marginBytes = b.computeMargin(r, int(report.Step))
	case outputBytes > freedBytes:
		claim.marginBytes = b.computeMargin(r, len(r.Route))
	default: // the next state file frees at least as much as this report takes
		claim.marginBytes = b.marginBytes / 3
	}
	if r.IsPart() {
		claim.claimant = claimant{r, !isCheckpoint}
	}
	if claim.claimant.endsPart { // the split frees its space soon if all its further results fit too
		claim.marginBytes = min(claim.marginBytes, b.marginBytes/3+DiskBytesPerLoggedByte*r.split.computeFurtherResultBytes())
	}
	return claim
}

func (l *Leader) countFreeDiskBytes() int64 {
	if !l.disk.isMeasured {
		return math.MaxInt64
	}
	return l.disk.freeBytes - l.disk.intentCount*intentBytes
}

// countUsableStateBytes returns the space of the next state file, or 0 if a member may be writing that file. A member
// takes no measurement meanwhile, and starts with room for an eighth of the file, or a third of the margin, besides.
func (l *Leader) countUsableStateBytes() int64 {
	if l.disk.unmeasuredBytes >= min(l.unfinishedBytes/8, l.disk.marginBytes/3) {
		return 0
	}
	return l.unfinishedBytes
}

// checkDiskClaim reports whether claim fits into freeBytes.
func (l *Leader) checkDiskClaim(claim diskClaim, freeBytes int64) bool {
	return claim.fitsIn(freeBytes, l.countUsableStateBytes()) &&
		(claim.sizeBytes == 0 || claim.claimant.request == nil || l.leavesSplitReserve(claim, freeBytes))
}

// checkDiskSpace reports whether claim fits. If not, r waits until it does.
func (l *Leader) checkDiskSpace(r *Request, claim diskClaim) bool {
	if !l.checkDiskClaim(claim, l.countFreeDiskBytes()) {
		r.deniedClaim, r.hasWaited = claim, true
		l.disk.deniedCount++
		return false
	}
	r.deniedClaim = diskClaim{}
	return true
}

// claimDiskSpace reports whether a checkpoint or a completion fits, and deducts it if so.
func (l *Leader) claimDiskSpace(r *Request, report *wire.Item) bool {
	claim := l.disk.buildReportClaim(r, report, l.requests.Len())
	if r.IsPart() || report.Failure != nil && l.table.Chain.Streams[r.Stream].KeepFailedUs > 0 {
		claim.shrinksState = false // its payload stays until the join, or moves to the kept failures and takes that space
	}
	fits := l.checkDiskSpace(r, claim)
	if fits {
		l.disk.deductBytes(DiskBytesPerLoggedByte * int64(CountOutputBytes(report)))
	}
	return fits
}

// ClaimAcceptSpace reports whether the accept of r, with the input at which it resumes, leaves the margin free, and deducts it if so.
// The start of a queued request needs it too, since that copies the accept and frees its space only after a compaction.
func (l *Leader) ClaimAcceptSpace(r *Request) bool {
	return l.ClaimLogSpace(len(r.Accept)+len(r.Input), l.disk.marginBytes)
}

// ClaimLogSpace reports whether loggedBytes that are not records leave marginBytes free, and deducts them if so.
func (l *Leader) ClaimLogSpace(loggedBytes int, marginBytes int64) bool {
	claim := diskClaim{sizeBytes: DiskBytesPerLoggedByte * int64(loggedBytes), marginBytes: marginBytes}
	if !claim.fitsIn(l.countFreeDiskBytes(), 0) {
		l.disk.deniedCount++
		return false
	}
	l.disk.deductBytes(claim.sizeBytes)
	return true
}

func (b *diskBudget) deductBytes(sizeBytes int64) {
	if b.isMeasured {
		b.freeBytes -= sizeBytes
		b.unmeasuredBytes += sizeBytes
	}
}

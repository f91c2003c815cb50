package dispatch

import (
	"cmp"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// The result of a part frees nothing: it stays until the last part of its request has ended. So requests that each lack a
// few results could hold all the disk space or memory that those need. This file ensures that one of them can always finish.
//
// The oldest unfinished request that has been split has priority. All other splits and parts leave it splitReserveBytes
// of the disk, and its outputs are exempt from the byte budget, within bounds that do not depend on its part count.

// splitReserveBytes covers the results that one split logs.
const splitReserveBytes = DiskBytesPerLoggedByte * pb.MaxInlinePartBytes

// claimant is the request that needs space. endsPart means that it is a part, and needs the space for its result or failure.
type claimant struct {
	request  *Request
	endsPart bool
}

// newClaimant takes the step that r has after the output.
func newClaimant(r *Request, step int) claimant {
	return claimant{r, r.IsPart() && step >= len(r.Route)}
}

// oldestSplit caches the request with priority, or nil, because only a lack of space makes it matter.
type oldestSplit struct {
	request *Request
	isKnown bool
}

func (r *Request) hasSplit() bool {
	return !r.IsPart() && (r.PartCounts.Total > 0 || wire.IsPartList(r.Input))
}

// findOldestSplit orders by ID, so that a new leader selects the request that has been using the reserve.
func (l *Leader) findOldestSplit() *Request {
	if !l.oldestSplit.isKnown {
		l.oldestSplit.isKnown = true
		for r := range l.requests.All() {
			if r.hasSplit() {
				l.oldestSplit.add(r)
			}
		}
	}
	return l.oldestSplit.request
}

// add takes a request that has been split.
func (o *oldestSplit) add(r *Request) {
	if o.isKnown && (o.request == nil || cmp.Or(cmp.Compare(r.ID.Term, o.request.ID.Term), cmp.Compare(r.ID.Sequence, o.request.ID.Sequence)) < 0) {
		o.request = r
	}
}

// remove takes any request that has finished.
func (o *oldestSplit) remove(r *Request) {
	if o.request == r {
		*o = oldestSplit{}
	}
}

// hasPriority covers the oldest split request and the results of its parts. Their other checkpoints have
// no limit in sum, so only those of the first unfinished part are covered.
func (l *Leader) hasPriority(c claimant) bool {
	r := c.request
	if !r.IsPart() {
		return r.hasSplit() && r == l.findOldestSplit()
	}
	return r.split.parent == l.findOldestSplit() && (c.endsPart || r == r.split.findFirstUnfinishedPart())
}

// findFirstUnfinishedPart requires that there is one.
func (s *split) findFirstUnfinishedPart() *Request {
	for s.parts[s.endedPrefixCount] == nil || s.parts[s.endedPrefixCount].state == stateEnded {
		s.endedPrefixCount++
	}
	return s.parts[s.endedPrefixCount]
}

// leavesSplitReserve reports whether claim, which is that of a split or a part, leaves the oldest split request room to finish.
func (l *Leader) leavesSplitReserve(claim diskClaim, freeBytes int64) bool {
	if !claim.claimant.request.IsPart() {
		freeBytes -= l.memory.partDiskBytes // the parts of all open splits need that space to end
	}
	return claim.sizeBytes+l.disk.marginBytes+splitReserveBytes <= freeBytes || l.findOldestSplit() == nil || l.hasPriority(claim.claimant)
}

// claimPartOutcome returns what is logged of report, the completion of part, or nil if the memory or the disk has no room for it.
func (l *Leader) claimPartOutcome(part *Request, report *wire.Item) *wire.Item {
	if (report.Failure != nil || part.split.resumeBytes > 0) && !l.checkRetryListSpace(part) {
		return nil
	}
	outcome := &wire.Item{
		Kind: report.Kind, Step: report.Step, Input: part.split.limitResult(report.Input), Effects: report.Effects, Timings: report.Timings,
		Failure: report.Failure, ResumePoint: report.ResumePoint,
	}
	endStep := len(part.Route)
	if l.checkMemory(part, uint32(endStep), len(outcome.Input)+outcome.ResumePoint.SizeVT()) && l.claimDiskSpace(part, outcome) {
		return outcome
	}
	if outcome.ResumePoint != nil && l.hasPriority(newClaimant(part, endStep)) { // the reserve does not cover the inputs for a retry
		outcome.ResumePoint = nil
		return l.claimPartOutcome(part, outcome)
	}
	return nil
}

// hasRoomForList reports whether the list of a split, with listBytes, fits the disk without a claim.
func (l *Leader) hasRoomForList(listBytes int) bool {
	return DiskBytesPerLoggedByte*int64(listBytes)+l.disk.marginBytes/3 <= l.countFreeDiskBytes()
}

// checkRetryListSpace returns false if the failure of r would end a split retry, and has to wait until the disk has room for
// the list of its parts. Unlike a first failure it cannot omit that list, because its payload has been kept already.
func (l *Leader) checkRetryListSpace(r *Request) bool {
	if !r.isLastPart() || !r.split.parent.IsRetry || r.isCancelled || r.HasIntent || l.table.Chain.Streams[r.Stream].KeepFailedUs == 0 {
		return true
	}
	const copyCount = 2 // the log and the kept failures
	return l.checkDiskSpace(r, diskClaim{sizeBytes: copyCount * int64(r.split.list.SizeVT()+len(r.Input)), marginBytes: l.disk.marginBytes / 3})
}

func (r *Request) isLastPart() bool { return r.IsPart() && r.split.unfinishedCount == 1 }

// mayEndUnclaimed takes a request that an inventory ends, and returns false if that has to wait for a later one.
// After a part in doubt, the list may be the input of a join. Each inventory logs one such list without room, and then sets hasOverdrawn.
func (l *Leader) mayEndUnclaimed(r *Request, hasOverdrawn *bool) bool {
	if !r.HasIntent || !r.isLastPart() || l.hasRoomForList(r.split.list.SizeVT()+len(r.Input)) {
		return l.checkRetryListSpace(r)
	}
	mayEnd := !*hasOverdrawn
	*hasOverdrawn = true
	return mayEnd
}

// computeFurtherResultBytes returns the most that s logs of results after the next one.
func (s *split) computeFurtherResultBytes() int64 {
	return min(int64(s.unfinishedCount-1)*pb.MaxPayloadBytes, max(pb.MaxInlinePartBytes-s.resultBytes, 0))
}

// limitResult replaces a result by its size once the results of s exceed their limit, since no stage will read them.
func (s *split) limitResult(output []byte) []byte {
	content, _ := wire.DecodeOutput(output)
	if len(content) == 0 || s.resultBytes+int64(len(content)) <= pb.MaxInlinePartBytes {
		return output
	}
	return wire.EncodePartList(&wire.PartList{Parts: []*wire.Part{{HasSucceeded: true, OmittedBytes: int64(len(content))}}})
}

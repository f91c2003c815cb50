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

// computeJoinAllowance returns the size of the lists that one inventory may log by ending the last parts of
// splits, which no report has claimed. It is positive even on a full disk, so those requests still end in turn.
func (l *Leader) computeJoinAllowance() int64 {
	return max((l.countFreeDiskBytes()-l.disk.marginBytes/3)/DiskBytesPerLoggedByte, pb.MaxPayloadBytes)
}

// chargeJoin takes a request that an inventory ends, and returns false if that has to wait for the next one.
func (l *Leader) chargeJoin(r *Request, allowanceBytes *int64) bool {
	// A list is logged with a kept failure, or as the input of a join that continues after a part in doubt.
	if !r.IsPart() || r.split.unfinishedCount > 1 || l.table.Chain.Streams[r.Stream].KeepFailedUs == 0 && !r.HasIntent {
		return true
	}
	if *allowanceBytes <= 0 {
		return false
	}
	*allowanceBytes -= int64(r.split.list.SizeVT() + len(r.Input))
	return true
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

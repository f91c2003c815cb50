package ledger

import (
	"cmp"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// offsetRanges is a set of offsets. Its ranges are ordered, disjoint and not empty. Views share it, so no method modifies it.
type offsetRanges []*pb.FeedGap

func newOffsetRanges(start, end uint64) offsetRanges {
	if start >= end {
		return nil
	}
	return offsetRanges{{StartOffset: start, EndOffset: end}}
}

// unite merges the ranges that overlap or touch.
func (ranges offsetRanges) unite(other offsetRanges) (union offsetRanges) {
	all := slices.Concat(ranges, other)
	slices.SortFunc(all, func(a, b *pb.FeedGap) int { return cmp.Compare(a.StartOffset, b.StartOffset) })
	for _, next := range all {
		if last := len(union) - 1; last >= 0 && next.StartOffset <= union[last].EndOffset {
			union[last].EndOffset = max(union[last].EndOffset, next.EndOffset)
		} else {
			union = append(union, newOffsetRanges(next.StartOffset, next.EndOffset)...)
		}
	}
	return union
}

func (ranges offsetRanges) subtract(other offsetRanges) (difference offsetRanges) {
	for _, whole := range ranges {
		start := whole.StartOffset
		for _, removed := range other {
			difference = append(difference, newOffsetRanges(start, min(removed.StartOffset, whole.EndOffset))...)
			start = max(start, removed.EndOffset)
		}
		difference = append(difference, newOffsetRanges(start, whole.EndOffset)...)
	}
	return difference
}

// findRangeEnd returns the first offset from offset on that is in ranges, or end if that is lower.
func (ranges offsetRanges) findRangeEnd(offset, end uint64) uint64 {
	for _, candidate := range ranges {
		if offset < candidate.EndOffset {
			return min(max(offset, candidate.StartOffset), end)
		}
	}
	return end
}

// skip returns the end of the range that holds offset, or else offset.
func (ranges offsetRanges) skip(offset uint64) uint64 {
	return max(offset, (&pb.FeedStatus{Gaps: ranges}).FindGap(offset).GetEndOffset())
}

// listRemovedRanges returns the offsets that have left a feed.
func listRemovedRanges(start uint64, expiredRanges offsetRanges) offsetRanges {
	return newOffsetRanges(0, start).unite(expiredRanges)
}

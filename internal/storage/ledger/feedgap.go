package ledger

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// minGapLength covers a wrong clock: a feed takes months to use that many offsets.
const minGapLength = 1 << 40

// NewDataLossEntry returns the entry that must follow a log whose end has been lost. A
// sink may hold effects at the offsets that came next, so every feed skips them.
//
// The feeds continue at the time in microseconds. A feed grows more slowly than that,
// so a second restore of one backup also skips what the first one used.
func NewDataLossEntry(now time.Time) *wire.LogEntry {
	return &wire.LogEntry{MinFeedOffset: uint64(max(now.UnixMicro(), 1))}
}

func (s *state) skipFeeds(minOffset uint64) {
	s.feed.skip(minOffset)
	for _, feed := range s.outcomeFeeds {
		feed.skip(minOffset)
	}
}

func (f *feedState) skip(minOffset uint64) {
	gap := &pb.FeedGap{StartOffset: f.end, EndOffset: max(f.end+minGapLength, minOffset)}
	f.gaps, f.end = append(slices.Clone(f.gaps), gap), gap.EndOffset
}

// findRangeEnd returns the end of the consecutive offsets from offset on, which is
// offset itself in a gap.
func (status FeedStatus) findRangeEnd(offset uint64) uint64 {
	for _, gap := range status.Gaps {
		if offset < gap.EndOffset {
			return max(offset, gap.StartOffset)
		}
	}
	return status.EndOffset
}

// CountFrom returns the number of effects from offset to the end of the feed.
func (status FeedStatus) CountFrom(offset uint64) uint64 {
	return (&pb.FeedStatus{EndOffset: status.EndOffset, Gaps: status.Gaps}).CountFrom(offset)
}

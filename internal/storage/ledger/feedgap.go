package ledger

import (
	"math/rand/v2"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/wire"
)

// fallbackGapLength covers a wrong clock: a feed takes months to use that many offsets.
const fallbackGapLength = 1 << 40

// DrawHistoryID returns the ID for a restore or a forced recovery. It is not 0, and exact in any JSON parser.
func DrawHistoryID() uint64 { return 1 + rand.Uint64N(1<<53-1) }

// NewDataLossEntry returns the entry that must follow a log whose end has been lost, and that begins a history. A
// sink may hold effects at the offsets that came next, so every feed skips them.
//
// The feeds continue at the time in microseconds. A feed grows more slowly than that,
// so a second restore of one backup also skips what the first one used.
func NewDataLossEntry(now time.Time) *wire.LogEntry {
	return &wire.LogEntry{MinFeedOffset: uint64(max(now.UnixMicro(), 1)), HistoryId: DrawHistoryID()}
}

// GetMinAddedCellCount returns the number of added cells whose fences the cell may have had before its last history began.
func (l *Ledger) GetMinAddedCellCount() int { return int(l.progress.stored.Load().minAddedCellCount) }

func (s *state) beginHistory(entry *wire.RawEntry) {
	if entry.HistoryId != 0 {
		// The lost entries may have activated a cell that the log has only registered.
		s.minAddedCellCount = max(entry.MinAddedCellCount, uint32(len(s.chain.GetAddedCells())))
	}
	s.feed.skipTo(s.computeGapEnd(s.feed.end, entry.MinFeedOffset), entry.HistoryId)
	for _, feed := range s.outcomeFeeds {
		feed.skipTo(s.computeGapEnd(feed.end, entry.MinFeedOffset), entry.HistoryId)
	}
}

// computeGapEnd returns an offset that depends on lostAtUS, so that two restores of one backup differ.
func (s *state) computeGapEnd(feedEnd, lostAtUS uint64) uint64 {
	switch {
	case s.chain.GetFeatureLevel() < feature.UniqueFeedOffsets:
		return max(feedEnd+fallbackGapLength, lostAtUS)
	case lostAtUS > max(feedEnd, fallbackGapLength):
		return lostAtUS
	default: // this clock or that of an earlier restore is wrong
		return feedEnd + fallbackGapLength + lostAtUS%fallbackGapLength
	}
}

// createOutcomeFeed starts a feed after the cell's last gap, because the lost entries may have created it too.
func (s *state) createOutcomeFeed() *feedState {
	feed := &feedState{}
	if gaps := s.feed.gaps; len(gaps) > 0 && s.chain.GetFeatureLevel() >= feature.UniqueFeedOffsets {
		last := gaps[len(gaps)-1]
		feed.skipTo(last.EndOffset, last.HistoryId)
	}
	return feed
}

func (f *feedState) skipTo(offset, historyID uint64) {
	f.gaps = append(slices.Clone(f.gaps), &pb.FeedGap{StartOffset: f.end, EndOffset: offset, HistoryId: historyID})
	f.end = offset
}

// CountFrom returns the number of effects from offset to the end of the feed.
func (status FeedStatus) CountFrom(offset uint64) uint64 {
	return (&pb.FeedStatus{EndOffset: status.EndOffset, Gaps: status.Gaps, ExpiredRanges: status.ExpiredRanges}).CountFrom(offset)
}

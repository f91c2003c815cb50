package vireov1

import (
	"cmp"
	"slices"
)

// FeedHistory is the part of a feed between two restores or forced recoveries of its cell.
type FeedHistory struct {
	ID uint64
	// The history has had the offsets [StartOffset, EndOffset), of which the first may have expired.
	StartOffset, EndOffset uint64
}

// GetNextHistoryID returns the ID of the history that begins at the end of the gap.
func (gap *FeedGap) GetNextHistoryID() uint64 { return cmp.Or(gap.GetHistoryId(), gap.GetEndOffset()) }

// ListHistories returns the feed's histories in order. Gaps[i] follows the one with index i, and only the last one grows.
func (status *FeedStatus) ListHistories() []FeedHistory {
	histories := []FeedHistory{{}}
	for index, gap := range status.GetGaps() {
		histories[index].EndOffset = gap.StartOffset
		histories = append(histories, FeedHistory{ID: gap.GetNextHistoryID(), StartOffset: gap.EndOffset})
	}
	histories[len(histories)-1].EndOffset = status.GetEndOffset()
	return histories
}

// FindHistoryID returns the history of the feed's effect at offset.
func (status *FeedStatus) FindHistoryID(offset uint64) (historyID uint64) {
	for _, gap := range status.GetGaps() {
		if gap.EndOffset <= offset {
			historyID = gap.GetNextHistoryID()
		}
	}
	return historyID
}

// GetLastHistoryID returns the history that the feed is in. It fits every offset of this status.
func (status *FeedStatus) GetLastHistoryID() uint64 {
	return status.FindHistoryID(status.GetEndOffset())
}

// FindDivergence returns nil if the cursor's history is the feed's last one, or an earlier one that continues at offset.
func (status *FeedStatus) FindDivergence(historyID, offset uint64) *FeedDivergence {
	if historyID == 0 {
		historyID = status.resolveUnstatedHistory(offset)
	}
	histories := status.ListHistories()
	index := slices.IndexFunc(histories, func(history FeedHistory) bool { return history.ID == historyID })
	if index >= 0 {
		if index == len(histories)-1 || offset < histories[index].EndOffset {
			return nil
		}
		// Beyond the gap, the offset may come from a reader that has stored it without its history.
		if gap := status.Gaps[index]; offset < gap.EndOffset {
			return &FeedDivergence{Offset: gap.StartOffset, Gap: gap}
		}
	}
	return &FeedDivergence{Offset: status.GetStartOffset()}
}

// resolveUnstatedHistory returns the history of a cursor without one. A reader at the start of the feed misses nothing,
// wherever it came from, and the readers of a history without a random ID could not store one.
func (status *FeedStatus) resolveUnstatedHistory(offset uint64) (historyID uint64) {
	for _, gap := range status.GetGaps() {
		if gap.EndOffset <= offset && (gap.HistoryId == 0 || offset == status.StartOffset) {
			historyID = gap.GetNextHistoryID()
		}
	}
	return historyID
}

// FindUnreadCursor returns where a reader continues that keeps its next offset in each history that it has read.
// Such a reader gets each effect once, in whatever order restored clusters run.
func (status *FeedStatus) FindUnreadCursor(nextOffsets map[uint64]uint64) (historyID, offset uint64) {
	for _, history := range status.ListHistories() {
		historyID, offset = history.ID, max(nextOffsets[history.ID], history.StartOffset)
		if offset < history.EndOffset {
			break
		}
	}
	return historyID, offset
}

package vireov1

import (
	"slices"
	"strings"
)

// MaxRejectionsPerCall limits AcknowledgeSinkRequest.Rejections, and with it the size of a log entry.
const MaxRejectionsPerCall = 16

// parkedFeedSeparator is a control character, which no stream's name contains.
const parkedFeedSeparator = "\x1f"

// FormatParkedFeedName returns the value of a request's Stream that selects the records that a sink of stream has parked.
func FormatParkedFeedName(stream, sink string) string { return stream + parkedFeedSeparator + sink }

// SplitFeedName reverses FormatParkedFeedName. For any other feed, sink is empty.
func SplitFeedName(feed string) (stream, sink string) {
	stream, sink, _ = strings.Cut(feed, parkedFeedSeparator)
	return stream, sink
}

// IsParkedFeed reports whether feed is a result of FormatParkedFeedName.
func IsParkedFeed(feed string) bool { return strings.Contains(feed, parkedFeedSeparator) }

// AllowsDestination reports whether a call that states destination, or none, may change the sink.
func (sink *Sink) AllowsDestination(destination string) bool {
	return destination == "" || destination == sink.GetDestination()
}

// FindSink returns the sink called name, or nil if it is not registered.
func (status *FeedStatus) FindSink(name string) *Sink {
	for _, sink := range status.GetSinks() {
		if sink.Name == name {
			return sink
		}
	}
	return nil
}

// FindGap returns the gap that holds offset, or nil.
func (status *FeedStatus) FindGap(offset uint64) *FeedGap { return findRange(status.GetGaps(), offset) }

// FindExpiredRange returns the element of ExpiredRanges that holds offset, or nil.
func (status *FeedStatus) FindExpiredRange(offset uint64) *FeedGap {
	return findRange(status.GetExpiredRanges(), offset)
}

func findRange(ranges []*FeedGap, offset uint64) *FeedGap {
	for _, gap := range ranges {
		if gap.StartOffset <= offset && offset < gap.EndOffset {
			return gap
		}
	}
	return nil
}

// CountFrom returns the number of effects from offset to the end of the feed.
func (status *FeedStatus) CountFrom(offset uint64) uint64 {
	count := status.GetEndOffset() - min(offset, status.GetEndOffset())
	for _, gap := range slices.Concat(status.GetGaps(), status.GetExpiredRanges()) {
		count -= gap.EndOffset - min(max(offset, gap.StartOffset), gap.EndOffset)
	}
	return count
}

package ledger

import (
	"errors"
	"fmt"

	"example.com/vireo/internal/protocol/wire"
)

// FindOutcomeOffset returns the offset before the outcomes of stream that completed at clockUS or later, or endOffset if that is
// lower. If one of them may have expired, it returns an expired offset, so that a reader learns of the loss.
func (l *Ledger) FindOutcomeOffset(stream string, clockUS int64, endOffset uint64) (offset uint64, err error) {
	err = l.read(func(e *engine) error {
		offset, err = e.searchOutcomes(stream, clockUS, endOffset)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("search the outcome feed of stream %q: %w", stream, err)
	}
	// This view covers every deletion that the search has seen.
	latest := l.progress.stored.Load()
	feed := latest.feeds[stream]
	for _, candidate := range latest.chain.GetStreams() {
		if candidate.Name == stream && latest.clockUS-clockUS < GetRetention(candidate).Microseconds() {
			return min(feed.SkipExpired(offset), endOffset), nil
		}
	}
	if offset <= feed.StartOffset {
		offset = min(offset, max(feed.StartOffset, 1)-1)
	}
	return offset, nil
}

// searchOutcomes returns the offset after the last stored outcome that precedes both clockUS and endOffset, or else the feed's start.
func (e *engine) searchOutcomes(stream string, clockUS int64, endOffset uint64) (uint64, error) {
	low, high := min(e.progress.stored.Load().feeds[stream].StartOffset, endOffset), endOffset
	for low < high {
		middle := low + (high-low)/2
		lastOffset, value, err := e.findFeedBlock(stream, middle)
		var block wire.FeedBlock
		if err := errors.Join(err, block.UnmarshalVTUnsafe(value)); err != nil {
			return 0, err
		}
		// The outcomes of a block have one clock.
		if len(block.Effects) > 0 && block.Effects[0].Completion.GetCompletedClockUs() < clockUS {
			low = min(lastOffset+1, high)
		} else {
			high = middle
		}
	}
	return low, nil
}

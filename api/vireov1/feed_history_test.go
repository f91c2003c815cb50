package vireov1

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newRestoredFeed returns a feed that an earlier release restored at offset 10, and this one at 105.
func newRestoredFeed() *FeedStatus {
	return &FeedStatus{StartOffset: 2, EndOffset: 203, Gaps: []*FeedGap{{StartOffset: 10, EndOffset: 100}, {StartOffset: 105, EndOffset: 200, HistoryId: 7}}}
}

func TestFindDivergenceAcceptsOnlyCursorsOfTheFeed(t *testing.T) {
	feed := newRestoredFeed()
	foreign := &FeedDivergence{Offset: feed.StartOffset}
	for name, test := range map[string]struct {
		historyID, offset uint64
		expected          *FeedDivergence
	}{
		"first history":                    {0, 9, nil},
		"end of the first history":         {0, 10, &FeedDivergence{Offset: 10, Gap: feed.Gaps[0]}},
		"cursor of an earlier release":     {0, 103, nil},
		"history of an earlier release":    {100, 103, nil},
		"ahead of the restored history":    {100, 150, &FeedDivergence{Offset: 105, Gap: feed.Gaps[1]}},
		"earlier release's cursor, ahead":  {0, 150, &FeedDivergence{Offset: 105, Gap: feed.Gaps[1]}},
		"last history":                     {7, 203, nil},
		"offset stored without a history":  {0, 201, foreign},
		"another restore at equal offsets": {8, 201, foreign},
		"another restore inside the gap":   {8, 150, foreign},
		"offset before its history":        {7, 5, nil},
	} {
		require.Equal(t, test.expected, feed.FindDivergence(test.historyID, test.offset), name)
	}
	feed.StartOffset = 201
	require.Nil(t, feed.FindDivergence(0, 201), "the start of the feed needs no history")
}

func TestFindUnreadCursorReturnsTheFirstUnreadEffect(t *testing.T) {
	for expected, nextOffsets := range map[[2]uint64]map[uint64]uint64{
		{0, 0}:     nil,
		{0, 4}:     {0: 4, 8: 500},
		{100, 100}: {0: 12},
		{7, 200}:   {0: 10, 100: 150, 8: 500},
		{7, 203}:   {0: 10, 100: 105, 7: 203},
	} {
		historyID, offset := newRestoredFeed().FindUnreadCursor(nextOffsets)
		require.Equal(t, expected, [2]uint64{historyID, offset})
	}
}

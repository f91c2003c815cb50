package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// listSparseRanges returns the expired ranges of a feed that keeps three of every four outcomes.
func listSparseRanges(count uint64) (ranges []*pb.FeedGap) {
	for index := range count {
		ranges = append(ranges, &pb.FeedGap{StartOffset: 4*index + 1, EndOffset: 4*index + 2})
	}
	return ranges
}

func TestCursorOfAFeedWithManyExpiredRangesIsShort(t *testing.T) {
	position := newStartPosition(&pb.FeedStatus{ExpiredRanges: listSparseRanges(5000)}, false)
	require.Less(t, len(encodeCursor("s", &wire.OutcomeCursor{Positions: []*wire.FeedPosition{position}})), 200)
}

func TestReaderIsToldOnlyOfRangesThatExpireAfterItsStart(t *testing.T) {
	const rangeCount = 20
	countMissed := func(ranges []*pb.FeedGap) (missedCount int) {
		position := newStartPosition(&pb.FeedStatus{ExpiredRanges: listSparseRanges(rangeCount)}, false)
		for _, expired := range ranges {
			var isMissed bool
			if position, isMissed = passExpiredRange(position, expired); isMissed {
				missedCount++
			}
		}
		require.Nil(t, position.IgnoredSpan)
		return missedCount
	}
	require.Zero(t, countMissed(listSparseRanges(rangeCount)))
	require.Equal(t, 1, countMissed(listSparseRanges(rangeCount+1)))
	for index := range rangeCount {
		ranges := listSparseRanges(rangeCount)
		ranges[index].EndOffset++
		require.Equal(t, 1, countMissed(ranges), "range %d has grown", index)
	}
}

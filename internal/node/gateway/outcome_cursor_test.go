package gateway

import (
	"testing"
	"time"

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

func TestRewindOmitsThePauseOfTheLogClock(t *testing.T) {
	const secondUS = int64(1e6)
	// The clock stood for 10 s at 90 s, and for 12 s at 100 s.
	pauses := []*pb.ClockPause{{EndClockUs: 90 * secondUS, MinLagUs: 22 * secondUS}, {EndClockUs: 100 * secondUS, MinLagUs: 12 * secondUS}}
	position := newStartPosition(&pb.FeedStatus{ClockUs: 102 * secondUS, ClockPauses: pauses}, true)
	for seconds, expected := range map[time.Duration]int64{1: 101, 2: 100, 13: 100, 14: 100, 17: 97, 30: 90, 35: 89} {
		require.Equal(t, expected*secondUS, computeRewoundClock(position, seconds*time.Second), "a rewind by %d s", seconds)
	}
}

package gateway

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// maxIgnoredRanges keeps the cursor of any number of cells within the limit of a request's header.
const maxIgnoredRanges = 4

// encodeCursor appends a checksum, because a truncated cursor would read as one of fewer cells, and another stream's would skip outcomes.
func encodeCursor(stream string, cursor *wire.OutcomeCursor) string {
	data, _ := cursor.MarshalVT() // it fails for no value
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, computeCursorChecksum(stream, data)))
}

func decodeCursor(stream, text string) (*wire.OutcomeCursor, *pb.Error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	cursor, length := &wire.OutcomeCursor{}, len(data)-crc32.Size
	if err != nil || length <= 0 || binary.BigEndian.Uint32(data[length:]) != computeCursorChecksum(stream, data[:length]) ||
		cursor.UnmarshalVTUnsafe(data[:length]) != nil {
		return nil, newInvalidError("cursor is %.80q; expected one that this call has returned for stream %q", text, stream)
	}
	return cursor, nil
}

func computeCursorChecksum(stream string, data []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(stream)), crc32.IEEETable, data)
}

// newStartPosition returns the position of the oldest record of feed, or else that of its end.
func newStartPosition(feed *pb.FeedStatus, isAtEnd bool) *wire.FeedPosition {
	if isAtEnd {
		return &wire.FeedPosition{HistoryId: feed.FindHistoryID(feed.EndOffset), Offset: feed.EndOffset, ClockUs: feed.ClockUs, ClockPauses: feed.ClockPauses}
	}
	listed := feed.ExpiredRanges[:min(len(feed.ExpiredRanges), maxIgnoredRanges)]
	position := &wire.FeedPosition{HistoryId: feed.FindHistoryID(feed.StartOffset), Offset: feed.StartOffset, IgnoredRanges: listed}
	for _, other := range feed.ExpiredRanges[len(listed):] {
		position.IgnoredSpan = &pb.FeedGap{StartOffset: feed.ExpiredRanges[len(listed)].StartOffset, EndOffset: other.EndOffset}
		position.IgnoredCount += other.EndOffset - other.StartOffset
	}
	return position
}

// advancePosition returns a copy of position at a later offset.
func advancePosition(position *wire.FeedPosition, historyID, offset uint64) *wire.FeedPosition {
	isPassed := func(ignored *pb.FeedGap) bool { return ignored.EndOffset <= offset }
	return &wire.FeedPosition{
		HistoryId: historyID, Offset: offset, MissedRanges: position.MissedRanges, IgnoredSpan: position.IgnoredSpan, IgnoredCount: position.IgnoredCount,
		IgnoredRanges: slices.DeleteFunc(slices.Clone(position.IgnoredRanges), isPassed),
	}
}

// passExpiredRange returns a copy of position after expired, and whether the reader must be told of that range.
// Within IgnoredSpan only the count shows a loss, so that is reported with a later range of the span.
func passExpiredRange(position *wire.FeedPosition, expired *pb.FeedGap) (next *wire.FeedPosition, isMissed bool) {
	next = advancePosition(position, expired.HistoryId, expired.EndOffset)
	containsExpired := func(ignored *pb.FeedGap) bool {
		return ignored.GetStartOffset() <= expired.StartOffset && expired.EndOffset <= ignored.GetEndOffset()
	}
	span := position.IgnoredSpan
	start := max(expired.StartOffset, span.GetStartOffset())
	countInSpan := max(min(expired.EndOffset, span.GetEndOffset()), start) - start
	next.IgnoredCount -= min(countInSpan, next.IgnoredCount)
	if next.IgnoredCount == 0 {
		next.IgnoredSpan = nil
	}
	isCounted := containsExpired(span) && countInSpan <= position.IgnoredCount
	return next, !isCounted && !slices.ContainsFunc(position.IgnoredRanges, containsExpired)
}

// takeLoss returns the error of a 410 if pages need one, and then moves cursor past the loss.
//
// The oldest records of a busy feed expire continually, so a reader that is slow to repeat its call would only ever get 410s.
// From the second in a row, the cursor therefore permits one page before the 410 for the records that expire meanwhile.
func takeLoss(cursor *wire.OutcomeCursor, pages []cellPage) *pb.Error {
	followsLoss := cursor.FollowsLoss
	cursor.FollowsLoss = true
	for cell, page := range pages {
		if page.isDiverged() {
			cursor.Positions[cell] = page.position
			return page.cause
		}
	}
	cursor.FollowsLoss = slices.ContainsFunc(pages, func(page cellPage) bool { return page.hasLoss })
	if !cursor.FollowsLoss {
		return nil
	}
	var messages []string
	for cell, page := range pages {
		position := cursor.Positions[cell]
		for _, missed := range position.MissedRanges {
			messages = append(messages, fmt.Sprintf(
				"outcomes of cell %d have expired before they were read, at the offsets [%d, %d)", cell, missed.StartOffset, missed.EndOffset))
		}
		if followsLoss {
			position.DeferralEndOffset = page.page.GetEndOffset()
		}
		position.MissedRanges = nil
	}
	return &pb.Error{Code: pb.CodeOutcomesExpired, Message: strings.Join(messages, "; ")}
}

// computeRewoundClock returns a log clock that no outcome of the last duration before position precedes.
// The part of duration that falls into a pause of the log clock does not move it.
func computeRewoundClock(position *wire.FeedPosition, duration time.Duration) (clockUS int64) {
	earliestUS := position.ClockUs - duration.Microseconds()
	clockUS = earliestUS
	for _, pause := range position.ClockPauses {
		clockUS = max(clockUS, min(earliestUS+pause.MinLagUs, pause.EndClockUs))
	}
	return clockUS
}

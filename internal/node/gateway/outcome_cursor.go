package gateway

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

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
		return &wire.FeedPosition{HistoryId: feed.FindHistoryID(feed.EndOffset), Offset: feed.EndOffset}
	}
	return &wire.FeedPosition{
		HistoryId: feed.FindHistoryID(feed.StartOffset), Offset: feed.StartOffset, SkipsExpired: true, IgnoredRanges: feed.ExpiredRanges,
	}
}

// advancePosition returns a copy of position at a later offset.
func advancePosition(position *wire.FeedPosition, historyID, offset uint64) *wire.FeedPosition {
	isPassed := func(ignored *pb.FeedGap) bool { return ignored.EndOffset <= offset }
	return &wire.FeedPosition{HistoryId: historyID, Offset: offset, IgnoredRanges: slices.DeleteFunc(slices.Clone(position.IgnoredRanges), isPassed)}
}

// isUnexpected reports whether a reader at position must be told of expired, which may be nil.
func isUnexpected(position *wire.FeedPosition, expired *pb.FeedGap) bool {
	return expired != nil && !position.SkipsExpired && !slices.ContainsFunc(position.IgnoredRanges, func(ignored *pb.FeedGap) bool {
		return ignored.StartOffset <= expired.StartOffset && expired.EndOffset <= ignored.EndOffset
	})
}

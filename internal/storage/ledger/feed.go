package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// ErrOffsetOutOfRange reports a read of an offset that has expired, is in a gap or is after the end of the feed.
var ErrOffsetOutOfRange = errors.New("offset out of range")

// DeletedRangeError is an ErrOffsetOutOfRange for outcomes that a release up to 2752578e has deleted with the expired ones that follow them.
type DeletedRangeError struct{ StartOffset, EndOffset uint64 }

func (e *DeletedRangeError) Error() string {
	return fmt.Sprintf("%v: an earlier release has deleted the outcomes at offsets [%d, %d) together with expired ones", ErrOffsetOutOfRange, e.StartOffset, e.EndOffset)
}

func (e *DeletedRangeError) Unwrap() error { return ErrOffsetOutOfRange }

var errMissingBlock = errors.New("the store is corrupt")

// EffectFeed names the feed of transactional effects. An outcome feed has its stream's name.
const EffectFeed = ""

// FeedStatus describes a feed as of a StoredIndex.
type FeedStatus struct {
	// Exists is false for a stream that never had an outcome feed.
	Exists bool
	// The feed holds the offsets in [StartOffset, EndOffset).
	StartOffset, EndOffset uint64
	// ExpiredOffset is the end of the records that only sinks keep.
	ExpiredOffset uint64
	// Sinks is ordered by name and must not be modified.
	Sinks []*pb.Sink
	// Gaps is ordered and must not be modified.
	Gaps []*pb.FeedGap
	// ExpiredRanges have left the middle of an outcome feed. They are ordered and must not be modified.
	ExpiredRanges []*pb.FeedGap
}

// SkipExpired returns the first offset from offset on that has not expired. It does not leave a gap in which offset is.
func (status FeedStatus) SkipExpired(offset uint64) uint64 {
	if offsetRanges(status.Gaps).skip(offset) != offset {
		return offset
	}
	return listRemovedRanges(status.StartOffset, status.ExpiredRanges).skip(offset)
}

// GetFeedStatus returns the bounds of feed and its sinks.
func (l *Ledger) GetFeedStatus(feed string) FeedStatus { return l.progress.stored.Load().feeds[feed] }

// ListFeeds returns the status of each feed by its name. The map must not be modified.
func (l *Ledger) ListFeeds() map[string]FeedStatus { return l.progress.stored.Load().feeds }

// WaitForEffect blocks until feed extends beyond offset.
func (l *Ledger) WaitForEffect(ctx context.Context, feed string, offset uint64) error {
	return l.progress.waitUntil(ctx, func(v *view) bool { return v.feeds[feed].EndOffset > offset })
}

// ReadFeed returns consecutive effects from offset. It stops at a gap, at an expired range, at the end of the
// feed, or with the block in which their encoded size reaches targetBytes.
func (l *Ledger) ReadFeed(feed string, offset uint64, targetBytes int) ([]*pb.Effect, error) {
	return l.ReadFeedPage(feed, offset, targetBytes, math.MaxInt)
}

// ReadFeedPage is ReadFeed for at most maxCount effects.
func (l *Ledger) ReadFeedPage(feed string, offset uint64, targetBytes, maxCount int) (effects []*pb.Effect, err error) {
	err = l.read(func(e *engine) error {
		effects, err = e.readEffects(feed, offset, targetBytes, maxCount)
		return err
	})
	return effects, err
}

func (e *engine) readEffects(feed string, offset uint64, targetBytes, maxCount int) (effects []*pb.Effect, err error) {
	status := e.progress.stored.Load().feeds[feed]
	end := offsetRanges(status.Gaps).findRangeEnd(offset, status.EndOffset)
	iterator, err := e.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	// A status that is read after the iterator opened covers every deletion it sees.
	latest := e.progress.stored.Load().feeds[feed]
	if offset < latest.StartOffset || offset > end {
		return nil, fmt.Errorf("%w: the feed holds offsets [%d, %d) and the read starts at %d", ErrOffsetOutOfRange, latest.StartOffset, status.EndOffset, offset)
	}
	expired := offsetRanges(latest.ExpiredRanges)
	if next := expired.skip(offset); next != offset {
		return nil, fmt.Errorf("%w: the outcomes at offsets [%d, %d) have expired before earlier ones, because the stream's retention was lowered",
			ErrOffsetOutOfRange, offset, next)
	}
	end = expired.findRangeEnd(offset, end)
	if offset == end && end < status.EndOffset {
		return nil, fmt.Errorf("%w: offset %d is in a gap that a restore of the cell left; the feed's status has the end of the gap", ErrOffsetOutOfRange, offset)
	}
	byteCount := 0
	for iterator.SeekGE(makeFeedKey(feed, offset)); offset < end && byteCount < targetBytes && len(effects) < maxCount; iterator.Next() {
		block, blockBytes, err := readFeedBlock(iterator, makeFeedPrefix(feed), offset)
		if errors.Is(err, errMissingBlock) && expired.skip(end) != end && isBlockAbsent(iterator, feed, end) {
			if len(effects) == 0 {
				return nil, &DeletedRangeError{StartOffset: offset, EndOffset: end}
			}
			break
		} else if err != nil {
			return nil, err
		}
		effects = append(effects, block[:min(uint64(len(block)), end-offset)]...)
		offset += uint64(len(block))
		byteCount += blockBytes
	}
	return effects[:min(len(effects), maxCount)], nil
}

// isBlockAbsent reports whether iterator is past every block of feed that ends before end.
func isBlockAbsent(iterator *pebble.Iterator, feed string, end uint64) bool {
	return iterator.Error() == nil && (!iterator.Valid() || bytes.Compare(iterator.Key(), makeFeedKey(feed, end)) >= 0)
}

// readFeedBlock returns the effects from offset to the end of the block at
// iterator, and the encoded size of the block.
func readFeedBlock(iterator *pebble.Iterator, prefix []byte, offset uint64) ([]*pb.Effect, int, error) {
	if !iterator.Valid() || !bytes.HasPrefix(iterator.Key(), prefix) {
		return nil, 0, errors.Join(iterator.Error(), fmt.Errorf("%w: no feed block holds offset %d", errMissingBlock, offset))
	}
	value, err := iterator.ValueAndErr()
	if err != nil {
		return nil, 0, err
	}
	effects, err := decodeFeedBlock(bytes.Clone(value), offset, binary.BigEndian.Uint64(iterator.Key()[len(prefix):]))
	return effects, len(value), err
}

// decodeFeedBlock returns the effects with offsets in [offset, lastOffset], where
// lastOffset is that of the block's last effect. They alias value.
func decodeFeedBlock(value []byte, offset, lastOffset uint64) ([]*pb.Effect, error) {
	var block wire.FeedBlock
	if err := block.UnmarshalVTUnsafe(value); err != nil {
		return nil, fmt.Errorf("decode the feed block that ends at offset %d: %w", lastOffset, err)
	}
	if offset > lastOffset || lastOffset-offset >= uint64(len(block.Effects)) {
		return nil, fmt.Errorf("%w: the feed block of %d effects that ends at offset %d lacks offset %d", errMissingBlock, len(block.Effects), lastOffset, offset)
	}
	effects := block.Effects[len(block.Effects)-1-int(lastOffset-offset):]
	for index, effect := range effects {
		effect.Offset = offset + uint64(index)
	}
	return effects, nil
}

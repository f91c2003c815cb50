package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/vireo/internal/protocol/wire"
)

// feedErasureInterval limits how often the tables that hold deleted records are rewritten.
const feedErasureInterval = time.Minute

// deleteRemovedRecords deletes what has left the feeds as of state, which must be durable. It writes all deletions at the end,
// because Pebble fragments all range deletions of a memtable again for the first iterator after each new one.
func (e *engine) deleteRemovedRecords(state *wire.LedgerState) error {
	removed := map[string]offsetRanges{EffectFeed: newOffsetRanges(0, state.FeedStart)}
	for _, feed := range state.OutcomeFeeds {
		removed[feed.Stream] = listRemovedRanges(feed.Start, feed.ExpiredRanges)
	}
	batch := e.db.NewBatch()
	defer batch.Close()
	for feed, ranges := range removed {
		if err := e.deleteFeedRanges(batch, feed, ranges); err != nil {
			return err
		}
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	for feed, ranges := range removed {
		e.deletedRanges.Store(feed, ranges)
	}
	return nil
}

func (e *engine) deleteFeedRanges(batch *pebble.Batch, feed string, removed offsetRanges) (err error) {
	previous, _ := e.deletedRanges.Load(feed)
	deleted, _ := previous.(offsetRanges)
	for _, added := range removed.subtract(deleted) {
		start, end := added.StartOffset, added.EndOffset
		err = errors.Join(err, batch.DeleteRange(makeFeedKey(feed, start), makeFeedKey(feed, end), nil),
			e.splitFeedBlock(feed, start, removed), e.splitFeedBlock(feed, end, removed), deleteResultNames(batch, feed, start, end))
	}
	return err
}

// splitFeedBlock replaces the block that holds both offset and its predecessor by one for each run of its records outside removed.
// A sink can stop inside a block, and its outcomes can have different retentions. No replay rewrites it, because the state file covers its entry.
func (e *engine) splitFeedBlock(feed string, offset uint64, removed offsetRanges) error {
	if offset == 0 {
		return nil
	}
	lastOffset, value, err := e.findFeedBlock(feed, offset)
	var block wire.FeedBlock
	if err := errors.Join(err, block.UnmarshalVTUnsafe(value)); err != nil {
		return err
	}
	firstOffset := lastOffset + 1 - uint64(len(block.Effects))
	if firstOffset >= offset {
		return nil
	}
	// Only the last run can overwrite the block, so every record stays readable meanwhile.
	for _, kept := range newOffsetRanges(firstOffset, lastOffset+1).subtract(removed) {
		run, err := (&wire.FeedBlock{Effects: block.Effects[kept.StartOffset-firstOffset : kept.EndOffset-firstOffset]}).MarshalVT()
		if err == nil {
			err = e.db.Set(makeFeedKey(feed, kept.EndOffset-1), run, pebble.NoSync)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findFeedBlock returns the first block of feed that ends at or after offset. If there is none, it returns offset and nil.
func (e *engine) findFeedBlock(feed string, offset uint64) (lastOffset uint64, value []byte, err error) {
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: makeFeedKey(feed, offset), UpperBound: makeFeedKey(feed, ^uint64(0))})
	if err != nil {
		return 0, nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	if !iterator.First() {
		return offset, nil, nil
	}
	value, err = iterator.ValueAndErr()
	return binary.BigEndian.Uint64(iterator.Key()[len(makeFeedPrefix(feed)):]), bytes.Clone(value), err
}

// feedEraser is the data with which the merger compacts deleted records away. Pebble would leave them in a table of mostly live ones.
type feedEraser struct {
	engine *engine
	// dbFailure ends when Pebble reports an error. Pebble 2.1.7 panics if a compaction is cancelled after it was picked
	// and before it starts. So only a failure cancels it: it waits for a flush, which Pebble retries without limit.
	dbFailure context.Context
	erased    map[string]offsetRanges
	erasedAt  time.Time
}

// eraseDeletedRecords stops between two feeds if ctx ends.
func (f *feedEraser) eraseDeletedRecords(ctx context.Context) (err error) {
	if time.Since(f.erasedAt) < feedErasureInterval {
		return nil
	}
	f.engine.deletedRanges.Range(func(key, value any) bool {
		err = f.eraseRanges(key.(string), value.(offsetRanges))
		return err == nil && ctx.Err() == nil
	})
	return err
}

func (f *feedEraser) eraseRanges(feed string, deleted offsetRanges) error {
	for _, added := range deleted.subtract(f.erased[feed]) {
		// The next block may have been trimmed.
		lastOffset, _, err := f.engine.findFeedBlock(feed, added.EndOffset)
		if err != nil {
			return err
		}
		err = f.engine.db.Compact(f.dbFailure, makeFeedKey(feed, added.StartOffset), makeFeedKey(feed, lastOffset+1), false)
		f.erasedAt = time.Now()
		if errors.Is(err, errCompactionPostponed) {
			return nil
		} else if err != nil {
			return err
		}
	}
	f.erased[feed] = deleted
	return nil
}

package pgsink

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	pb "example.com/vireo/api/vireov1"
)

const createSkippedSQL = `CREATE TABLE IF NOT EXISTS %s (
	cluster_id   text    NOT NULL,
	cell         integer NOT NULL,
	start_offset bigint  NOT NULL,
	end_offset   bigint  NOT NULL,
	PRIMARY KEY (cluster_id, cell, start_offset))`

// offsetRange holds the offsets [Start, End).
type offsetRange struct{ Start, End uint64 }

// skipGap continues after gap. The cell may have been restored from a backup that has effects at offsets
// which the table skipped after an earlier restore, so it copies those first.
func (c *cellCopier) skipGap(ctx context.Context, gap *pb.FeedGap) error {
	feed, err := c.feed.GetStatus(ctx)
	if err != nil {
		return err
	}
	for {
		skipped, err := c.listSkippedRanges(ctx)
		if err != nil {
			return err
		}
		missing, isFound := findUsedRange(feed, skipped)
		if !isFound {
			break
		}
		if err := c.copySkippedPage(ctx, missing); err != nil {
			return err
		}
	}
	c.logger.Warn("continuing after a restore of the cell; the table keeps the effects that the cell has lost",
		"lost_start_offset", gap.StartOffset, "lost_end_offset", c.position.offset, "next_offset", gap.EndOffset)
	return c.updateOffset(ctx, func() (uint64, error) { return c.table.skipOffsets(ctx, c.position, gap.EndOffset) })
}

// undoForeignSkips moves the stored offset back over the gaps of clusters that were restored later than
// this one, but ran before it. It fails if the table has their effects at offsets that this feed can use.
func (c *cellCopier) undoForeignSkips(ctx context.Context) error {
	for {
		skipped, err := c.listSkippedRanges(ctx)
		if err != nil || len(skipped) == 0 {
			return err
		}
		last := skipped[len(skipped)-1]
		copied := offsetRange{last.End, c.position.offset}
		feed, err := c.feed.GetStatus(ctx)
		if err != nil || canContinueAfter(feed, copied) {
			return err
		}
		if copied.Start < copied.End {
			if err := c.loadOffset(ctx); err != nil {
				return err
			}
			if c.position.offset != copied.End {
				continue // another process has moved it
			}
			return c.recordSkipOfEarlierRelease(ctx, feed, copied)
		}
		c.logger.Warn("returning from the gap of another restore of the cell", "offset", last.End, "next_offset", last.Start)
		if err := c.updateOffset(ctx, func() (uint64, error) { return c.table.undoSkip(ctx, c.position) }); err != nil {
			return err
		}
	}
}

// recordSkipOfEarlierRelease fails unless a sink that records no gap has continued in feed after a gap that ends in copied.
// Only the end of that skip is known, so it records the gap's last offset.
func (c *cellCopier) recordSkipOfEarlierRelease(ctx context.Context, feed *pb.FeedStatus, copied offsetRange) error {
	var gapEnd uint64
	for _, gap := range feed.Gaps {
		if gap.EndOffset <= copied.End {
			gapEnd = gap.EndOffset
		}
	}
	if gapEnd <= copied.Start {
		return c.table.newForeignRowsError(feed, copied)
	}
	if gapEnd < copied.End {
		if isStored, err := c.isEffectStored(ctx, copied.End-1); !isStored {
			return errors.Join(err, c.table.newForeignRowsError(feed, copied))
		}
	}
	return c.retryOperation(ctx, func() error {
		return c.table.runTransaction(ctx, func(ctx context.Context, tx pgx.Tx) error {
			return c.table.insertSkippedRange(ctx, tx, c.position.withOffset(gapEnd-1), gapEnd)
		})
	})
}

// isEffectStored reports whether the feed's effect and the table's row at offset are those of one request.
func (c *cellCopier) isEffectStored(ctx context.Context, offset uint64) (isStored bool, err error) {
	page, err := c.feed.ReadPage(ctx, offset, 0)
	if len(page.GetEffects()) == 0 {
		return false, err
	}
	err = c.retryOperation(ctx, func() error {
		return c.table.runTransaction(ctx, func(ctx context.Context, tx pgx.Tx) error {
			return tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM `+c.table.effects.Sanitize()+whereCellSQL+` AND feed_offset = $3 AND request_id = $4)`,
				c.position.clusterID, c.position.cell, offset, page.Effects[0].RequestId.Format()).Scan(&isStored)
		})
	})
	return isStored, err
}

func (t *table) newForeignRowsError(feed *pb.FeedStatus, copied offsetRange) error {
	err := fmt.Errorf("the offsets from %[1]d to before %[2]d were copied from another restore of this cluster, and this feed can use them too; "+
		"move those rows out of %[3]s, and set next_offset to %[1]d in %[4]s", copied.Start, copied.End, t.effects.Sanitize(), t.offsets.Sanitize())
	if feed.FindGap(copied.Start) == nil {
		return err
	}
	return fmt.Errorf("if a sink of an earlier release, which records no gap, has copied this restore's feed, delete the cell's rows in %s; otherwise %w", t.skipped.Sanitize(), err)
}

// canContinueAfter reports whether copied, which starts at the end of some cluster's gap, is a part of feed or inside one of its gaps.
func canContinueAfter(feed *pb.FeedStatus, copied offsetRange) bool {
	return slices.ContainsFunc(feed.Gaps, func(gap *pb.FeedGap) bool {
		return gap.EndOffset == copied.Start || gap.StartOffset <= copied.Start && copied.End < gap.EndOffset
	})
}

func (c *cellCopier) listSkippedRanges(ctx context.Context) (ranges []offsetRange, err error) {
	err = c.retryOperation(ctx, func() error {
		ranges, err = c.table.listSkippedRanges(ctx, c.position)
		return err
	})
	return ranges, err
}

// findUsedRange returns the rest of one of ranges, from the first offset at which feed has had an effect.
func findUsedRange(feed *pb.FeedStatus, ranges []offsetRange) (_ offsetRange, isFound bool) {
	for _, candidate := range ranges {
		for gap := feed.FindGap(candidate.Start); gap != nil; gap = feed.FindGap(candidate.Start) {
			candidate.Start = gap.EndOffset
		}
		if candidate.Start < min(candidate.End, feed.EndOffset) {
			return candidate, true
		}
	}
	return offsetRange{}, false
}

func (c *cellCopier) copySkippedPage(ctx context.Context, missing offsetRange) error {
	page, err := c.feed.ReadPage(ctx, missing.Start, 0)
	if err != nil {
		return fmt.Errorf("read offset %d, which %s lists as skipped after an earlier restore: %w", missing.Start, c.table.skipped.Sanitize(), err)
	}
	effects := page.Effects[:min(uint64(len(page.Effects)), missing.End-missing.Start)]
	return c.retryOperation(ctx, func() error {
		return c.rowLimit.storeEffects(effects, func(effects []*pb.Effect) error {
			return c.table.insertSkippedEffects(ctx, c.position.withOffset(missing.Start), effects)
		})
	})
}

// skipOffsets moves the stored offset to end if it is at from, records the range between them, and returns the stored offset.
// Only this creates the table of skipped ranges, so a sink needs no privilege for it until its cell is restored.
func (t *table) skipOffsets(ctx context.Context, from position, end uint64) (offset uint64, err error) {
	err = t.runTransaction(ctx, func(ctx context.Context, tx pgx.Tx) error {
		if err := createTable(ctx, tx, t.skipped, createSkippedSQL); err != nil {
			return err
		}
		offset, err = t.lockOffset(ctx, tx, from)
		if err != nil || offset != from.offset {
			return err
		}
		if err := t.insertSkippedRange(ctx, tx, from, end); err != nil {
			return err
		}
		offset = end
		return t.storeOffset(ctx, tx, from.withOffset(end))
	})
	return offset, err
}

// undoSkip reverses the skipOffsets that ended at from if the stored offset is still there, and returns the stored offset.
func (t *table) undoSkip(ctx context.Context, from position) (offset uint64, err error) {
	err = t.runTransaction(ctx, func(ctx context.Context, tx pgx.Tx) error {
		offset, err = t.lockOffset(ctx, tx, from)
		if err != nil || offset != from.offset {
			return err
		}
		err := tx.QueryRow(ctx, `DELETE FROM `+t.skipped.Sanitize()+whereCellSQL+` AND end_offset = $3 RETURNING start_offset`,
			from.clusterID, from.cell, from.offset).Scan(&offset)
		if err != nil {
			return err
		}
		return t.storeOffset(ctx, tx, from.withOffset(offset))
	})
	return offset, err
}

func (t *table) insertSkippedRange(ctx context.Context, tx pgx.Tx, from position, end uint64) error {
	if from.offset == end {
		return nil
	}
	_, err := tx.Exec(ctx, `INSERT INTO `+t.skipped.Sanitize()+` (cluster_id, cell, start_offset, end_offset) VALUES ($1, $2, $3, $4)
		ON CONFLICT (cluster_id, cell, start_offset) DO UPDATE SET end_offset = excluded.end_offset`, from.clusterID, from.cell, from.offset, end)
	return err
}

// listSkippedRanges returns the ranges of the cell before the position, in order.
func (t *table) listSkippedRanges(ctx context.Context, before position) (ranges []offsetRange, err error) {
	err = t.runTransaction(ctx, func(ctx context.Context, tx pgx.Tx) error {
		exists, err := hasTable(ctx, tx, t.skipped)
		if !exists {
			return err
		}
		rows, _ := tx.Query(ctx, `SELECT start_offset, end_offset FROM `+t.skipped.Sanitize()+whereCellSQL+` AND end_offset <= $3 ORDER BY start_offset`,
			before.clusterID, before.cell, before.offset) // CollectRows returns the error
		ranges, err = pgx.CollectRows(rows, pgx.RowToStructByPos[offsetRange])
		return err
	})
	return ranges, err
}

// insertSkippedEffects stores effects, which start at from, and removes their offsets from the skipped range that holds them.
// It stores nothing if no range holds them all, as when another process has stored some.
func (t *table) insertSkippedEffects(ctx context.Context, from position, effects []*pb.Effect) error {
	end := from.offset + uint64(len(effects))
	return t.runTransaction(ctx, func(ctx context.Context, tx pgx.Tx) error {
		var skipped offsetRange
		err := tx.QueryRow(ctx, `DELETE FROM `+t.skipped.Sanitize()+whereCellSQL+` AND start_offset <= $3 AND end_offset >= $4
			RETURNING start_offset, end_offset`, from.clusterID, from.cell, from.offset, end).Scan(&skipped.Start, &skipped.End)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if err != nil {
			return err
		}
		for _, rest := range []offsetRange{{skipped.Start, from.offset}, {end, skipped.End}} {
			if err := t.insertSkippedRange(ctx, tx, from.withOffset(rest.Start), rest.End); err != nil {
				return err
			}
		}
		return t.insertEffects(ctx, tx, from, effects)
	})
}

package pgsink

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	pb "example.com/vireo/api/vireov1"
)

const createHistorySQL = `CREATE TABLE IF NOT EXISTS %s (
	cluster_id   text    NOT NULL,
	cell         integer NOT NULL,
	history_id   bigint  NOT NULL,
	start_offset bigint  NOT NULL,
	next_offset  bigint  NOT NULL,
	PRIMARY KEY (cluster_id, cell, history_id))`

// maxFeedGrowth is a number of offsets that a feed takes months to use.
const maxFeedGrowth = 1 << 40

var errForeignRows = errors.New("the table has effects of another restore of this cluster, at offsets that this feed can use too")

// offsetRange holds the offsets [Start, End).
type offsetRange struct{ Start, End uint64 }

// copiedRanges holds, by history ID, the offsets of one cell that the table has copied or passed.
type copiedRanges map[uint64]offsetRange

// findUnreadPosition returns the position of the first effect of feed that the table lacks. A cell without a stored offset begins at
// initial. If the position begins a history that the table has not seen, lostRange has the preceding history's rows that feed lacks.
func (t *table) findUnreadPosition(ctx context.Context, initial position, feed *pb.FeedStatus, sinkName string) (next position, lostRange *offsetRange, err error) {
	err = t.runTransaction(ctx, func(ctx context.Context, tx pgx.Tx) error {
		copied, err := t.loadCopiedRanges(ctx, tx, initial, feed, sinkName)
		if err != nil {
			return err
		}
		nextOffsets := map[uint64]uint64{}
		for historyID, offsets := range copied {
			nextOffsets[historyID] = offsets.End
		}
		next = initial
		next.historyID, next.offset = feed.FindUnreadCursor(nextOffsets)
		if err := t.checkOffsetsAreFree(copied, feed, next); err != nil {
			return err
		}
		if _, isKnown := copied[next.historyID]; isKnown {
			return nil
		}
		gap := feed.FindGap(next.offset - 1)
		lostRange = &offsetRange{gap.StartOffset, max(gap.StartOffset, copied[feed.FindHistoryID(gap.StartOffset)].End)}
		return t.extendHistory(ctx, tx, next, next.offset)
	})
	return next, lostRange, err
}

// checkOffsetsAreFree stops the sink now, and not at the first collision of a primary key, which may come days later.
func (t *table) checkOffsetsAreFree(copied copiedRanges, feed *pb.FeedStatus, next position) error {
	end := next.offset + maxFeedGrowth
	for index, history := range feed.ListHistories() {
		if history.ID == next.historyID && index < len(feed.GetGaps()) {
			end = history.EndOffset
		}
	}
	for historyID, other := range copied {
		if historyID != next.historyID && max(other.Start, next.offset) < min(other.End, end) {
			name, _ := t.formatOffsetRow(position{historyID: historyID})
			return fmt.Errorf("%w: from %d to before %d. Restore or recover the cell again; or move those rows out of %s, and set next_offset to %[2]d for history_id %[5]d in %s",
				errForeignRows, other.Start, other.End, t.effects.Sanitize(), historyID, name)
		}
	}
	return nil
}

// loadCopiedRanges writes nothing unless the cell has no stored offset yet, or one that splitOffset must convert.
func (t *table) loadCopiedRanges(ctx context.Context, tx pgx.Tx, initial position, feed *pb.FeedStatus, sinkName string) (copiedRanges, error) {
	if err := t.insertMissingOffset(ctx, tx, initial); err != nil {
		return nil, err
	}
	firstEnd, err := t.splitOffset(ctx, tx, initial, feed, sinkName)
	if err != nil {
		return nil, err
	}
	copied := copiedRanges{0: {0, firstEnd}}
	exists, err := hasTable(ctx, tx, t.history)
	if !exists {
		return copied, err
	}
	var historyID uint64
	var offsets offsetRange
	// ForEachRow returns the error of the query.
	rows, _ := tx.Query(ctx, `SELECT history_id, start_offset, next_offset FROM `+t.history.Sanitize()+whereCellSQL, initial.clusterID, initial.cell)
	_, err = pgx.ForEachRow(rows, []any{&historyID, &offsets.Start, &offsets.End}, func() error {
		copied[historyID] = offsets
		return nil
	})
	return copied, err
}

// extendHistory raises the stored offset of a history other than the first. Only this creates their
// table, so a sink needs no privilege for it until its cell is restored.
func (t *table) extendHistory(ctx context.Context, tx pgx.Tx, next position, startOffset uint64) error {
	if err := createTable(ctx, tx, t.history, createHistorySQL); err != nil {
		return err
	}
	_, err := tx.Exec(ctx, `INSERT INTO `+t.history.Sanitize()+` AS stored (cluster_id, cell, history_id, start_offset, next_offset) VALUES ($1, $2, $3, $4, $5)
		ON CONFLICT (cluster_id, cell, history_id) DO UPDATE SET next_offset = greatest(stored.next_offset, excluded.next_offset)`,
		next.clusterID, next.cell, next.historyID, startOffset, next.offset)
	return err
}

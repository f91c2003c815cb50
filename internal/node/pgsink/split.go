package pgsink

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	pb "example.com/vireo/api/vireov1"
)

// splitOffset returns the cell's offset in its first history. The stored one can lie beyond that history: in a new table, after an
// operator has set it, or from a release up to 6f4d295, which kept a single offset. It then becomes one offset for each history.
func (t *table) splitOffset(ctx context.Context, tx pgx.Tx, cell position, feed *pb.FeedStatus, sinkName string) (offset uint64, err error) {
	err = tx.QueryRow(ctx, `SELECT next_offset FROM `+t.offsets.Sanitize()+whereCellSQL, cell.clusterID, cell.cell).Scan(&offset)
	if err != nil || offset < maxFeedGrowth { // no gap ends below that
		return offset, err
	}
	offset, err = t.lockOffset(ctx, tx, cell)
	if err != nil || offset < maxFeedGrowth {
		return offset, err
	}
	skipped, err := t.takeSkippedRanges(ctx, tx, cell)
	if err != nil {
		return 0, err
	}
	copied, isAmbiguous := assignHistories(listCopiedRanges(offset, skipped), feed, feed.FindSink(sinkName).GetOffset())
	if isAmbiguous {
		return 0, fmt.Errorf("%w. Restore the backup again. If instead a sink of release 05b570c or earlier has copied this feed, delete the cell's rows in %s",
			errForeignRows, t.skipped.Sanitize())
	}
	for historyID, offsets := range copied {
		next := position{clusterID: cell.clusterID, cell: cell.cell, historyID: historyID, offset: offsets.End}
		if historyID == 0 {
			err = t.storeOffset(ctx, tx, next)
		} else {
			err = t.extendHistory(ctx, tx, next, offsets.Start)
		}
		if err != nil {
			return 0, err
		}
	}
	return copied[0].End, nil
}

// takeSkippedRanges deletes and returns, in order, the ranges that release 6f4d295 skipped. Each ends where a history begins.
func (t *table) takeSkippedRanges(ctx context.Context, tx pgx.Tx, cell position) ([]offsetRange, error) {
	exists, err := hasTable(ctx, tx, t.skipped)
	if !exists {
		return nil, err
	}
	rows, _ := tx.Query(ctx, `WITH deleted AS (DELETE FROM `+t.skipped.Sanitize()+whereCellSQL+` RETURNING start_offset, end_offset)
		SELECT * FROM deleted ORDER BY start_offset`, cell.clusterID, cell.cell) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[offsetRange])
}

// listCopiedRanges returns the ranges before offset that are not skipped.
func listCopiedRanges(offset uint64, skipped []offsetRange) (ranges []offsetRange) {
	var start uint64
	for _, gap := range skipped {
		if gap.End <= offset {
			ranges, start = append(ranges, offsetRange{start, gap.Start}), gap.End
		}
	}
	return append(ranges, offsetRange{start, offset})
}

// assignHistories takes the start of each range for its history's ID, and divides a range at the gaps of feed that end in it.
// After a recorded skip, such a range may instead be all of another restore, unless the sink has acknowledged the gap to this feed.
func assignHistories(ranges []offsetRange, feed *pb.FeedStatus, acknowledgedOffset uint64) (_ copiedRanges, isAmbiguous bool) {
	copied := copiedRanges{}
	for _, rest := range ranges {
		historyID, followsSkip := rest.Start, rest.Start > 0
		for _, gap := range feed.GetGaps() {
			if gap.EndOffset <= rest.Start || gap.EndOffset > rest.End {
				continue
			}
			if acknowledgedOffset < gap.EndOffset && (followsSkip || gap.HistoryId != 0) {
				return nil, true
			}
			end := gap.StartOffset
			if end < rest.Start {
				end = gap.EndOffset // the history is not this feed's, so its end is unknown
			}
			copied[historyID] = offsetRange{rest.Start, end}
			historyID, rest.Start = gap.GetNextHistoryID(), gap.EndOffset
		}
		copied[historyID] = rest
	}
	return copied, false
}

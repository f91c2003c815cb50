// Package pgsink copies a cluster's effect feeds into a PostgreSQL table.
//
// Invariants:
//
//   - Effects and the offset after them commit in one transaction, which starts
//     by comparing the stored offset with that of its first effect. The table
//     therefore gets each effect once, in feed order, however many sinks write to
//     it and whenever they crash.
//   - The database's offset is the only authority. The cluster learns it
//     afterwards, and uses it only to decide what it may delete.
//   - A sink's name is bound to one table, so the cluster keeps the effects that this table lacks.
//     An acknowledgement names the server that has the offset, so no physical copy speaks for another.
//   - Effects that have left the feed stop the sink with an error.
//   - A restore keeps the cluster ID, so the database has one offset for each history of a cell. The
//     sink copies the first history of the feed that has effects after its offset.
package pgsink

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/config"
)

const (
	// acknowledgeInterval limits the log entries that acknowledgements cost.
	acknowledgeInterval = time.Second
	databaseRetryDelay  = 500 * time.Millisecond
	// targetTransactionTime is far below the statement timeout, and far above the time of a commit.
	targetTransactionTime = 5 * time.Second
	maxRowLimitGrowth     = 4
)

// Options configures a sink.
type Options struct {
	// Name is the sink's name in the cluster.
	Name string
	// DatabaseURL is a PostgreSQL connection string.
	DatabaseURL string
	// Table is "TABLE" or "SCHEMA.TABLE".
	Table  string
	Logger *slog.Logger
}

// Run copies every cell's feed until ctx ends, and then returns nil. It fails at
// once if the database is unusable at the start, and waits through later outages
// of the database or the cluster.
func Run(ctx context.Context, cluster *client.Client, options Options) error {
	// A connection is opened only when a cell needs it.
	table, err := openTable(ctx, options.DatabaseURL, options.Table, cluster.CountCells()+config.MaxAddedCellCount)
	if err != nil {
		return err
	}
	defer table.close()
	err = cluster.FollowCells(ctx, func(ctx context.Context, cell int) error {
		feed := cluster.Feed(cell).WithDestination(table.destination)
		copier := cellCopier{cluster: cluster, feed: feed, table: table, name: options.Name, logger: options.Logger.With("cell", cell)}
		return fmt.Errorf("copy the feed of cell %d: %w", cell, copier.run(ctx))
	})
	if ctx.Err() == nil {
		return err
	}
	return nil
}

// cellCopier copies the feed of one cell.
type cellCopier struct {
	cluster *client.Client
	feed    client.Feed
	table   *table
	name    string
	logger  *slog.Logger

	// startOffset is where a table without a stored offset begins.
	startOffset uint64
	// status has the feed's histories. It is read again when the cell rejects the position.
	status *pb.FeedStatus
	// position is at or behind the stored one, which another process may advance.
	position position
	// acknowledged is the last progress that the cell has got, and checkedAt the last time at which it was compared.
	acknowledged *pb.SinkInstance
	checkedAt    time.Time
	rowLimit     rowLimit
}

// run returns only with an error.
func (c *cellCopier) run(ctx context.Context) error {
	if err := c.adoptUnboundOffsets(ctx); err != nil {
		return err
	}
	feed, err := c.feed.RegisterSink(ctx, c.name)
	if err != nil {
		return err
	}
	c.position = position{clusterID: feed.ClusterId, cell: feed.Cell}
	// A table without an offset lacks all that the sink has ever got, including the effects that have left the feed since.
	c.startOffset = max(c.startOffset, feed.FindSink(c.name).GetFirstOffset())
	c.status = feed
	if err := c.loadOffset(ctx); err != nil {
		return err
	}
	// From here on the cell keeps effects for this server, also if a copy's sink passes them.
	if err := c.acknowledge(ctx); err != nil {
		return err
	}
	c.logger.Info("copying effects", "history_id", c.position.historyID, "offset", c.position.offset, "end_offset", feed.EndOffset)
	for {
		if err := c.copyPage(ctx); err != nil {
			return err
		}
		if err := c.acknowledge(ctx); err != nil {
			return err
		}
	}
}

// adoptUnboundOffsets starts a new table at the offsets of an unbound sink, because a cell keeps no acknowledged
// effect for it. It must precede the binding. Any other table without a cell's offset has lost its rows, so the
// offsets of all cells are stored together.
func (c *cellCopier) adoptUnboundOffsets(ctx context.Context) error {
	if !c.table.isNew {
		return nil
	}
	own, isUnbound, err := findUnboundPosition(ctx, c.feed, c.name)
	if !isUnbound {
		return err
	}
	c.startOffset = own.offset
	c.logger.Info("reading the offsets of the unbound sink from every cell")
	var positions []position
	for cell := range c.cluster.CountCells() {
		start, isUnbound, err := findUnboundPosition(ctx, c.cluster.Feed(cell), c.name)
		if err != nil {
			return err
		}
		if isUnbound {
			positions = append(positions, start)
		}
	}
	return c.retryOperation(ctx, func() error { return c.table.initializeOffsets(ctx, positions) })
}

func findUnboundPosition(ctx context.Context, source client.Feed, name string) (_ position, isUnbound bool, _ error) {
	feed, err := source.GetStatus(ctx)
	sink := feed.FindSink(name)
	if sink == nil || sink.Destination != "" {
		return position{}, false, err
	}
	return position{clusterID: feed.ClusterId, cell: feed.Cell, offset: max(sink.Offset, feed.StartOffset)}, true, nil
}

// loadOffset moves the position to the feed's first effect that the table lacks.
func (c *cellCopier) loadOffset(ctx context.Context) error {
	initial := position{clusterID: c.position.clusterID, cell: c.position.cell, offset: c.startOffset}
	return c.retryOperation(ctx, func() error {
		next, lostRange, err := c.table.findUnreadPosition(ctx, initial, c.status, c.name)
		if err != nil {
			return err
		}
		if lostRange != nil {
			c.logger.Warn("continuing after a restore of the cell; the table keeps the effects that the cell has lost",
				"lost_start_offset", lostRange.Start, "lost_end_offset", lostRange.End, "history_id", next.historyID, "next_offset", next.offset)
		}
		c.position = next
		return nil
	})
}

// handleRejectedPosition continues after a gap, in another history, or after the effects that another process has stored and acknowledged.
func (c *cellCopier) handleRejectedPosition(ctx context.Context, readError error) (err error) {
	rejected := c.position
	c.status, err = c.feed.GetStatus(ctx)
	if err != nil {
		return err
	}
	if err := c.loadOffset(ctx); err != nil || c.position != rejected {
		return err
	}
	return fmt.Errorf("the table cannot continue without a gap; was the sink removed, or the database restored from a backup? %w", readError)
}

func (c *cellCopier) copyPage(ctx context.Context) error {
	page, err := c.feed.WithHistory(c.position.historyID).ReadPage(ctx, c.position.offset, acknowledgeInterval)
	switch {
	case status.Code(err) == codes.OutOfRange:
		return c.handleRejectedPosition(ctx, err)
	case err != nil:
		return err
	case page.ClusterId != c.position.clusterID:
		return fmt.Errorf("the gateway's cluster changed from %q to %q", c.position.clusterID, page.ClusterId)
	case len(page.Effects) == 0:
		// A failover of the database can lose effects while the feed is idle.
		return c.loadOffset(ctx)
	default:
		return c.updateOffset(ctx, func() (uint64, error) { return c.appendEffects(ctx, page.Effects) })
	}
}

func (c *cellCopier) appendEffects(ctx context.Context, effects []*pb.Effect) (offset uint64, err error) {
	err = c.rowLimit.storeEffects(effects, func(effects []*pb.Effect) error {
		offset, err = c.table.appendEffects(ctx, c.position, effects)
		return err
	})
	return offset, err
}

// rowLimit is the most effects for one transaction. It is learned, because triggers can
// make a row cost anything. It starts from one row, as it does after a failure.
type rowLimit int

func (limit *rowLimit) get() int { return max(int(*limit), 1) }

// storeEffects calls store with as many of the first effects as one transaction has time for.
func (limit *rowLimit) storeEffects(effects []*pb.Effect, store func([]*pb.Effect) error) error {
	startedAt, rowCount := time.Now(), min(len(effects), limit.get())
	if err := store(effects[:rowCount]); err != nil {
		*limit = 0
		return err
	}
	limit.update(rowCount, time.Since(startedAt))
	return nil
}

func (limit *rowLimit) update(rowCount int, duration time.Duration) {
	fittingCount := int(float64(rowCount) * targetTransactionTime.Seconds() / max(duration, time.Microsecond).Seconds())
	switch {
	case duration > targetTransactionTime:
		*limit = rowLimit(fittingCount)
	case rowCount == limit.get():
		*limit = rowLimit(min(fittingCount+1, rowCount*maxRowLimitGrowth))
	}
}

// updateOffset is retryOperation for an operation that returns the stored offset.
func (c *cellCopier) updateOffset(ctx context.Context, operation func() (uint64, error)) error {
	return c.retryOperation(ctx, func() error {
		offset, err := operation()
		if err == nil {
			c.position.offset = offset
		}
		return err
	})
}

// retryOperation repeats an idempotent database operation until it succeeds or fails permanently.
func (c *cellCopier) retryOperation(ctx context.Context, operation func() error) error {
	for {
		err := operation()
		if err == nil || !isTransient(err) || ctx.Err() != nil {
			return err
		}
		c.logger.Warn("retrying after a database error", "error", err)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(databaseRetryDelay):
		}
	}
}

package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/wire"
)

// feedReadTimeout ends a read that a paused or isolated leader holds.
const feedReadTimeout = 3 * time.Second

// cellPage is the result of one read of a cell's outcome feed.
type cellPage struct {
	// position precedes the records. After a divergence, it is where the reader can continue.
	position *wire.FeedPosition
	// hasLoss means that this response must report the MissedRanges of position.
	hasLoss bool
	// page is nil if the cell lacks the feed, and with cause.
	page        *pb.ReadFeedResponse
	requestedAt time.Duration
	cause       *pb.Error
}

// isFinal reports whether a long poll ends with p.
func (p cellPage) isFinal() bool {
	return p.hasLoss || len(p.page.GetEffects()) > 0 || p.cause != nil && p.cause.Code != pb.CodeUnavailable
}

func (p cellPage) isDiverged() bool { return p.cause.GetCode() == pb.CodeCursorDiverged }

// isTruncated reports whether the cell has more records for this response.
func (p cellPage) isTruncated() bool {
	records := p.page.GetEffects()
	return !p.hasLoss && len(records) > 0 && records[len(records)-1].Offset+1 < p.page.EndOffset
}

type pageLimits struct{ count, sizeBytes int }

// outcomeReader reads the outcome feeds of one stream in all cells.
type outcomeReader struct {
	stream     string
	countCells func() int
	dialCell   func(cell uint64) (*grpc.ClientConn, error)
	getTime    func() time.Duration
	// skipsExpired passes expired records without a loss, for the first read from the oldest outcome.
	skipsExpired bool
}

func (g *Gateway) newOutcomeReader(stream string) outcomeReader {
	return outcomeReader{
		stream: stream, getTime: g.getTime, dialCell: g.findControlConn,
		countCells: func() int { return len(g.listActiveRoutes()) },
	}
}

// createCursor needs an answer from every cell.
func (r outcomeReader) createCursor(ctx context.Context, isAtEnd bool) (*wire.OutcomeCursor, *pb.Error) {
	ctx, cancel := context.WithTimeout(ctx, feedReadTimeout)
	defer cancel()
	cursor := &wire.OutcomeCursor{Positions: make([]*wire.FeedPosition, r.countCells())}
	causes := make([]*pb.Error, len(cursor.Positions))
	repliedAt := make([]time.Duration, len(cursor.Positions))
	var reads sync.WaitGroup
	for cell := range cursor.Positions {
		reads.Go(func() {
			feed, err := r.readStatus(ctx, cell)
			cursor.Positions[cell], causes[cell], repliedAt[cell] = &wire.FeedPosition{}, describeFeedError(cell, err), r.getTime()
			if err == nil {
				cursor.Positions[cell] = newStartPosition(feed, isAtEnd)
			}
			if cell == 0 {
				cursor.ClusterId = feed.GetClusterId()
			}
		})
	}
	reads.Wait()
	for cell, position := range cursor.Positions {
		if position.ClockUs != 0 {
			position.ClockUs += (r.getTime() - repliedAt[cell]).Microseconds()
		}
	}
	return cursor, cmp.Or(causes...)
}

// rewindCursor moves a cursor of start=now back, to before the outcomes of the last duration before its creation.
func (r outcomeReader) rewindCursor(ctx context.Context, cursor *wire.OutcomeCursor, duration time.Duration) *pb.Error {
	ctx, cancel := context.WithTimeout(ctx, feedReadTimeout)
	defer cancel()
	causes := make([]*pb.Error, len(cursor.Positions))
	var calls sync.WaitGroup
	for cell, position := range cursor.Positions {
		if position.ClockUs == 0 { // the cell had no feed
			continue
		}
		calls.Go(func() {
			conn, err := r.dialCell(uint64(cell))
			if err == nil {
				request := &wire.RewindPositionRequest{
					Stream: r.stream, ClockUs: computeRewoundClock(position, duration), EndOffset: position.Offset, HistoryId: position.HistoryId,
				}
				cursor.Positions[cell], err = wire.NewCellFeedsClient(conn).RewindPosition(ctx, request)
			}
			if err != nil {
				causes[cell] = &pb.Error{Code: pb.CodeUnavailable, Message: fmt.Sprintf("cell %d: %s", cell, status.Convert(err).Message())}
			}
		})
	}
	calls.Wait()
	return cmp.Or(causes...)
}

func (r outcomeReader) readStatus(ctx context.Context, cell int) (*pb.FeedStatus, error) {
	conn, err := r.dialCell(uint64(cell))
	if err != nil {
		return nil, err
	}
	return pb.NewFeedClient(conn).GetFeedStatus(ctx, &pb.GetFeedStatusRequest{Cell: uint32(cell), Stream: r.stream})
}

// describeFeedError returns nil if a cell after the first lacks the feed, since a change of the settings reaches it later.
func describeFeedError(cell int, err error) *pb.Error {
	message := fmt.Sprintf("cell %d: %s", cell, status.Convert(err).Message())
	switch code := status.Code(err); {
	case err == nil, code == codes.FailedPrecondition && cell > 0:
		return nil
	case code == codes.FailedPrecondition:
		return &pb.Error{Code: pb.CodeNoOutcomeFeed, Message: status.Convert(err).Message()}
	case code == codes.OutOfRange:
		return newInvalidError("the cursor does not fit %s", message)
	default:
		return &pb.Error{Code: pb.CodeUnavailable, Message: message}
	}
}

// listCells returns the indexes of all cells, and gives cursor a position in each added one.
func (r outcomeReader) listCells(cursor *wire.OutcomeCursor) (cells []int) {
	for cell := range r.countCells() {
		if cell == len(cursor.Positions) {
			cursor.Positions = append(cursor.Positions, &wire.FeedPosition{})
		}
		cells = append(cells, cell)
	}
	return cells
}

// listChangedCells returns the cells whose feeds do not end at cursor, and the error of one that has not answered.
// It sees every outcome that was reported before the call, for a commit in each cell.
func (r outcomeReader) listChangedCells(ctx context.Context, cursor *wire.OutcomeCursor) ([]int, *pb.Error) {
	end, cause := r.createCursor(ctx, true)
	return slices.DeleteFunc(r.listCells(cursor), func(cell int) bool {
		return cell >= len(end.Positions) || end.Positions[cell].ClockUs == 0 || end.Positions[cell].Offset == cursor.Positions[cell].Offset
	}), cause
}

// readCells returns a page for each position of cursor, which is empty except for cells, and moves cursor to the start of each that has
// not diverged. The cells share limit and feedPageBytes equally, so that a busy one starves no other, and little is read in vain.
func (r outcomeReader) readCells(ctx context.Context, cursor *wire.OutcomeCursor, cells []int, limit int) []cellPage {
	ctx, cancel := context.WithTimeout(ctx, feedReadTimeout)
	defer cancel()
	pages := make([]cellPage, len(cursor.Positions))
	readShares := func(cells []int) {
		share := pageLimits{count: (limit + len(cells) - 1) / len(cells), sizeBytes: feedPageBytes / len(cells)}
		var reads sync.WaitGroup
		for _, cell := range cells {
			reads.Go(func() {
				if page := r.readCell(ctx, cursor, cell, share); page.isFinal() || !pages[cell].isFinal() {
					pages[cell] = page
				}
			})
		}
		reads.Wait()
	}
	readShares(cells)
	busyCells := slices.DeleteFunc(slices.Clone(cells), func(cell int) bool { return !pages[cell].isTruncated() })
	if len(busyCells) > 0 && 2*len(busyCells) <= len(cells) { // the page could be more than half empty
		readShares(busyCells)
	}
	for _, cell := range cells {
		if !pages[cell].isDiverged() {
			cursor.Positions[cell] = pages[cell].position
		}
	}
	return pages
}

// readCell passes the gaps of restores, as client.Feed.ReadRange does, and the expired records.
func (r outcomeReader) readCell(ctx context.Context, cursor *wire.OutcomeCursor, cell int, limits pageLimits) cellPage {
	start := cursor.Positions[cell]
	result := cellPage{position: start, hasLoss: len(start.MissedRanges) > 0}
	for {
		position, requestedAt := result.position, r.getTime()
		page, err := r.readPage(ctx, cell, position, limits)
		divergence, expired := client.FindDivergence(err), page.GetExpiredRange()
		isMissed := false
		switch gap := divergence.GetGap(); {
		case gap != nil:
			result.position = advancePosition(position, gap.GetNextHistoryID(), gap.EndOffset)
			continue
		case divergence != nil:
			return r.describeDivergence(ctx, cursor, cell)
		case err != nil:
			result.cause = describeFeedError(cell, err)
			return result
		case page.ClusterId != cursor.ClusterId:
			return cellPage{position: position, cause: newForeignCursorError(cursor, page.ClusterId)}
		case expired == nil:
			result.position = advancePosition(position, position.HistoryId, position.Offset)
		default:
			result.position, isMissed = passExpiredRange(position, expired)
		}
		if isMissed && !r.skipsExpired {
			result.position.MissedRanges = append(result.position.MissedRanges, expired)
			result.hasLoss = result.hasLoss || expired.EndOffset >= start.DeferralEndOffset || len(page.Effects) == 0
		}
		if expired == nil || len(page.Effects) > 0 { // otherwise a gap may follow the expired range
			result.page, result.requestedAt = page, requestedAt
			return result
		}
	}
}

func (r outcomeReader) readPage(ctx context.Context, cell int, position *wire.FeedPosition, limits pageLimits) (*pb.ReadFeedResponse, error) {
	conn, err := r.dialCell(uint64(cell))
	if err != nil {
		return nil, err
	}
	return pb.NewFeedClient(conn).ReadFeed(ctx, &pb.ReadFeedRequest{
		Cell: uint32(cell), Stream: r.stream, HistoryId: position.HistoryId, Offset: position.Offset,
		MaxCount: uint32(limits.count), MaxBytes: uint32(limits.sizeBytes), SkipExpired: true, FeatureLevel: feature.Supported,
	})
}

// describeDivergence answers a position whose history the cell does not have.
func (r outcomeReader) describeDivergence(ctx context.Context, cursor *wire.OutcomeCursor, cell int) cellPage {
	position := cursor.Positions[cell]
	feed, err := r.readStatus(ctx, cell)
	if err != nil {
		return cellPage{position: position, cause: describeFeedError(cell, err)}
	}
	if feed.ClusterId != cursor.ClusterId {
		return cellPage{position: position, cause: newForeignCursorError(cursor, feed.ClusterId)}
	}
	return cellPage{position: newStartPosition(feed, false), cause: &pb.Error{Code: pb.CodeCursorDiverged, Message: fmt.Sprintf(
		"the cursor comes from another restore or recovery of cell %d; the returned one reads that cell again from its oldest outcome", cell)}}
}

func newForeignCursorError(cursor *wire.OutcomeCursor, clusterID string) *pb.Error {
	return newInvalidError("the cursor belongs to cluster %.64q, and this is cluster %q", cursor.ClusterId, clusterID)
}

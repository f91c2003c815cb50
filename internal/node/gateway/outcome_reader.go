package gateway

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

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
	// position precedes the records. After a loss, it is where the reader can continue.
	position *wire.FeedPosition
	// page is nil if the cell lacks the feed, and with cause.
	page        *pb.ReadFeedResponse
	requestedAt time.Duration
	cause       *pb.Error
}

// isFinal reports whether a long poll ends with p.
func (p cellPage) isFinal() bool {
	return len(p.page.GetEffects()) > 0 || p.cause != nil && p.cause.Code != pb.CodeUnavailable
}

func (p cellPage) isLoss() bool {
	return p.cause.GetCode() == pb.CodeOutcomesExpired || p.cause.GetCode() == pb.CodeCursorDiverged
}

// outcomeReader reads the outcome feeds of one stream in all cells.
type outcomeReader struct {
	stream     string
	countCells func() int
	dialCell   func(cell int) (pb.FeedClient, error)
	getTime    func() time.Duration
	// isLinearizable makes a read see every outcome that was reported before it, for a commit in each cell.
	isLinearizable bool
}

func (g *Gateway) newOutcomeReader(stream string) outcomeReader {
	return outcomeReader{
		stream: stream, getTime: g.getTime,
		countCells: func() int { return len(g.listActiveRoutes()) },
		dialCell: func(cell int) (pb.FeedClient, error) {
			conn, err := g.findControlConn(uint64(cell))
			return pb.NewFeedClient(conn), err
		},
	}
}

// createCursor needs an answer from every cell.
func (r outcomeReader) createCursor(ctx context.Context, isAtEnd bool) (*wire.OutcomeCursor, *pb.Error) {
	ctx, cancel := context.WithTimeout(ctx, feedReadTimeout)
	defer cancel()
	cursor := &wire.OutcomeCursor{Positions: make([]*wire.FeedPosition, r.countCells())}
	causes := make([]*pb.Error, len(cursor.Positions))
	var reads sync.WaitGroup
	for cell := range cursor.Positions {
		reads.Go(func() {
			feed, err := r.readStatus(ctx, cell)
			cursor.Positions[cell], causes[cell] = &wire.FeedPosition{}, describeFeedError(cell, err)
			if err == nil {
				cursor.Positions[cell] = newStartPosition(feed, isAtEnd)
			}
			if cell == 0 {
				cursor.ClusterId = feed.GetClusterId()
			}
		})
	}
	reads.Wait()
	return cursor, cmp.Or(causes...)
}

func (r outcomeReader) readStatus(ctx context.Context, cell int) (*pb.FeedStatus, error) {
	feeds, err := r.dialCell(cell)
	if err != nil {
		return nil, err
	}
	return feeds.GetFeedStatus(ctx, &pb.GetFeedStatusRequest{Cell: uint32(cell), Stream: r.stream})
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

// readCells returns a page for each cell, also for an added one, and moves cursor to the start of each that is no loss.
// Without a wait it reads every cell, so that a busy one starves no other. Otherwise the first final page ends the other reads.
func (r outcomeReader) readCells(ctx context.Context, cursor *wire.OutcomeCursor, wait time.Duration) []cellPage {
	pages := make([]cellPage, r.countCells())
	for len(cursor.Positions) < len(pages) {
		cursor.Positions = append(cursor.Positions, &wire.FeedPosition{})
	}
	ctx, cancel := context.WithTimeout(ctx, wait+feedReadTimeout)
	defer cancel()
	var reads sync.WaitGroup
	for cell := range pages {
		reads.Go(func() {
			pages[cell] = r.readCell(ctx, cursor, cell, wait)
			if wait > 0 && pages[cell].isFinal() {
				cancel()
			}
		})
	}
	reads.Wait()
	for cell, page := range pages {
		if !page.isLoss() {
			cursor.Positions[cell] = page.position
		}
	}
	return pages
}

// readCell passes the gaps of restores, as client.Feed.ReadRange does.
func (r outcomeReader) readCell(ctx context.Context, cursor *wire.OutcomeCursor, cell int, wait time.Duration) cellPage {
	position := cursor.Positions[cell]
	for {
		requestedAt := r.getTime()
		page, err := r.readPage(ctx, cell, position, wait)
		divergence, expired := client.FindDivergence(err), page.GetExpiredRange()
		switch gap := divergence.GetGap(); {
		case gap != nil:
			skipsExpired := position.SkipsExpired
			position = advancePosition(position, gap.GetNextHistoryID(), gap.EndOffset)
			position.SkipsExpired = skipsExpired
		case divergence != nil:
			return r.describeDivergence(ctx, cursor, cell)
		case err != nil:
			return cellPage{position: position, cause: describeFeedError(cell, err)}
		case page.ClusterId != cursor.ClusterId:
			return cellPage{position: position, cause: newForeignCursorError(cursor, page.ClusterId)}
		case isUnexpected(position, expired):
			position = advancePosition(position, expired.HistoryId, expired.EndOffset)
			position.SkipsExpired = true
			return cellPage{position: position, cause: &pb.Error{Code: pb.CodeOutcomesExpired, Message: fmt.Sprintf(
				"outcomes of cell %d have expired before they were read, at the offsets [%d, %d)", cell, expired.StartOffset, expired.EndOffset)}}
		case expired == nil:
			return cellPage{position: advancePosition(position, position.HistoryId, position.Offset), page: page, requestedAt: requestedAt}
		case len(page.Effects) > 0:
			return cellPage{position: advancePosition(position, expired.HistoryId, expired.EndOffset), page: page, requestedAt: requestedAt}
		default: // a gap may follow the expired range
			position = advancePosition(position, expired.HistoryId, expired.EndOffset)
		}
	}
}

func (r outcomeReader) readPage(ctx context.Context, cell int, position *wire.FeedPosition, wait time.Duration) (*pb.ReadFeedResponse, error) {
	feeds, err := r.dialCell(cell)
	if err == nil && r.isLinearizable {
		_, err = r.readStatus(ctx, cell)
	}
	if err != nil {
		return nil, err
	}
	return feeds.ReadFeed(ctx, &pb.ReadFeedRequest{
		Cell: uint32(cell), Stream: r.stream, HistoryId: position.HistoryId, Offset: position.Offset,
		WaitUs: wait.Microseconds(), SkipExpired: true, FeatureLevel: feature.Supported,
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

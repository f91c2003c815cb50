package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A page takes pageCopyCount times its size in the form of messages and JSON, and outcomeOverheadBytes for each outcome.
const pageCopyCount, outcomeOverheadBytes = 4, 2 << 10

// pollCells sets query.cursor, and reads until a cell has a final page or the wait ends.
// It fails if it has nothing to return and a cell has not answered, so that an empty page means that there is no outcome.
func (g *Gateway) pollCells(ctx context.Context, query *outcomeQuery) (pages []cellPage, cause *pb.Error) {
	reader := g.newOutcomeReader(query.stream)
	if query.cursor == nil {
		query.cursor, cause = reader.createCursor(ctx, query.startsAtEnd)
		// If the response is lost, a repeated call starts later. So the cursor is returned at once.
		if cause != nil || query.startsAtEnd {
			return nil, cause
		}
		reader.skipsExpired = true
	} else if query.rewind > 0 {
		if cause := reader.rewindCursor(ctx, query.cursor, query.rewind); cause != nil {
			return nil, cause
		}
	}
	pages = g.readPages(ctx, reader, query, reader.listCells(query.cursor))
	reader.skipsExpired = false
	if hasFinalPage(pages) || query.wait == 0 && findPollError(pages) != nil {
		return pages, findPollError(pages)
	}
	for !g.isDraining.Load() && ctx.Err() == nil {
		startedAt := g.getTime()
		wait := min(query.receivedAt+query.wait-startedAt, feedPollInterval)
		if wait <= 0 || g.checkReadAccess(query.authorization, query.stream) != nil {
			break
		}
		if pages = g.readPages(ctx, reader, query, g.waitForCells(ctx, reader, query.cursor, wait)); hasFinalPage(pages) {
			return pages, findPollError(pages)
		}
		time.Sleep(startedAt + wait - g.getTime()) // a cell without a leader fails at once
	}
	cells, cause := reader.listChangedCells(ctx, query.cursor)
	if pages = g.readPages(ctx, reader, query, cells); cause != nil && !hasFinalPage(pages) {
		return nil, cause
	}
	return pages, findPollError(pages)
}

// readPages is readCells within the gateway's budget. It keeps the reservation only for a final page.
func (g *Gateway) readPages(ctx context.Context, reader outcomeReader, query *outcomeQuery, cells []int) (pages []cellPage) {
	if len(cells) == 0 {
		return nil
	}
	sizeBytes := pageCopyCount*(feedPageBytes+len(cells)*maxFeedBlockBytes) + query.limit*outcomeOverheadBytes
	var err error
	if query.reservation, err = g.readBudget.Reserve(ctx, query.stream, int64(sizeBytes)); err != nil {
		return []cellPage{{cause: &pb.Error{Code: pb.CodeUnavailable, Message: "the client has closed the connection"}}}
	}
	g.options.RequestThreads()
	if pages = reader.readCells(ctx, query.cursor, cells, query.limit); !hasFinalPage(pages) {
		query.reservation.Release()
	}
	return pages
}

// waitForCells returns the first cells in which a read from cursor would find something, or none after wait.
func (g *Gateway) waitForCells(ctx context.Context, reader outcomeReader, cursor *wire.OutcomeCursor, wait time.Duration) (changed []int) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	cells := reader.listCells(cursor)
	isChanged := make([]bool, len(cells))
	var waits sync.WaitGroup
	for _, cell := range cells {
		waits.Go(func() {
			for err := error(nil); err == nil && ctx.Err() == nil; {
				var hasRecords bool
				hasRecords, err = g.waitForRecords(ctx, uint32(cell), reader.stream, cursor.Positions[cell])
				if hasRecords || status.Code(err) == codes.OutOfRange {
					isChanged[cell] = true
					cancel()
				}
			}
		})
	}
	waits.Wait()
	return slices.DeleteFunc(cells, func(cell int) bool { return !isChanged[cell] })
}

func hasFinalPage(pages []cellPage) bool { return slices.ContainsFunc(pages, cellPage.isFinal) }

func findPollError(pages []cellPage) *pb.Error {
	isFinal := hasFinalPage(pages)
	for _, page := range pages {
		if code := page.cause.GetCode(); code == pb.CodeInvalidRequest || code == pb.CodeNoOutcomeFeed || code == pb.CodeUnavailable && !isFinal {
			return page.cause
		}
	}
	return nil
}

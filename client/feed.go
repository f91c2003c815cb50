package client

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/feature"
)

const (
	// feedAttemptTimeout ends an attempt that a paused or isolated node holds. It doubles
	// each time that it expires, up to maxFeedAttemptTimeout, since the cause may be a slow link.
	feedAttemptTimeout    = 5 * time.Second
	maxFeedAttemptTimeout = 320 * time.Second
	feedRetryDelay        = 100 * time.Millisecond
	// feedPollWait is how long ReadRange waits in one call for a new effect.
	feedPollWait       = time.Second
	feedReadAheadPages = 4
)

// Feed is the effect feed of one cell, or one of its outcome feeds. Its methods
// retry while the cell has no reachable leader, until their context ends, and
// return other failures as gRPC status errors. It is safe for concurrent use.
//
// To apply each effect once, store the cursor in the same transaction as the effects: the last one's
// HistoryId, and the offset after it. Resume from there with WithHistory, and acknowledge it afterwards.
type Feed struct {
	client      *Client
	service     pb.FeedClient
	cell        uint32
	stream      string
	destination string
	// skipsDownloads leaves each ResultObject in its record.
	skipsDownloads bool
	previousOffset uint64
	historyID      uint64
	instance       *pb.SinkInstance
	skipsExpired   bool
}

// ExpiredError reports that the records in [StartOffset, EndOffset) have left the feed unread. Its gRPC code is OutOfRange.
type ExpiredError struct{ StartOffset, EndOffset uint64 }

func (e *ExpiredError) Error() string { return e.GRPCStatus().Err().Error() }

// GRPCStatus makes status.Code work on the error.
func (e *ExpiredError) GRPCStatus() *status.Status {
	return status.Newf(codes.OutOfRange, "the records at offsets [%d, %d) have expired", e.StartOffset, e.EndOffset)
}

// Feed returns the effect feed of cell, which is in [0, CountCells()). It needs an admin token.
func (c *Client) Feed(cell int) Feed {
	return Feed{client: c, service: pb.NewFeedClient(c.Conn()), cell: uint32(cell)}
}

// OutcomeFeed returns the outcomes of stream in cell, each as an Effect with a Completion. The
// stream needs outcome_feed. A token for the stream may read it; sinks need an admin token.
func (c *Client) OutcomeFeed(cell int, stream string) Feed {
	return Feed{client: c, service: pb.NewFeedClient(c.Conn()), cell: uint32(cell), stream: stream}
}

// WithDestination returns a Feed whose RegisterSink binds a sink to destination, which identifies what the sink writes to
// and holds no secret. Its RegisterSink and AcknowledgeSink fail with FailedPrecondition for a sink that is bound to another.
func (f Feed) WithDestination(destination string) Feed {
	f.destination = destination
	return f
}

// WithInstance returns a Feed whose AcknowledgeSink speaks for one physical copy of the destination. The cell keeps a record
// until every instance that has ever acknowledged has it, or is unbound. Its UnbindSink removes only the instance with that Id.
func (f Feed) WithInstance(instance *pb.SinkInstance) Feed {
	f.instance = instance
	return f
}

// WithHistory returns a Feed whose offsets belong to a history: the HistoryId of the last effect that the caller has read, or the
// GetLastHistoryID of the status that its offsets come from. If the feed never had that history, as after another restore
// of the cell, reads and acknowledgements fail with an error for FindDivergence. Without a history, that also holds for
// every offset after a restore or a recovery, except the start of the feed.
func (f Feed) WithHistory(historyID uint64) Feed {
	f.historyID = historyID
	return f
}

// FindDivergence returns the detail of an error for a cursor at which the feed does not continue, or nil.
func FindDivergence(err error) *pb.FeedDivergence {
	for _, detail := range status.Convert(err).Details() {
		if divergence, isDivergence := detail.(*pb.FeedDivergence); isDivergence {
			return divergence
		}
	}
	return nil
}

// WithPreviousOffset returns a Feed whose AcknowledgeSink fails with OutOfRange if the sink is before offset,
// because a recovery or a restore has lost an earlier acknowledgement and the records that it parked.
func (f Feed) WithPreviousOffset(offset uint64) Feed {
	f.previousOffset = offset
	return f
}

// WithoutDownloads returns a Feed whose records keep their ResultObject for DownloadResult, so that
// a lost result or an outage of the object store does not stop the reading.
func (f Feed) WithoutDownloads() Feed {
	f.skipsDownloads = true
	return f
}

// ParkedFeed returns the records that the sink called name has parked in this outcome feed. It exists once there has
// been one. Acknowledging them under the same name deletes them.
func (f Feed) ParkedFeed(name string) Feed {
	f.stream, f.destination, f.historyID = pb.FormatParkedFeedName(f.stream, name), "", 0
	return f
}

// GetStatus returns the offsets that the feed holds and its sinks. The end
// offset covers the effects of every outcome received before the call.
func (f Feed) GetStatus(ctx context.Context) (*pb.FeedStatus, error) {
	return callLeader(ctx, f, 0, f.service.GetFeedStatus, &pb.GetFeedStatusRequest{Cell: f.cell, Stream: f.stream})
}

// RegisterSink makes the cell keep every effect that the sink called name has
// not acknowledged. It changes nothing if the sink exists.
func (f Feed) RegisterSink(ctx context.Context, name string) (*pb.FeedStatus, error) {
	request := &pb.RegisterSinkRequest{Cell: f.cell, Stream: f.stream, Name: name, Destination: f.destination}
	return callLeader(ctx, f, 0, f.service.RegisterSink, request)
}

// AcknowledgeSink records that the sink has durably stored every effect before
// offset. clusterID is that of the status that RegisterSink returned.
//
// In an outcome feed, rejections name the exceptions, in order, which the cell appends to the sink's ParkedFeed.
func (f Feed) AcknowledgeSink(ctx context.Context, clusterID, name string, offset uint64, rejections ...*pb.Rejection) (*pb.FeedStatus, error) {
	for {
		request := &pb.AcknowledgeSinkRequest{
			Cell: f.cell, Stream: f.stream, ClusterId: clusterID, Name: name, Destination: f.destination, HistoryId: f.historyID, Instance: f.instance,
			Offset: offset, PreviousOffset: f.previousOffset, Rejections: rejections[:min(len(rejections), pb.MaxRejectionsPerCall)],
		}
		rejections = rejections[len(request.Rejections):]
		if len(rejections) > 0 {
			request.Offset = min(offset, rejections[0].Offset)
		}
		feed, err := callLeader(ctx, f, 0, f.service.AcknowledgeSink, request)
		if err != nil || len(rejections) == 0 {
			return feed, err
		}
	}
}

// UnbindSink lets the next RegisterSink bind the sink called name to another destination.
func (f Feed) UnbindSink(ctx context.Context, name string) (*pb.FeedStatus, error) {
	request := &pb.UnbindSinkRequest{Cell: f.cell, Stream: f.stream, Name: name, InstanceId: f.instance.GetId()}
	return callLeader(ctx, f, 0, f.service.UnbindSink, request)
}

// RemoveSink lets the cell delete the effects that only this sink was keeping.
func (f Feed) RemoveSink(ctx context.Context, name string) (*pb.FeedStatus, error) {
	return callLeader(ctx, f, 0, f.service.RemoveSink, &pb.RemoveSinkRequest{Cell: f.cell, Stream: f.stream, Name: name})
}

// ReadPage returns consecutive effects from offset. At the end of the feed it
// waits up to wait for one, and may return none. Large results are downloaded.
func (f Feed) ReadPage(ctx context.Context, offset uint64, wait time.Duration) (*pb.ReadFeedResponse, error) {
	page, err := f.readRawPage(ctx, offset, wait)
	if err != nil || f.skipsDownloads {
		return page, err
	}
	if err := f.loadResults(ctx, page); err != nil {
		return nil, err
	}
	return page, nil
}

// readRawPage leaves large results in the object store.
func (f Feed) readRawPage(ctx context.Context, offset uint64, wait time.Duration) (*pb.ReadFeedResponse, error) {
	request := &pb.ReadFeedRequest{
		Cell: f.cell, Stream: f.stream, HistoryId: f.historyID, Offset: offset, WaitUs: wait.Microseconds(), FeatureLevel: feature.Supported,
		SkipExpired: f.skipsExpired,
	}
	return callLeader(ctx, f, wait, f.service.ReadFeed, request)
}

// FindGap returns the gap that made a read at offset fail with readError, or nil. A restore
// of the cell leaves one. The reader continues at its EndOffset, in the history of its GetNextHistoryID.
func (f Feed) FindGap(ctx context.Context, offset uint64, readError error) *pb.FeedGap {
	if status.Code(readError) != codes.OutOfRange {
		return nil
	}
	if divergence := FindDivergence(readError); divergence != nil {
		return divergence.Gap
	}
	feed, _ := f.GetStatus(ctx) // on a failure the caller reports readError
	return feed.FindGap(offset)
}

// ReadRange yields the effects with offsets in [start, end) in order, skipping gaps and waiting
// for those that do not exist yet; an end of math.MaxUint64 follows the feed. It
// stops after yielding an error, except an *ExpiredError: a loop that continues then gets the next record that the feed holds.
func (f Feed) ReadRange(ctx context.Context, start, end uint64) iter.Seq2[*pb.Effect, error] {
	return func(yield func(*pb.Effect, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		reader := pageReader{feed: f, end: end}
		for offset := start; offset < end; {
			effects, err := reader.readEffects(ctx, offset)
			if gap := f.FindGap(ctx, offset, err); gap != nil {
				offset, reader.feed.historyID, reader.pending = gap.EndOffset, gap.GetNextHistoryID(), nil
				continue
			}
			if page := reader.readAfterExpiry(ctx, offset, err); page.GetExpiredRange() != nil {
				offset, effects = min(page.ExpiredRange.EndOffset, end), page.Effects
				if !yield(nil, &ExpiredError{page.ExpiredRange.StartOffset, offset}) {
					return
				}
			} else if err != nil {
				yield(nil, err)
				return
			}
			for index, effect := range effects[:min(uint64(len(effects)), end-offset)] {
				if err := reader.feed.loadResult(ctx, effect); status.Code(err) == codes.OutOfRange {
					reader.pending = nil
					break // the record has expired since its page was read, which the next read reports
				} else if err != nil {
					yield(nil, err)
					return
				}
				effects[index] = nil // the page must not keep a large result
				if !yield(effect, nil) {
					return
				}
				offset++
			}
		}
	}
}

// pageReader reads ahead through a backlog, so that the leader, the gateway and
// this process work at the same time. A page's length is unknown until it arrives,
// so each read starts a little before the estimated end of the previous one.
type pageReader struct {
	feed Feed
	end  uint64
	// pending is ordered by offset.
	pending []pendingPage
}

type pendingPage struct {
	offset uint64
	wait   func() (*pb.ReadFeedResponse, error)
}

func (r *pageReader) startRead(ctx context.Context, offset uint64) pendingPage {
	feed := r.feed
	// The second caller of a OnceValues function waits for the first.
	wait := sync.OnceValues(func() (*pb.ReadFeedResponse, error) { return feed.readRawPage(ctx, offset, feedPollWait) })
	go wait() //nolint:errcheck // readEffects receives the error
	return pendingPage{offset, wait}
}

// readAfterExpiry returns the page after the expired records at offset if those caused readError. One call gets both, because the range can grow.
func (r *pageReader) readAfterExpiry(ctx context.Context, offset uint64, readError error) *pb.ReadFeedResponse {
	if status.Code(readError) != codes.OutOfRange {
		return nil
	}
	feed := r.feed
	feed.skipsExpired = true
	page, _ := feed.readRawPage(ctx, offset, 0) // on a failure the caller reports readError
	if expired := page.GetExpiredRange(); expired != nil {
		r.feed.historyID, r.pending = expired.HistoryId, nil
	}
	return page
}

// readEffects returns consecutive effects from offset, or none.
func (r *pageReader) readEffects(ctx context.Context, offset uint64) ([]*pb.Effect, error) {
	next := pendingPage{offset, func() (*pb.ReadFeedResponse, error) { return r.feed.readRawPage(ctx, offset, feedPollWait) }}
	if len(r.pending) > 0 && r.pending[0].offset <= offset {
		next, r.pending = r.pending[0], r.pending[1:]
	}
	page, err := next.wait()
	if err != nil && next.offset == offset {
		return nil, err
	}
	// A failed read that started earlier counts as empty, and is repeated at offset.
	pageLength := uint64(len(page.GetEffects()))
	if pageLength > 0 {
		r.feed.historyID = page.Effects[pageLength-1].HistoryId
	}
	stride := pageLength - pageLength/16
	for stride > 0 && len(r.pending) < feedReadAheadPages {
		start := next.offset + pageLength
		if len(r.pending) > 0 {
			start = r.pending[len(r.pending)-1].offset + stride
		}
		// At the end of the feed pages are short, and reading ahead would repeat them.
		if start >= r.end || start+pageLength > page.EndOffset {
			break
		}
		r.pending = append(r.pending, r.startRead(ctx, start))
	}
	return page.GetEffects()[min(offset-next.offset, pageLength):], nil
}

// callLeader repeats an idempotent call that the server may hold for wait.
func callLeader[Request, Reply any](
	ctx context.Context, feed Feed, wait time.Duration, method func(context.Context, Request, ...grpc.CallOption) (Reply, error), request Request,
) (Reply, error) {
	var cause error
	for timeout := feedAttemptTimeout; ; {
		attemptContext, cancel := context.WithTimeout(ctx, wait+timeout)
		reply, err := method(attemptContext, request)
		cancel()
		if status.Code(err) == codes.DeadlineExceeded {
			timeout = min(2*timeout, maxFeedAttemptTimeout)
		}
		if cause == nil || status.Code(err) != codes.DeadlineExceeded { // an earlier answer says more than a timeout
			cause = err
		}
		isGatewayStale := pb.IsUnknownCellError(err) && int(feed.cell) < feed.client.CountCells()
		if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded && !isGatewayStale {
			return reply, err
		}
		if err := waitForRetry(ctx, cause); err != nil {
			return reply, err
		}
	}
}

// waitForRetry returns cause if ctx ends first.
func waitForRetry(ctx context.Context, cause error) error {
	select {
	case <-ctx.Done():
		return fmt.Errorf("%w (%w)", cause, ctx.Err())
	case <-time.After(feedRetryDelay/2 + rand.N(feedRetryDelay)):
		return nil
	}
}

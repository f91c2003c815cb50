// Package webhook posts a stream's outcomes to one URL, as Standard Webhooks specifies.
//
// Invariants:
//
//   - The cluster's offset for the sink passes an outcome only after the receiver has
//     confirmed it, or in the commit that parks it. Delivery is at least once, in no order.
//   - A sink's name is bound to one URL, so no other receiver's confirmation moves its offset.
//   - Every attempt for one request has the same webhook-id.
//   - A body with "late": false is sent only before the request's deadline.
//   - The outcomes in memory are bounded in count and bytes.
package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

const (
	// acknowledgeInterval limits the log entries that acknowledgements cost.
	acknowledgeInterval = time.Second
	// An outcome counts as its result and recordOverheadBytes, so at most 4,096 wait at once.
	// A result from the object store counts as at most a quarter of the limit.
	maxPendingBytes     = 64 << 20
	recordOverheadBytes = 16 << 10
	// maxRejectionCount stops the reading while the cell has no room to park.
	maxRejectionCount = 1 << 16
)

// Options configures a sink.
type Options struct {
	// Name is the sink's name in the outcome feed of Stream.
	Name, Stream string
	URL          string
	// AllowPlaintext permits an http URL whose host is not loopback.
	AllowPlaintext bool
	// Secrets have the form whsec_BASE64. Each signs every message, so that a receiver can change its own.
	Secrets []string
	// Concurrency limits the open HTTP requests.
	Concurrency int
	// Timeout limits the time without progress in one attempt, and RetryTimeout how long a parked outcome is retried without a Replay.
	Timeout, RetryTimeout time.Duration
	// LateMargin is the time allowed for the network from the client to the leader and from here to the receiver.
	LateMargin time.Duration
	Logger     *slog.Logger
}

// Run delivers the outcomes of every cell until ctx ends, and then returns nil. It waits
// through outages of the receiver and the cluster, and fails if the receiver answers 410.
func Run(ctx context.Context, cluster *client.Client, options Options) error {
	receiver, err := newReceiver(options, cluster.ListStageNames)
	if err != nil {
		return err
	}
	defer receiver.client.CloseIdleConnections()
	pendingBytes := semaphore.NewWeighted(maxPendingBytes)
	err = cluster.FollowCells(ctx, func(ctx context.Context, cell int) error {
		return fmt.Errorf("deliver the outcomes of cell %d: %w", cell, receiver.followFeed(ctx, cluster, cell, pendingBytes))
	})
	if ctx.Err() == nil {
		return err
	}
	return nil
}

// followFeed returns only with an error.
func (r *receiver) followFeed(ctx context.Context, cluster *client.Client, cell int, pendingBytes *semaphore.Weighted) error {
	feed := r.selectFeed(cluster, cell)
	for isFeedPending(ctx, feed, cell) {
		if err := sleep(ctx, acknowledgeInterval); err != nil {
			return err
		}
	}
	registered, err := feed.RegisterSink(ctx, r.options.Name)
	for err == nil {
		if registered.FindSink(r.options.Name) == nil {
			return fmt.Errorf("sink %q has been removed", r.options.Name)
		}
		reader := &cellReader{feed: feed.WithHistory(registered.GetLastHistoryID()), receiver: r, pendingBytes: pendingBytes}
		// OutOfRange means that another process of this sink has moved on, that the sink is removed, or that the cell has begun another history.
		if err = reader.run(ctx, registered); status.Code(err) == codes.OutOfRange {
			registered, err = feed.GetStatus(ctx)
		}
	}
	return err
}

// isFeedPending reports whether a cell after the first lacks the feed, as one does that was added while outcome_feed was off.
func isFeedPending(ctx context.Context, feed client.Feed, cell int) bool {
	return cell > 0 && isFeedAbsent(ctx, feed)
}

func isFeedAbsent(ctx context.Context, feed client.Feed) bool {
	_, err := feed.GetStatus(ctx)
	return status.Code(err) == codes.FailedPrecondition
}

// cellReader delivers the feed of one cell from the sink's acknowledged offset.
type cellReader struct {
	feed         client.Feed
	receiver     *receiver
	pendingBytes *semaphore.Weighted

	mutex sync.Mutex
	// Every offset before nextOffset has been delivered, except those in pending and rejections.
	nextOffset uint64
	pending    map[uint64]struct{}
	// rejections holds the messages that the next acknowledgements will park.
	rejections []*pb.Rejection
	// lastParkedAt starts as the time of the registration, because an earlier process may have parked messages.
	lastParkedAt time.Time
}

// run returns only with an error.
func (r *cellReader) run(ctx context.Context, registered *pb.FeedStatus) error {
	options := r.receiver.options
	r.nextOffset, r.pending = registered.FindSink(options.Name).GetOffset(), map[uint64]struct{}{}
	r.lastParkedAt = time.Now()
	options.Logger.Info("delivering outcomes", "cell", registered.Cell, "offset", r.nextOffset, "end_offset", registered.EndOffset)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.acknowledgeDeliveries(ctx, registered) })
	group.Go(func() error { return r.readPages(ctx, group, registered) })
	group.Go(func() error { return r.retryParked(ctx) })
	return group.Wait()
}

// readMessages returns one page of feed, which is empty at the end of the feed and in a gap.
func (r *receiver) readMessages(
	ctx context.Context, feed client.Feed, registered *pb.FeedStatus, offset uint64,
) (messages []*message, nextOffset uint64, _ error) {
	requestedAt := time.Now()
	page, err := feed.ReadPage(ctx, offset, acknowledgeInterval)
	gap := feed.FindGap(ctx, offset, err)
	switch {
	case gap != nil:
		r.options.Logger.Warn("continuing after a restore of the cell", "cell", registered.Cell, "offset", offset, "gap_start_offset", gap.StartOffset)
		return nil, gap.EndOffset, nil
	case err != nil:
		return nil, 0, err
	case page.ClusterId != registered.ClusterId:
		return nil, 0, fmt.Errorf("the gateway's cluster changed from %q to %q", registered.ClusterId, page.ClusterId)
	}
	for _, record := range page.Effects {
		messages = append(messages, r.newMessage(record, page, requestedAt))
	}
	return messages, offset + uint64(len(messages)), nil
}

func (r *cellReader) readPages(ctx context.Context, deliveries *errgroup.Group, registered *pb.FeedStatus) error {
	for offset := registered.FindSink(r.receiver.options.Name).GetOffset(); ; {
		for r.countRejections() >= maxRejectionCount {
			if err := sleep(ctx, acknowledgeInterval); err != nil {
				return err
			}
		}
		messages, nextOffset, err := r.receiver.readMessages(ctx, r.feed, registered, offset)
		if expired := r.findExpiredRange(ctx, offset, err); expired != nil {
			nextOffset, err = expired.EndOffset, nil
		}
		if err != nil {
			return err
		}
		for _, m := range messages {
			sizeBytes := m.computeWeight()
			err := r.pendingBytes.Acquire(ctx, sizeBytes)
			if err != nil {
				return err
			}
			r.update(func() { r.pending[m.offset], r.nextOffset = struct{}{}, m.offset+1 })
			deliveries.Go(func() error {
				defer r.pendingBytes.Release(sizeBytes)
				return r.deliverMessage(ctx, m)
			})
		}
		offset = nextOffset
		r.update(func() { r.nextOffset = offset })
	}
}

// findExpiredRange returns the outcomes at offset that had left the feed before the sink's registration, if those caused readError.
func (r *cellReader) findExpiredRange(ctx context.Context, offset uint64, readError error) (expired *client.ExpiredError) {
	if status.Code(readError) != codes.OutOfRange {
		return nil
	}
	current, _ := r.feed.GetStatus(ctx) // on a failure the caller reports readError
	if sink := current.FindSink(r.receiver.options.Name); sink == nil || sink.Offset > offset {
		return nil
	}
	for _, err := range r.feed.ReadRange(ctx, offset, current.EndOffset) {
		expired, _ = errors.AsType[*client.ExpiredError](err)
		break
	}
	return expired
}

func (r *cellReader) deliverMessage(ctx context.Context, m *message) error {
	var rejection *pb.Rejection
	err := m.loadResult(ctx, r.feed)
	if err == nil {
		rejection, err = r.receiver.deliver(ctx, m)
	} else if ctx.Err() == nil {
		// A few large results that wait for the store would take all of pendingBytes.
		rejection, err = r.receiver.parkMessage(m, err), nil
	}
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.pending, m.offset)
	if rejection != nil {
		r.rejections = append(r.rejections, rejection)
	}
	return nil
}

func (r *cellReader) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

func (r *cellReader) countRejections() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.rejections)
}

func (r *cellReader) getLastParkingTime() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastParkedAt
}

// takeProgress returns the offset of the first pending message, and removes and returns the rejections before it, in order.
func (r *cellReader) takeProgress() (offset uint64, rejections []*pb.Rejection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	offset = r.nextOffset
	for pendingOffset := range r.pending {
		offset = min(offset, pendingOffset)
	}
	slices.SortFunc(r.rejections, func(a, b *pb.Rejection) int { return cmp.Compare(a.Offset, b.Offset) })
	for len(r.rejections) > 0 && r.rejections[0].Offset < offset {
		rejections = append(rejections, r.rejections[0])
		r.rejections = r.rejections[1:]
	}
	return offset, rejections
}

func (r *cellReader) acknowledgeDeliveries(ctx context.Context, registered *pb.FeedStatus) error {
	name := r.receiver.options.Name
	for acknowledgedOffset := registered.FindSink(name).GetOffset(); ; {
		err := sleep(ctx, acknowledgeInterval)
		if err != nil {
			return err
		}
		offset, rejections := r.takeProgress()
		if offset == acknowledgedOffset {
			continue
		}
		progress := &acknowledgement{
			replay: &replay{receiver: r.receiver, feed: r.feed}, feed: r.feed, status: registered, endOffset: offset, rejections: rejections,
			onParked: func() { r.update(func() { r.lastParkedAt = time.Now() }) },
		}
		err = progress.run(ctx)
		if err != nil {
			return err
		}
		acknowledgedOffset, registered = offset, progress.status
	}
}

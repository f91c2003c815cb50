// Package webhook posts a stream's outcomes to one URL, as Standard Webhooks specifies.
//
// Invariants:
//
//   - The cluster's offset for the sink passes an outcome only after the receiver has
//     confirmed it, or RetryTimeout has passed. Delivery is at least once, in no order.
//   - Every attempt for one request has the same webhook-id.
//   - A body with "late": false is sent only before the request's deadline.
//   - The outcomes in memory are bounded in count and bytes.
package webhook

import (
	"context"
	"fmt"
	"log/slog"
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
	// Timeout limits one attempt, and RetryTimeout all attempts for one outcome.
	Timeout, RetryTimeout time.Duration
	// LateMargin is the time allowed for the network from the client to the leader and from here to the receiver.
	LateMargin time.Duration
	Logger     *slog.Logger
}

// Run delivers the outcomes of every cell until ctx ends, and then returns nil. It waits
// through outages of the receiver and the cluster, and fails if the receiver answers 410.
func Run(ctx context.Context, cluster *client.Client, options Options) error {
	receiver, err := newReceiver(options, cluster.ListStageNames())
	if err != nil {
		return err
	}
	defer receiver.client.CloseIdleConnections()
	pendingBytes := semaphore.NewWeighted(maxPendingBytes)
	group, groupContext := errgroup.WithContext(ctx)
	for cell := range cluster.CountCells() {
		group.Go(func() error {
			for {
				reader := &cellReader{feed: cluster.OutcomeFeed(cell, options.Stream), receiver: receiver, pendingBytes: pendingBytes}
				// Another process of this sink has moved on.
				if err := reader.run(groupContext); status.Code(err) != codes.OutOfRange {
					return fmt.Errorf("deliver the outcomes of cell %d: %w", cell, err)
				}
			}
		})
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// cellReader delivers the feed of one cell from the sink's acknowledged offset.
type cellReader struct {
	feed         client.Feed
	receiver     *receiver
	pendingBytes *semaphore.Weighted

	mutex sync.Mutex
	// Every offset before nextOffset has been delivered, except those in pending.
	nextOffset uint64
	pending    map[uint64]struct{}
}

// run returns only with an error.
func (r *cellReader) run(ctx context.Context) error {
	options := r.receiver.options
	registered, err := r.feed.RegisterSink(ctx, options.Name)
	if err != nil {
		return err
	}
	r.nextOffset, r.pending = registered.FindSink(options.Name).GetOffset(), map[uint64]struct{}{}
	options.Logger.Info("delivering outcomes", "cell", registered.Cell, "offset", r.nextOffset, "end_offset", registered.EndOffset)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.acknowledgeDeliveries(ctx, registered) })
	group.Go(func() error { return r.readPages(ctx, group, registered) })
	return group.Wait()
}

func (r *cellReader) readPages(ctx context.Context, deliveries *errgroup.Group, registered *pb.FeedStatus) error {
	for offset := registered.FindSink(r.receiver.options.Name).GetOffset(); ; {
		requestedAt := time.Now()
		page, err := r.feed.ReadPage(ctx, offset, acknowledgeInterval)
		if gap := r.feed.FindGap(ctx, offset, err); gap != nil {
			r.receiver.options.Logger.Warn("continuing after a restore of the cell", "cell", registered.Cell, "offset", offset, "gap_start_offset", gap.StartOffset)
			offset = gap.EndOffset
			r.update(func() { r.nextOffset = offset })
			continue
		} else if err != nil {
			return err
		}
		if page.ClusterId != registered.ClusterId {
			return fmt.Errorf("the gateway's cluster changed from %q to %q", registered.ClusterId, page.ClusterId)
		}
		for _, record := range page.Effects {
			message := r.receiver.newMessage(record, page, requestedAt)
			sizeBytes := int64(min(recordOverheadBytes+len(record.Completion.GetOutcome().GetResult()), maxPendingBytes/4))
			if err := r.pendingBytes.Acquire(ctx, sizeBytes); err != nil {
				return err
			}
			recordOffset := offset
			offset++
			r.update(func() { r.pending[recordOffset], r.nextOffset = struct{}{}, offset })
			deliveries.Go(func() error {
				defer r.pendingBytes.Release(sizeBytes)
				err := r.receiver.deliver(ctx, message)
				if err == nil {
					r.update(func() { delete(r.pending, recordOffset) })
				}
				return err
			})
		}
	}
}

func (r *cellReader) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

func (r *cellReader) getDeliveredOffset() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	offset := r.nextOffset
	for pendingOffset := range r.pending {
		offset = min(offset, pendingOffset)
	}
	return offset
}

func (r *cellReader) acknowledgeDeliveries(ctx context.Context, registered *pb.FeedStatus) error {
	name := r.receiver.options.Name
	for acknowledgedOffset := registered.FindSink(name).GetOffset(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(acknowledgeInterval):
		}
		if offset := r.getDeliveredOffset(); offset > acknowledgedOffset {
			if _, err := r.feed.AcknowledgeSink(ctx, registered.ClusterId, name, offset); err != nil {
				return err
			}
			acknowledgedOffset = offset
		}
	}
}

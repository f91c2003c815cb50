package webhook

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

const (
	// parkedRetryInterval limits the mean rate of attempts for the parked messages of one cell.
	parkedRetryInterval = 20 * time.Millisecond
	// minPassCount overrides that limit: no pause between two passes exceeds RetryTimeout / minPassCount.
	minPassCount = 10
)

// Replay makes one attempt for each parked message of the sink, however old. It can run beside the sink.
func Replay(ctx context.Context, cluster *client.Client, options Options) (deliveredCount, parkedCount uint64, _ error) {
	receiver, err := newReceiver(options, cluster.ListStageNames)
	if err != nil {
		return 0, 0, err
	}
	defer receiver.client.CloseIdleConnections()
	for cell := range cluster.CountCells() {
		replay := &replay{receiver: receiver, feed: receiver.selectFeed(cluster, cell)}
		if isFeedPending(ctx, replay.feed, cell) {
			continue
		}
		err := replay.run(ctx)
		deliveredCount += replay.deliveredCount
		if err != nil {
			return deliveredCount, parkedCount, fmt.Errorf("replay the parked outcomes of cell %d: %w", cell, err)
		}
		feed, err := replay.feed.GetStatus(ctx)
		if err != nil {
			return deliveredCount, parkedCount, err
		}
		parkedCount += feed.FindSink(options.Name).GetParkedCount()
	}
	return deliveredCount, parkedCount, nil
}

// retryParked replays the messages that were parked within RetryTimeout. It returns only with an error.
func (r *cellReader) retryParked(ctx context.Context) error {
	var startedAt, endedAt time.Time
	last := &replay{}
	for {
		err := sleep(ctx, acknowledgeInterval)
		if err != nil {
			return err
		}
		parkedAt := r.getLastParkingTime()
		interval := computePassInterval(endedAt.Sub(parkedAt), last.remainingCount, r.receiver.options.RetryTimeout)
		if !last.hasFailure && parkedAt.Before(startedAt) || time.Since(endedAt) < interval {
			continue
		}
		startedAt = time.Now()
		last = &replay{receiver: r.receiver, feed: r.feed, minParkedUnixMs: startedAt.Add(-r.receiver.options.RetryTimeout).UnixMilli()}
		err = last.run(ctx)
		if err != nil {
			return err
		}
		endedAt = time.Now()
	}
}

// computePassInterval returns the pause after a pass that has ended sinceParking after the last message was parked.
func computePassInterval(sinceParking time.Duration, remainingCount uint64, retryTimeout time.Duration) time.Duration {
	return min(min(max(sinceParking, 0), maxBackoff)+time.Duration(remainingCount)*parkedRetryInterval, retryTimeout/minPassCount)
}

// replay is one pass over the parked messages of one cell. They form a queue, so removing a delivered one moves
// those before it to the end. A pass that delivers nothing stores nothing.
type replay struct {
	receiver *receiver
	// feed is the outcome feed.
	feed client.Feed
	// A message that was parked before minParkedUnixMs gets no attempt.
	minParkedUnixMs int64

	deliveredCount, remainingCount uint64
	hasFailure                     bool
	// rejections holds the undelivered messages that no acknowledgement has passed.
	rejections []*pb.Rejection
	// parked is the last known status of the parked feed.
	parked *pb.FeedStatus
}

func (r *replay) run(ctx context.Context) error {
	name := r.receiver.options.Name
	feed, err := r.feed.GetStatus(ctx)
	switch sink := feed.FindSink(name); {
	case err != nil:
		return err
	case sink == nil:
		return fmt.Errorf("sink %q is not registered; see \"vireo sink list\"", name)
	case !sink.AllowsDestination(r.receiver.destination):
		return fmt.Errorf("sink %q is bound to the destination %q, and the URL's is %q", name, sink.Destination, r.receiver.destination)
	case sink.ParkedCount == 0:
		return nil
	}
	parked, err := r.feed.ParkedFeed(name).GetStatus(ctx)
	if err != nil {
		return r.ignoreLostFeed(ctx, err)
	}
	return r.replayRange(ctx, parked)
}

// ignoreLostFeed returns err, or nil if a recovery has lost the parked feed. The outcome feed then has its messages again.
func (r *replay) ignoreLostFeed(ctx context.Context, err error) error {
	if status.Code(err) == codes.FailedPrecondition && isFeedAbsent(ctx, r.feed.ParkedFeed(r.receiver.options.Name)) {
		return nil
	}
	return err
}

// replayRange covers the offsets that parked lists.
func (r *replay) replayRange(ctx context.Context, parked *pb.FeedStatus) (err error) {
	parkedFeed := r.feed.ParkedFeed(r.receiver.options.Name)
	r.parked = parked
	for offset, endOffset := parked.StartOffset, parked.EndOffset; offset < endOffset; {
		offset, err = r.replayPage(ctx, offset, endOffset)
		if status.Code(err) == codes.OutOfRange { // another process has replayed these offsets, or the cell has lost an acknowledgement
			r.parked, err = parkedFeed.GetStatus(ctx)
			offset = r.parked.GetStartOffset()
			r.rejections = nil
			r.hasFailure = true // it has moved those that failed beyond endOffset
		}
		if err != nil {
			return r.ignoreLostFeed(ctx, err)
		}
	}
	return nil
}

func (r *replay) replayPage(ctx context.Context, offset, endOffset uint64) (nextOffset uint64, _ error) {
	parkedFeed := r.feed.ParkedFeed(r.receiver.options.Name).WithHistory(r.parked.GetLastHistoryID())
	messages, nextOffset, err := r.receiver.readMessages(ctx, parkedFeed, r.parked, offset)
	if err != nil {
		return 0, err
	}
	messages = slices.DeleteFunc(messages, func(m *message) bool { return m.offset >= endOffset })
	err = r.postMessages(ctx, messages)
	if err != nil {
		return 0, err
	}
	deliveredOffset, passedCount := uint64(0), 0
	for _, m := range messages {
		if m.rejection == nil {
			r.deliveredCount++
			deliveredOffset, passedCount = m.offset+1, len(r.rejections)
		} else {
			r.remainingCount++
			r.hasFailure = r.hasFailure || r.isSelected(m)
			r.rejections = append(r.rejections, m.rejection)
		}
	}
	if deliveredOffset > 0 {
		progress := &acknowledgement{
			replay: r, feed: parkedFeed, status: r.parked, endOffset: deliveredOffset, rejections: r.rejections[:passedCount], onParked: func() {},
		}
		err = progress.run(ctx)
		r.parked = progress.status
		r.deliveredCount += progress.deliveredCount
		r.remainingCount -= progress.deliveredCount
		r.rejections = r.rejections[passedCount:]
	}
	return nextOffset, err
}

func (r *replay) isSelected(m *message) bool { return m.rejection.ParkedUnixMs >= r.minParkedUnixMs }

// postMessages clears the rejection of each message that it delivers, and updates that of each that fails.
func (r *replay) postMessages(ctx context.Context, messages []*message) error {
	attempts, ctx := errgroup.WithContext(ctx)
	attempts.SetLimit(r.receiver.options.Concurrency)
	loadedBytes := semaphore.NewWeighted(maxPendingBytes)
	for _, m := range messages {
		if !r.isSelected(m) {
			continue
		}
		attempts.Go(func() error {
			err := r.postMessage(ctx, m, loadedBytes)
			switch {
			case err == nil:
				m.rejection = nil
			case isFatal(ctx, err):
				return err
			default:
				m.rejection = m.newRejection(err)
			}
			return nil
		})
	}
	return attempts.Wait()
}

// postMessage keeps the result in memory only during its attempt.
func (r *replay) postMessage(ctx context.Context, m *message, loadedBytes *semaphore.Weighted) error {
	sizeBytes := m.computeWeight()
	if err := loadedBytes.Acquire(ctx, sizeBytes); err != nil {
		return err
	}
	defer loadedBytes.Release(sizeBytes)
	defer func() { m.Data.Result = nil }()
	if err := m.loadResult(ctx, r.feed); err != nil {
		return err
	}
	return r.receiver.repost(ctx, m)
}

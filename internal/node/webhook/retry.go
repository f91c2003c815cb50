package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
)

const (
	minBackoff, maxBackoff = 200 * time.Millisecond, 5 * time.Minute
	// maxPause limits the pause after a 429 without Retry-After, and maxRetryAfter that with one.
	maxPause, maxRetryAfter = 30 * time.Second, time.Hour
	// minParkingDelay is how long a message fails before it is parked, if the receiver confirms others.
	minParkingDelay = 5 * time.Second
	// maxThrottledAttempts parks a message that the receiver throttles every time.
	maxThrottledAttempts = 10
)

// statusError is a response with a status other than 2xx and 410.
type statusError struct {
	statusCode int
	retryAfter time.Duration
}

func (e *statusError) Error() string { return fmt.Sprintf("the receiver answered %d", e.statusCode) }

// isThrottling reports whether the receiver asks for fewer requests.
func (e *statusError) isThrottling() bool {
	return e != nil && (e.statusCode == http.StatusTooManyRequests || e.statusCode == http.StatusServiceUnavailable && e.retryAfter > 0)
}

// isContentError reports whether the receiver objects to the message itself.
func (e *statusError) isContentError() bool {
	return e != nil && slices.Contains([]int{
		http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity,
	}, e.statusCode)
}

// deliver repeats m until it is confirmed, or returns the rejection with which to park it.
//
// A run of messages that always fail looks like an outage until a later one is tried. The delay before parking
// is therefore as long as the receiver had confirmed nothing, so that an outage parks few messages.
func (r *receiver) deliver(ctx context.Context, m *message) (*pb.Rejection, error) {
	err := r.post(ctx, m)
	parkAt := m.attemptedAt.Add(min(max(r.getFailureDuration(), minParkingDelay), maxBackoff, r.options.RetryTimeout))
	backoff := minBackoff
	for attemptCount := 1; err != nil && !isFatal(ctx, err); attemptCount++ {
		failure, _ := errors.AsType[*statusError](err)
		if failure.isContentError() || !time.Now().Before(parkAt) && (!failure.isThrottling() || attemptCount >= maxThrottledAttempts) {
			return r.parkMessage(m, err), nil
		}
		r.retryWarnings.Do(func() { r.options.Logger.Warn("retrying a webhook", "request_id", m.Data.RequestID, "error", err) })
		delay := backoff/2 + rand.N(backoff/2)
		if failure != nil {
			delay = max(delay, min(failure.retryAfter, time.Until(parkAt)))
		}
		err = sleep(ctx, delay)
		if err == nil {
			err = r.repost(ctx, m)
		}
		backoff = min(2*backoff, maxBackoff)
	}
	return nil, err
}

// repost leaves half of the concurrency to first attempts, which messages that time out could otherwise take.
func (r *receiver) repost(ctx context.Context, m *message) error {
	err := r.retrySlots.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer r.retrySlots.Release(1)
	return r.post(ctx, m)
}

// post makes one attempt, once the throttle allows it.
func (r *receiver) post(ctx context.Context, m *message) error {
	startedAt, err := r.throttle.acquire(ctx)
	if err != nil {
		return err
	}
	m.attemptedAt = startedAt
	err = r.sendRequest(ctx, m)
	if errors.Is(err, errDeadlinePassed) {
		err = r.sendRequest(ctx, m)
	}
	now := time.Now()
	failure, _ := errors.AsType[*statusError](err)
	r.throttle.release(startedAt, now, failure)
	if err == nil {
		r.failingSince.Store(nil)
	} else if !failure.isContentError() {
		r.failingSince.CompareAndSwap(nil, &now)
	}
	return err
}

func (r *receiver) getFailureDuration() time.Duration {
	if failingSince := r.failingSince.Load(); failingSince != nil {
		return time.Since(*failingSince)
	}
	return 0
}

func (r *receiver) parkMessage(m *message, cause error) *pb.Rejection {
	r.parkingWarnings.Do(func() { r.options.Logger.Warn("parking a webhook", "request_id", m.Data.RequestID, "error", cause) })
	return m.newRejection(cause)
}

func (m *message) newRejection(cause error) *pb.Rejection {
	return &pb.Rejection{
		Offset: m.offset, Reason: fmt.Sprintf("%.128s", strings.ToValidUTF8(cause.Error(), "?")),
		ParkedUnixMs: cmp.Or(m.rejection.GetParkedUnixMs(), time.Now().UnixMilli()),
	}
}

// isFatal reports whether the error of an attempt ends the sink.
func isFatal(ctx context.Context, err error) bool {
	return errors.Is(err, errGone) || ctx.Err() != nil
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

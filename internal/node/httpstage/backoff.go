package httpstage

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"example.com/vireo/stage"
)

// The backoff doubles with each attempt of an item, from initialBackoff to 3.2 s.
const (
	initialBackoff  = 100 * time.Millisecond
	maxBackoffShift = 5
)

// rateLimitError is a response with status 429.
type rateLimitError struct {
	receivedAt time.Time
	// retryAfter is at most 0 without a valid Retry-After header.
	retryAfter time.Duration
}

func (*rateLimitError) Error() string { return "the service answered status 429" }

func newRateLimitError(header http.Header) *rateLimitError {
	cause := &rateLimitError{receivedAt: time.Now()}
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		cause.retryAfter = time.Duration(seconds) * time.Second
	} else if retryAt, err := http.ParseTime(value); err == nil {
		serviceTime, err := http.ParseTime(header.Get("Date"))
		if err != nil {
			serviceTime = cause.receivedAt
		}
		cause.retryAfter = retryAt.Sub(serviceTime)
	}
	return cause
}

// getRetryTime returns the earliest time for the attempt after the given one, which counts from 1.
func (e *rateLimitError) getRetryTime(attempt int) time.Time {
	backoff := initialBackoff << min(max(attempt-1, 0), maxBackoffShift)
	return e.receivedAt.Add(max(e.retryAfter, backoff+rand.N(backoff/2)))
}

// waitForRetryTime holds a batch until its rate-limited items may be retried, because the
// dispatcher gives a returned item to any replica at once. It uses at most half of the time
// that ctx has left, since a batch that exceeds its timeout makes the worker exit.
func waitForRetryTime(ctx context.Context, items []stage.Item, results []stage.Result) {
	var delay time.Duration
	for index := range results {
		if cause, isRateLimited := errors.AsType[*rateLimitError](results[index].Err); isRateLimited {
			delay = max(delay, time.Until(cause.getRetryTime(items[index].Attempt)))
		}
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		delay = min(delay, time.Until(deadline)/2)
	}
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

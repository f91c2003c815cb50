package webhook

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// responder is a receiver without a network, which takes 10 ms of a synctest bubble for each response.
type responder func() (statusCode int, retryAfter string)

func (respond responder) RoundTrip(*http.Request) (*http.Response, error) {
	statusCode, retryAfter := respond()
	time.Sleep(10 * time.Millisecond)
	return &http.Response{StatusCode: statusCode, Header: http.Header{"Retry-After": {retryAfter}}, Body: http.NoBody}, nil
}

func newFakeReceiver(t *testing.T, respond responder) *receiver {
	options := newOptions("http://127.0.0.1/")
	options.Concurrency = 16
	r, err := newReceiver(options, func() []string { return nil })
	require.NoError(t, err)
	var mutex sync.Mutex
	r.client.Transport = responder(func() (int, string) {
		mutex.Lock()
		defer mutex.Unlock()
		return respond()
	})
	return r
}

func deliverMessages(t *testing.T, r *receiver, count int) {
	var deliveries sync.WaitGroup
	for range count {
		deliveries.Go(func() {
			rejection, err := r.deliver(t.Context(), newTestMessage(r, 0, 1))
			assert.NoError(t, err)
			assert.Nil(t, rejection)
		})
	}
	deliveries.Wait()
}

func TestRetryAfterPausesEveryMessage(t *testing.T) {
	for _, statusCode := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			startedAt, earlyCount := time.Now(), 0
			r := newFakeReceiver(t, func() (int, string) {
				if time.Since(startedAt) >= time.Minute {
					return http.StatusOK, ""
				}
				earlyCount++
				return statusCode, "60"
			})
			deliverMessages(t, r, 1000)
			require.Equal(t, r.options.Concurrency, earlyCount)
			require.Less(t, time.Since(startedAt), time.Minute+time.Second, "the concurrency recovers")
		})
	}
}

func TestRateLimitWithoutRetryAfterSlowsEveryMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, throttledCount, limiter := time.Now(), 0, rate.NewLimiter(50, 10)
		r := newFakeReceiver(t, func() (int, string) {
			if limiter.Allow() {
				return http.StatusOK, ""
			}
			throttledCount++
			return http.StatusTooManyRequests, ""
		})
		deliverMessages(t, r, 1000)
		t.Logf("%d throttled requests in %v", throttledCount, time.Since(startedAt))
		require.Less(t, throttledCount, 400)
		require.Less(t, time.Since(startedAt), 25*time.Second)
	})
}

func TestFailingMessageIsParkedLaterTheLongerAnOutageLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statusCode := http.StatusInternalServerError
		r := newFakeReceiver(t, func() (int, string) { return statusCode, "" })
		measureParkingDelay := func() time.Duration {
			startedAt := time.Now()
			rejection, err := r.deliver(t.Context(), newTestMessage(r, 0, 1))
			require.NoError(t, err)
			require.Equal(t, "the receiver answered 500", rejection.GetReason())
			return time.Since(startedAt)
		}
		require.Less(t, measureParkingDelay(), 3*minParkingDelay)
		time.Sleep(time.Hour)
		require.GreaterOrEqual(t, measureParkingDelay(), maxBackoff)

		statusCode = http.StatusOK
		deliverMessages(t, r, 1)
		statusCode = http.StatusInternalServerError
		require.Less(t, measureParkingDelay(), 3*minParkingDelay)
	})
}

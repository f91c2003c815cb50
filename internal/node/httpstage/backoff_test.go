package httpstage

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/stage"
)

func TestRateLimitedBatchWaitsForRetryAfterOrABackoff(t *testing.T) {
	const timeout, millisecond = 30 * time.Second, time.Millisecond
	for name, test := range map[string]struct {
		retryAfter, date   string
		attempt            int
		minDelay, maxDelay time.Duration
	}{
		"seconds":                     {"2", "", 1, 2 * time.Second, 2 * time.Second},
		"date on the service's clock": {"Fri, 08 Jan 2027 12:00:03 GMT", "Fri, 08 Jan 2027 12:00:00 GMT", 1, 3 * time.Second, 3 * time.Second},
		// The clock of synctest starts at midnight of 2000-01-01.
		"date without a Date header": {"Sat, 01 Jan 2000 00:00:04 GMT", "", 1, 4 * time.Second, 4 * time.Second},
		"beyond the timeout":         {"4000000000", "", 1, timeout / 2, timeout / 2},
		"absent":                     {"", "", 1, 100 * millisecond, 150 * millisecond},
		"invalid":                    {"-1", "", 2, 200 * millisecond, 300 * millisecond},
		"zero":                       {"0", "", 3, 400 * millisecond, 600 * millisecond},
		"attempt 1000":               {"", "", 1000, 3200 * millisecond, 4800 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				startedAt := time.Now()
				limited := stage.Result{Err: stage.Retryable(newRateLimitError(http.Header{"Retry-After": {test.retryAfter}, "Date": {test.date}}))}
				waitForRetryTime(ctx, []stage.Item{{Attempt: test.attempt}, {Attempt: 9}, {Attempt: 1}}, []stage.Result{limited, {}, limited})
				require.WithinRange(t, time.Now(), startedAt.Add(test.minDelay), startedAt.Add(test.maxDelay))
			})
		})
	}
}

func TestDocumentBatchWithStatus429ReturnsAfterRetryAfter(t *testing.T) {
	var callCount atomic.Int32
	handler := startDocumentHandler(t, config.Service{Send: config.SendPayload}, func(response http.ResponseWriter, r *http.Request) {
		callCount.Add(1)
		if body, _ := io.ReadAll(r.Body); string(body) == "limited" {
			response.Header().Set("Retry-After", "1")
			response.WriteHeader(http.StatusTooManyRequests)
		}
	})
	startedAt := time.Now()
	require.Equal(t, []string{"retryable: the service answered status 429", ""}, describeResults(t, handler, "limited", "x"))
	require.GreaterOrEqual(t, time.Since(startedAt), time.Second)
	require.EqualValues(t, 2, callCount.Load(), "each attempt is one call")
}

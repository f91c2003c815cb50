package httpstage

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/retryafter"
)

// startFaultyService returns a ready handler whose service answers with getStatus, and with Retry-After.
func startFaultyService(t *testing.T, protocol string, hasReadyURL bool, getStatus func(*http.Request) int) *Handler {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, r *http.Request) {
		response.Header().Set("Retry-After", "1")
		response.WriteHeader(getStatus(r))
		respondWith("{}")(response, r)
	}))
	t.Cleanup(server.Close)
	service := config.Service{HandlerURL: server.URL + modelPath + "/infer", Protocol: protocol}
	if hasReadyURL {
		service.ReadyURL = server.URL + "/health"
	}
	if !service.IsBatchProtocol() {
		service.Send = config.SendPayload
	}
	handler, err := NewHandler(Options{Service: service, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(handler.Close)
	require.NoError(t, handler.CheckReadiness(t.Context()))
	return handler
}

func TestStatusThatEveryRequestGetsIsNoFaultOfTheDocument(t *testing.T) {
	for _, protocol := range []string{config.ProtocolBatch, config.ProtocolDocument, config.ProtocolInference} {
		for _, hasReadyURL := range []bool{false, true} {
			var status atomic.Int32
			status.Store(http.StatusOK)
			handler := startFaultyService(t, protocol, hasReadyURL, func(*http.Request) int { return int(status.Load()) })
			for _, outageStatus := range []int32{400, 401, 403, 404, 429, 503} {
				status.Store(outageStatus)
				for _, description := range describeResults(t, handler, "a", "b") {
					require.Regexp(t, "^(deferred|not started)", description, "%s with status %d", protocol, outageStatus)
				}
				isReady := handler.CheckReadiness(t.Context()) == nil
				require.Equal(t, outageStatus == 429 && handler.options.ReadyURL == "", isReady, "%s with status %d", protocol, outageStatus)
			}
			status.Store(http.StatusOK)
			require.NoError(t, handler.CheckReadiness(t.Context()))
		}
	}
}

func TestStatus404OfAMissingRouteIsInDoubt(t *testing.T) {
	for _, hasReadyURL := range []bool{false, true} {
		handler := startFaultyService(t, config.ProtocolDocument, hasReadyURL, func(r *http.Request) int {
			if r.URL.Path == "/health" {
				return http.StatusOK
			}
			return http.StatusNotFound
		})
		require.Contains(t, describeResults(t, handler, "a")[0], "in doubt: status 404")
	}
}

func TestParseRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			retryAfter, date string
			expected         time.Duration
		}{
			{"2", "", 2 * time.Second},
			{"Fri, 08 Jan 2027 12:00:03 GMT", "Fri, 08 Jan 2027 12:00:00 GMT", 3 * time.Second},
			{"Sat, 01 Jan 2000 00:00:04 GMT", "", 4 * time.Second}, // the clock of synctest starts at that midnight
			{"", "", 0},
			{"-1", "", 0},
		} {
			require.Equal(t, test.expected, retryafter.Parse(http.Header{"Retry-After": {test.retryAfter}, "Date": {test.date}}), test.retryAfter)
		}
	})
}

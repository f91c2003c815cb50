package httpstage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vmihailenco/msgpack/v5"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/stage"
)

func startService(tb testing.TB, concurrency int, serve http.HandlerFunc) (*Handler, *httptest.Server) {
	tb.Helper()
	server := httptest.NewServer(serve)
	tb.Cleanup(server.Close)
	handler, err := NewHandler(Options{Service: config.Service{HandlerURL: server.URL, Concurrency: concurrency}, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(tb, err)
	tb.Cleanup(handler.Close)
	return handler, server
}

func respondWith(body string) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, body) }
}

// isMarked reports whether err has the outer type that mark gives an error.
func isMarked(err error, mark func(error) error) bool {
	return reflect.TypeOf(err) == reflect.TypeOf(mark(io.EOF))
}

func TestRequestFollowsTheDocumentedProtocol(t *testing.T) {
	var request struct {
		TimeoutMs float64          `json:"timeout_ms"`
		Items     []map[string]any `json:"items"`
	}
	handler, _ := startService(t, 1, func(response http.ResponseWriter, r *http.Request) {
		_ = json.NewDecoder(r.Body).Decode(&request)
		respondWith(`{"results": [{"output": ""}]}`)(response, r)
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := handler.HandleBatch(ctx, []stage.Item{{
		RequestID: "0-1-2", IdempotencyKey: "c:0-1-2:scan", Stream: "s", Key: "\"k\"\xff", Payload: []byte("hi"),
		SizeBytes: 7, Type: "pdf", Deadline: time.Now().Add(-time.Second), Attempt: 2, Traceparent: "00-t", Tracestate: "a=b",
	}})
	if err != nil || len(request.Items) != 1 {
		t.Fatalf("request = %v, error = %v", request, err)
	}
	item := request.Items[0]
	if deadlineMs, _ := item["deadline_ms"].(float64); deadlineMs > -1000 || request.TimeoutMs <= 0 || request.TimeoutMs > 60_000 {
		t.Errorf("deadline_ms = %v, timeout_ms = %v", deadlineMs, request.TimeoutMs)
	}
	delete(item, "deadline_ms")
	expected := map[string]any{
		"request_id": "0-1-2", "idempotency_key": "c:0-1-2:scan", "stream": "s", "key": "\"k\"\ufffd", "payload": "aGk=", "input": "",
		"size_bytes": 7.0, "type": "pdf", "attempt": 2.0, "traceparent": "00-t", "tracestate": "a=b",
	}
	if !reflect.DeepEqual(item, expected) {
		t.Errorf("item = %v, expected %v", item, expected)
	}
}

func TestEachItemHasItsOwnResult(t *testing.T) {
	handler, _ := startService(t, 1, respondWith(`{"results": [
		{"output": "b3V0", "effect": "ZQ==", "final": true}, {"output": "", "error": null},
		{"error": {"message": "corrupt"}}, {"error": {"message": "busy", "retryable": true}},
		{"error": {"message": "lost", "retryable": true, "in_doubt": true}}, {}]}`))
	results, err := handler.HandleBatch(t.Context(), make([]stage.Item, 6))
	require.NoError(t, err)
	if expected := (stage.Result{Output: []byte("out"), Effect: []byte("e"), Final: true}); !reflect.DeepEqual(results[0], expected) || results[1].Err != nil {
		t.Errorf("results = %v", results[:2])
	}
	leaveUnmarked := func(err error) error { return err }
	for index, mark := range []func(error) error{leaveUnmarked, stage.Retryable, stage.InDoubt, stage.InDoubt} {
		if err := results[2+index].Err; !isMarked(err, mark) {
			t.Errorf("item %d has error %T %q", 2+index, err, err)
		}
	}
}

func TestServiceCanDeferOrReturnAnItem(t *testing.T) {
	handler, _ := startService(t, 1, respondWith(`{"results": [{"error": {"message": "busy", "retry_after_ms": 1500}},
		{"error": {"not_started": true}}, {"error": {"message": "lost", "not_started": true, "in_doubt": true}}]}`))
	results, err := handler.HandleBatch(t.Context(), make([]stage.Item, 3))
	require.NoError(t, err)
	require.Equal(t, []stage.Result{
		{Err: stage.RetryAfter(errors.New("busy"), 1500*time.Millisecond)}, {Err: stage.ErrNotStarted}, {Err: stage.InDoubt(errors.New("lost"))},
	}, results)
}

func TestFailedCallIsInDoubtAndIsNotRepeated(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"connection closed": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"status 503":        func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "secret", http.StatusServiceUnavailable) },
		"redirect":          func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/b", http.StatusTemporaryRedirect) },
		"truncated":         respondWith(`{"results": [{"output": "`),
		"wrong count":       respondWith(`{"results": []}`),
		"misspelled key":    respondWith(`{"results": [{"output": "", "efect": "ZQ=="}]}`),
		"not base64":        respondWith(`{"results": [{"output": "secret text"}]}`),
		"unbounded":         respondWith(`{"results": [{"output": ""}` + strings.Repeat(" ", maxResponseBytesPerItem+maxOversizeOutputBytes) + `]}`),
	} {
		t.Run(name, func(t *testing.T) {
			var callCount atomic.Int32
			// The first call leaves an idle connection, on which net/http is most willing to replay.
			handler, _ := startService(t, 1, func(w http.ResponseWriter, r *http.Request) {
				if callCount.Add(1) == 1 {
					respondWith(`{"results": [{"output": ""}]}`)(w, r)
					return
				}
				fail(w, r)
			})
			_, _ = handler.HandleBatch(t.Context(), make([]stage.Item, 1))
			results, err := handler.HandleBatch(t.Context(), make([]stage.Item, 1))
			if err != nil || !isMarked(results[0].Err, stage.InDoubt) || strings.Contains(results[0].Err.Error(), "secret") || callCount.Load() != 2 {
				t.Errorf("results = %v, error = %v, calls = %d", results, err, callCount.Load())
			}
		})
	}
}

func TestRefusedConnectionProvesThatNothingStarted(t *testing.T) {
	for _, concurrency := range []int{1, 4} {
		handler, server := startService(t, concurrency, respondWith(""))
		server.Close()
		results, err := handler.HandleBatch(t.Context(), make([]stage.Item, 3))
		require.NoError(t, err)
		require.ErrorIs(t, results[0].Err, stage.ErrUnavailable)
		for _, result := range results {
			require.ErrorIs(t, result.Err, stage.ErrNotStarted)
		}
	}
}

func TestConcurrencyCallsItemsInParallelAndKeepsTheirOrder(t *testing.T) {
	const concurrency = 4
	var firstCalls sync.WaitGroup
	firstCalls.Add(concurrency)
	var callCount, activeCount atomic.Int32
	handler, _ := startService(t, concurrency, func(w http.ResponseWriter, r *http.Request) {
		if activeCount.Add(1) > concurrency {
			t.Error("too many calls are in flight")
		}
		if callCount.Add(1) <= concurrency {
			firstCalls.Done()
			firstCalls.Wait()
		}
		var request batchRequest
		_ = json.NewDecoder(r.Body).Decode(&request)
		activeCount.Add(-1)
		_ = json.NewEncoder(w).Encode(batchResponse{Results: []responseItem{{Output: request.Items[0].Payload}}})
	})
	items := make([]stage.Item, 20)
	for index := range items {
		items[index].Payload = fmt.Append(nil, index)
	}
	results, err := handler.HandleBatch(t.Context(), items)
	for index := range items {
		if err != nil || string(results[index].Output) != fmt.Sprint(index) {
			t.Fatalf("results = %v, error = %v", results, err)
		}
	}
}

func TestReadiness(t *testing.T) {
	for _, c := range []struct {
		status               int
		hasReadyURL, isReady bool
	}{{405, false, true}, {401, false, false}, {501, false, true}, {503, false, false}, {204, true, true}, {404, true, false}} {
		handler, server := startService(t, 1, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(c.status) })
		if c.hasReadyURL {
			handler.options.ReadyURL = server.URL + "/ready"
		}
		if err := handler.CheckReadiness(t.Context()); (err == nil) != c.isReady {
			t.Errorf("%+v: error = %v", c, err)
		}
	}
}

func TestURLValidation(t *testing.T) {
	for address, isValid := range map[string]bool{
		"http://localhost:1/": true, "http://[::1]:1": true, "https://model.invalid": true,
		"http://model.invalid": false, "localhost:8000": false, "ftp://localhost": false,
	} {
		if _, err := NewHandler(Options{Service: config.Service{HandlerURL: address}}); (err == nil) != isValid {
			t.Errorf("%s: error = %v", address, err)
		}
	}
}

func TestServiceCanAskForMessagePack(t *testing.T) {
	var request struct {
		Items []map[string]any `msgpack:"items"`
	}
	handler, _ := startService(t, 1, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Accept-Post", "application/msgpack, application/json")
		if r.Method == http.MethodPost && r.Header.Get("Content-Type") == "application/msgpack" {
			_ = msgpack.NewDecoder(r.Body).Decode(&request)
			_ = msgpack.NewEncoder(w).Encode(map[string]any{"results": []map[string]any{{"output": []byte{0xff}}, {"output": []byte{}}, {}}})
		}
	})
	require.NoError(t, handler.CheckReadiness(t.Context()))
	results, err := handler.HandleBatch(t.Context(), []stage.Item{{Key: "\xff", Payload: []byte{0xfe}}, {}, {}})
	if err != nil || string(results[0].Output) != "\xff" || results[1].Err != nil || results[2].Err == nil {
		t.Fatalf("results = %v, error = %v", results, err)
	}
	if item := request.Items[0]; item["key"] != "\ufffd" || !reflect.DeepEqual(item["payload"], []byte{0xfe}) {
		t.Errorf("item = %v", item)
	}
}

func FuzzDecodeResponse(f *testing.F) {
	f.Add([]byte(`{"results": [{"output": ""}]}`))
	f.Add([]byte("\x81\xa7results\x91\x81\xa6output\xc4\x01a"))
	f.Add([]byte("\x81\xa7results\xdd\x7f\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, encoding := range []mediaType{mediaTypeJSON, mediaTypeMessagePack} {
			results := make([]stage.Result, 1)
			if (&batchProtocol{encoding}).decodeResponse(&response{status: http.StatusOK, body: body}, listPointers(results)) == nil && results[0].Output == nil && results[0].Err == nil {
				t.Errorf("%s: a result has neither an output nor an error", encoding)
			}
		}
	})
}

func TestOversizeOutputLeavesTheOtherResults(t *testing.T) {
	handler, _ := startService(t, 1, respondWith(`{"results": [{"output": "`+strings.Repeat("A", 4<<20)+`"}, {"output": "b3V0"}]}`))
	require.Equal(t, "out", describeResults(t, handler, "", "")[1])
}

// expiringProtocol decodes a response until ctx has expired.
type expiringProtocol struct {
	protocol
	expired <-chan struct{}
}

func (p expiringProtocol) decodeResponse(received *response, results []*stage.Result) error {
	<-p.expired
	return p.protocol.decodeResponse(received, results)
}

func TestResponseAtTheTimeoutIsAnItemTimeout(t *testing.T) {
	handler, _ := startService(t, 1, respondWith(`{"results": [{"output": ""}]}`))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	handler.protocol = expiringProtocol{handler.protocol, ctx.Done()}
	results, err := handler.HandleBatch(ctx, make([]stage.Item, 1))
	require.NoError(t, err)
	require.ErrorIs(t, results[0].Err, stage.ErrItemTimeout)
}

func TestWorkerIDChangesAfterALostCall(t *testing.T) {
	requireNewWorkerID(t.Context(), t, func(http.ResponseWriter) { panic(http.ErrAbortHandler) })
	requireNewWorkerID(t.Context(), t, func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) })
	requireNewWorkerID(t.Context(), t, func(w http.ResponseWriter) { w.WriteHeader(http.StatusGatewayTimeout) })
}

func TestWorkerIDChangesAfterATimeout(t *testing.T) {
	ctx, endCall := context.WithCancel(t.Context())
	requireNewWorkerID(ctx, t, func(http.ResponseWriter) {
		endCall()
		<-t.Context().Done()
	})
}

func requireNewWorkerID(callContext context.Context, t *testing.T, loseCall func(http.ResponseWriter)) {
	ids := make(chan string, 3)
	handler, _ := startService(t, 1, func(w http.ResponseWriter, r *http.Request) {
		if ids <- r.Header.Get("Vireo-Worker-Id"); r.Method == http.MethodPost {
			loseCall(w)
		}
	})
	require.NoError(t, handler.CheckReadiness(t.Context()))
	_, _ = handler.HandleBatch(callContext, make([]stage.Item, 1))
	require.NoError(t, handler.CheckReadiness(t.Context()))
	firstID := <-ids
	require.NotEmpty(t, firstID)
	require.Equal(t, firstID, <-ids)
	require.NotEqual(t, firstID, <-ids)
}

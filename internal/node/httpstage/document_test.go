package httpstage

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/stage"
)

// startReadyHandler takes service.HandlerURL for a path on a new server.
func startReadyHandler(t *testing.T, service config.Service, serve http.Handler) *Handler {
	t.Helper()
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	service.HandlerURL = server.URL + service.HandlerURL
	handler, err := NewHandler(Options{Service: service, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(handler.Close)
	require.NoError(t, handler.CheckReadiness(t.Context()))
	return handler
}

func startDocumentHandler(t *testing.T, service config.Service, serve http.HandlerFunc) *Handler {
	t.Helper()
	routes := http.NewServeMux()
	routes.Handle("POST /", serve)
	routes.Handle("PUT /", serve)
	service.Protocol = config.ProtocolDocument
	return startReadyHandler(t, service, routes)
}

// describeResults sends each of payloads as an item.
func describeResults(t *testing.T, handler *Handler, payloads ...string) (descriptions []string) {
	t.Helper()
	items := make([]stage.Item, len(payloads))
	for index, payload := range payloads {
		items[index].Payload = []byte(payload)
	}
	results, err := handler.HandleBatch(t.Context(), items)
	require.NoError(t, err)
	for _, result := range results {
		switch {
		case result.Err == nil:
			descriptions = append(descriptions, string(result.Output))
		case isMarked(result.Err, stage.InDoubt):
			descriptions = append(descriptions, "in doubt: "+strings.TrimPrefix(result.Err.Error(), "call the handler: "))
		case isMarked(result.Err, stage.Retryable):
			descriptions = append(descriptions, "retryable: "+result.Err.Error())
		case isMarked(result.Err, func(err error) error { return stage.RetryAfter(err, 0) }):
			descriptions = append(descriptions, "deferred: "+result.Err.Error())
		case errors.Is(result.Err, stage.ErrNotStarted):
			descriptions = append(descriptions, "not started")
		default:
			descriptions = append(descriptions, "failed: "+result.Err.Error())
		}
	}
	return descriptions
}

func TestDocumentCallHasTheContentAndTheConfiguredHeaders(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(strings.Repeat("t", 40)), 0o600))
	t.Setenv(TokenFileVariable, tokenPath)
	t.Setenv("SERVICE_KEY", "k$1")
	service := config.Service{Send: config.SendInput, Method: http.MethodPut, Headers: map[string]string{
		"content-type": "application/pdf", "Authorization": "Bearer ${SERVICE_KEY}$x",
	}}
	handler := startDocumentHandler(t, service, func(response http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		fmt.Fprintf(response, "%s %q", r.Method, body)
		for _, name := range []string{"Content-Type", "Authorization", "Idempotency-Key", "Traceparent", TokenHeader} {
			fmt.Fprint(response, " ", r.Header.Values(name))
		}
	})
	results, err := handler.HandleBatch(t.Context(), []stage.Item{
		{Payload: []byte("original"), Input: []byte("\xffprevious"), IdempotencyKey: "c:0-1-2:scan", Traceparent: "00-t"},
		{Payload: []byte("original"), IdempotencyKey: "c:0-1-3:scan", Traceparent: "00\r\nHost: other"},
	})
	require.NoError(t, err)
	require.Equal(t, `PUT "\xffprevious" [application/pdf] [Bearer k$1$x] [c:0-1-2:scan] [00-t] []`, string(results[0].Output))
	require.Equal(t, `PUT "" [application/pdf] [Bearer k$1$x] [c:0-1-3:scan] [] []`, string(results[1].Output))

	service.HandlerURL, service.Protocol, service.Headers = "http://127.0.0.1/", config.ProtocolDocument, map[string]string{"Key": "${ABSENT_VARIABLE}"}
	_, err = NewHandler(Options{Service: service})
	require.ErrorContains(t, err, `header "Key" uses ${ABSENT_VARIABLE}, which is not set`)
}

func TestDocumentStatusDecidesOnlyItsOwnItem(t *testing.T) {
	handler := startDocumentHandler(t, config.Service{Send: config.SendPayload}, func(response http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		status, _ := strconv.Atoi(string(body))
		switch string(body) {
		case "large":
			_, _ = response.Write(make([]byte, 2*maxResponseBytesPerItem))
		case "gzip":
			response.Header().Set("Content-Encoding", "gzip")
		default:
			response.Header().Set("Location", "/elsewhere")
			response.WriteHeader(status)
			_, _ = io.WriteString(response, "text")
		}
	})
	require.Equal(t, []string{
		"text",
		"",
		"in doubt: status 202, which holds no complete output",
		"in doubt: status 307, expected 2xx or 4xx",
		"in doubt: status 403; check the service's URL, method and credential",
		"failed: the service answered status 422: text",
		"failed: the service answered status 404: text",
		"retryable: the service answered status 408",
		"in doubt: status 503, expected 2xx or 4xx",
		"failed: the service's response exceeds the limit of 262144 bytes, or 1073741824 with object_store",
		"in doubt: the response has a Content-Encoding that the call did not ask for",
	}, describeResults(t, handler, "200", "204", "202", "307", "403", "422", "404", "408", "503", "large", "gzip"))
}

func TestDocumentCallsReachTheConcurrencyAndNeverExceedIt(t *testing.T) {
	const concurrency = 3
	var openCount, startedCount atomic.Int32
	isSaturated := make(chan struct{})
	handler := startDocumentHandler(t, config.Service{Send: config.SendPayload, Concurrency: concurrency}, func(response http.ResponseWriter, _ *http.Request) {
		defer openCount.Add(-1)
		if openCount.Add(1) > concurrency {
			response.WriteHeader(http.StatusTooManyRequests)
		}
		if startedCount.Add(1) == concurrency {
			close(isSaturated)
		}
		<-isSaturated
	})
	require.Equal(t, make([]string, 30), describeResults(t, handler, slices.Repeat([]string{"x"}, 30)...))
}

// net/http replays a request with an Idempotency-Key if a reused connection closes.
func TestDocumentCallIsNeverReplayed(t *testing.T) {
	var callCount atomic.Int32
	handler := startDocumentHandler(t, config.Service{Send: config.SendPayload}, func(http.ResponseWriter, *http.Request) {
		callCount.Add(1)
		panic(http.ErrAbortHandler)
	})
	require.Contains(t, describeResults(t, handler, "x")[0], "in doubt")
	require.EqualValues(t, 1, callCount.Load())
}

func TestCloseDelimitedBodyNeedsProofOrAnOption(t *testing.T) {
	// The document is the rest of the response.
	serve := func(response http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		connection, _, _ := http.NewResponseController(response).Hijack()
		fmt.Fprintf(connection, "HTTP/1.1 200 OK\r\nConnection: close\r\n%s", body)
		_ = connection.Close()
	}
	strict := startDocumentHandler(t, config.Service{Send: config.SendPayload}, serve)
	const jsonHeader, refusal = "Content-Type: application/json; charset=utf-8\r\n\r\n", "^in doubt: .* may be truncated"
	for response, expected := range map[string]string{
		"Content-Length: 4\r\n\r\ntext":                            "^text$",
		"Content-Length: 5\r\n\r\ntext":                            "^in doubt",
		"Transfer-Encoding: chunked\r\n\r\n4\r\ntext\r\n0\r\n\r\n": "^text$",
		"Transfer-Encoding: chunked\r\n\r\n4\r\ntext\r\n":          "^in doubt",
		"\r\ntext":            refusal,
		"\r\n{}":              refusal,
		jsonHeader:            refusal,
		jsonHeader + "12":     refusal,
		jsonHeader + `{"a":1`: refusal,
		jsonHeader + "{}":     "^{}$",
	} {
		require.Regexp(t, expected, describeResults(t, strict, response)[0], "%q", response)
	}
	tolerant := startDocumentHandler(t, config.Service{Send: config.SendPayload, AllowCloseDelimited: true}, serve)
	require.Equal(t, []string{"text"}, describeResults(t, tolerant, "\r\ntext"))
}

func TestFirstStageOfARouteIsSentThePayload(t *testing.T) {
	handler := startDocumentHandler(t, config.Service{Send: config.SendInput}, func(response http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(response, r.Body)
	})
	results, err := handler.HandleBatch(t.Context(), []stage.Item{{Payload: []byte("payload"), IsFirstStage: true}, {Payload: []byte("payload")}})
	require.NoError(t, err)
	require.Equal(t, "payload", string(results[0].Output))
	require.Empty(t, results[1].Output, "the previous stage's output was empty")
}

func TestJoinFailsUnderAProtocolWithoutParts(t *testing.T) {
	model := &modelServer{}
	for protocol, handler := range map[string]*Handler{
		config.ProtocolDocument:  startDocumentHandler(t, config.Service{Send: config.SendInput}, respondWith("output")),
		config.ProtocolInference: model.start(t),
	} {
		results, err := handler.HandleBatch(t.Context(), []stage.Item{{Parts: []stage.PartResult{{Output: []byte("page")}}}, {Payload: []byte("whole")}})
		require.NoError(t, err)
		require.ErrorContains(t, results[0].Err, "the protocol "+protocol+" cannot receive the results of parts")
		require.NoError(t, results[1].Err, protocol)
	}
}

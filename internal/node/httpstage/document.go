package httpstage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/stage"
)

// documentProtocol calls a plain service: the request's body is one document, and the
// response's body is its output.
type documentProtocol struct{ send string }

// selectContent returns the part of item that config.Service.Send names.
func selectContent(item *stage.Item, send string) []byte {
	if send == config.SendPayload {
		return item.Payload
	}
	return item.Input
}

func (documentProtocol) configure(context.Context, *Handler, *response) error { return nil }

func (p documentProtocol) encodeCalls(_ context.Context, items []stage.Item, results []stage.Result) (calls []call, _ error) {
	for index := range items {
		item := &items[index]
		// net/http replays a request by itself if it finds this header in its canonical spelling.
		header := http.Header{"Content-Type": {"application/octet-stream"}, "idempotency-key": {item.IdempotencyKey}}
		setTraceContext(header, item)
		calls = append(calls, call{header: header, body: selectContent(item, p.send), results: []*stage.Result{&results[index]}})
	}
	return calls, nil
}

func (documentProtocol) decodeResponse(received *response, results []*stage.Result) error {
	switch status := received.status; {
	case status/100 == 2 && received.isTruncated:
		results[0].Err = fmt.Errorf("the service's response exceeds the limit of %d bytes; pass larger data by reference", pb.MaxPayloadBytes)
	case status == http.StatusAccepted || status == http.StatusPartialContent:
		return fmt.Errorf("status %d, which holds no complete output", status)
	case status/100 == 2 && !slices.Contains([]string{"", "identity"}, received.header.Get("Content-Encoding")):
		return errors.New("the response has a Content-Encoding that the call did not ask for")
	case status/100 == 2:
		results[0].Output = received.body
	case status == http.StatusTooManyRequests:
		results[0].Err = stage.Retryable(newRateLimitError(received.header))
	case status == http.StatusRequestTimeout || status == http.StatusTooEarly:
		results[0].Err = stage.Retryable(fmt.Errorf("the service answered status %d", status))
	// A refused credential is no fault of the document.
	case status/100 == 4 && !slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusProxyAuthRequired}, status):
		results[0].Err = fmt.Errorf("the service answered status %d: %s", status, received.body)
	default:
		return fmt.Errorf("status %d, expected 2xx or 4xx", status)
	}
	return nil
}

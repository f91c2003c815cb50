package httpstage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"example.com/vireo/stage"
)

// The messages of the batch protocol, which docs/stages.md specifies.
type (
	batchRequest struct {
		TimeoutMs float64       `json:"timeout_ms"`
		Items     []requestItem `json:"items"`
	}
	requestItem struct {
		RequestID      string            `json:"request_id"`
		IdempotencyKey string            `json:"idempotency_key"`
		Stream         string            `json:"stream"`
		Key            string            `json:"key"`
		Payload        []byte            `json:"payload"`
		Input          []byte            `json:"input"`
		SizeBytes      int64             `json:"size_bytes"`
		Type           string            `json:"type"`
		DeadlineMs     float64           `json:"deadline_ms"`
		Attempt        int               `json:"attempt"`
		Traceparent    string            `json:"traceparent"`
		Tracestate     string            `json:"tracestate"`
		ExpiresInMs    *float64          `json:"expires_in_ms,omitempty"`
		Options        map[string]string `json:"options,omitempty"`
		Part           *partInfo         `json:"part,omitempty"`
		Parts          []partResult      `json:"parts,omitempty"`
	}
	batchResponse struct {
		Results resultList `json:"results"`
	}
	resultList   = decodedList[responseItem]
	responseItem struct {
		// Output is nil if absent, and empty if "".
		Output []byte         `json:"output"`
		Effect []byte         `json:"effect"`
		Final  bool           `json:"final"`
		SkipTo string         `json:"skip_to"`
		Parts  partList       `json:"parts"`
		Error  *responseError `json:"error"`
	}
	responseError struct {
		Message    string `json:"message"`
		Retryable  bool   `json:"retryable"`
		InDoubt    bool   `json:"in_doubt"`
		NotStarted bool   `json:"not_started"`
		// RetryAfterMs is nil if absent.
		RetryAfterMs *float64 `json:"retry_after_ms"`
	}
)

// itemOverheadBytes approximates an encoded item without its payload and input.
const itemOverheadBytes = 512

// maxResponseTime, or a tenth of the time left if that is less, is deducted from timeout_ms, so
// that a service which gives up at that time can still answer with the results that it has.
const maxResponseTime = 250 * time.Millisecond

// timeoutHeader repeats timeout_ms as of the end of encoding, which takes long for large items.
const timeoutHeader = "Vireo-Timeout-Ms"

// workerIDHeader lets a service tell the concurrent calls of one worker from those of its successor.
const workerIDHeader = "Vireo-Worker-Id"

// batchProtocol is Vireo's own: one call carries all that is known about several items.
type batchProtocol struct{ encoding mediaType }

// configure selects MessagePack if the Accept-Post header lists it.
func (p *batchProtocol) configure(_ context.Context, _ *Handler, readiness *response) error {
	p.encoding = mediaTypeJSON
	if strings.Contains(readiness.header.Get("Accept-Post"), string(mediaTypeMessagePack)) {
		p.encoding = mediaTypeMessagePack
	}
	return nil
}

func (p *batchProtocol) encodeCalls(ctx context.Context, items []stage.Item, results []stage.Result) ([]call, error) {
	now := time.Now()
	request := batchRequest{TimeoutMs: getTimeoutMs(ctx), Items: make([]requestItem, len(items))}
	sizeBytes := 0
	for index, item := range items {
		sizeBytes += itemOverheadBytes + len(item.Payload) + len(item.Input)
		request.Items[index] = requestItem{
			RequestID: item.RequestID, IdempotencyKey: item.IdempotencyKey, Stream: item.Stream, Key: repairText(item.Key),
			Payload: replaceNil(item.Payload), Input: replaceNil(item.Input), SizeBytes: item.SizeBytes, Type: repairText(item.Type),
			DeadlineMs: toMilliseconds(item.Deadline.Sub(now)), Attempt: item.Attempt, Options: item.Options,
			Traceparent: repairText(item.Traceparent), Tracestate: repairText(item.Tracestate),
		}
		sizeBytes += request.Items[index].setParts(&items[index])
		if !item.ExpiresAt.IsZero() {
			request.Items[index].ExpiresInMs = new(toMilliseconds(item.ExpiresAt.Sub(now)))
		}
	}
	body, err := p.encoding.encodeMessage(request, sizeBytes)
	if err != nil {
		return nil, err
	}
	header := http.Header{"Content-Type": {string(p.encoding)}}
	if request.TimeoutMs != 0 {
		header.Set(timeoutHeader, strconv.FormatFloat(getTimeoutMs(ctx), 'f', -1, 64))
	}
	return []call{{header: header, body: body, results: listPointers(results)}}, nil
}

// getTimeoutMs returns the time from now in which the service must answer, or 0 if ctx has no deadline.
func getTimeoutMs(ctx context.Context) float64 {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return 0
	}
	remaining := time.Until(deadline)
	return toMilliseconds(remaining - min(remaining/10, maxResponseTime))
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// repairText keeps one client's invalid UTF-8 from making a whole batch undecodable.
func repairText(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

// replaceNil makes empty bytes encode as "" and not as null.
func replaceNil(data []byte) []byte {
	if data == nil {
		return []byte{}
	}
	return data
}

func (p *batchProtocol) decodeResponse(received *response, results []*stage.Result) error {
	if err := received.checkSuccess(); err != nil {
		return err
	}
	var decoded batchResponse
	if err := p.encoding.decodeMessage(received.body, &decoded); err != nil {
		return fmt.Errorf("invalid response: %w", err)
	}
	if len(decoded.Results) != len(results) {
		return fmt.Errorf("invalid response: %d results for %d items", len(decoded.Results), len(results))
	}
	for index, item := range decoded.Results {
		*results[index] = item.convert()
	}
	return nil
}

func (p *batchProtocol) filterResponse(target *resultBuffer, source io.Reader) error {
	if p.encoding == mediaTypeMessagePack {
		return filterMessagePack(target, source)
	}
	_, err := io.Copy(&jsonFilter{target: target, isResult: func(first byte, depth int) bool { return first == '{' && depth == batchResultDepth }}, source)
	return err
}

func (e *responseError) getRetryDelay() time.Duration {
	return time.Duration(min(*e.RetryAfterMs, math.MaxInt32)) * time.Millisecond
}

func (item responseItem) convert() stage.Result {
	switch {
	case item.Error == nil && item.Output == nil && len(item.Parts) == 0:
		return stage.Result{Err: stage.InDoubt(errors.New(`the handler's result has neither "output" nor "error"`))}
	case item.Error == nil:
		return stage.Result{Output: item.Output, Effect: item.Effect, Final: item.Final, SkipTo: item.SkipTo, Parts: convertParts(item.Parts)}
	case item.Error.InDoubt:
		return stage.Result{Err: stage.InDoubt(errors.New(item.Error.Message))}
	case item.Error.NotStarted && item.Error.RetryAfterMs != nil:
		return stage.Result{Err: stage.RetryAfter(stage.ErrNotStarted, item.Error.getRetryDelay())}
	case item.Error.NotStarted:
		return stage.Result{Err: stage.ErrNotStarted}
	case item.Error.RetryAfterMs != nil:
		return stage.Result{Err: stage.RetryAfter(errors.New(item.Error.Message), item.Error.getRetryDelay())}
	case item.Error.Retryable:
		return stage.Result{Err: stage.Retryable(errors.New(item.Error.Message))}
	default:
		return stage.Result{Err: errors.New(item.Error.Message)}
	}
}

package httpstage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/stage"
)

// An output and an effect in base64, with room for escaping and the other keys.
const maxResponseBytesPerItem = 4 * pb.MaxPayloadBytes

// Without an object store, a response with several results may also hold this much of outputs that
// are too large, which then fail alone. It is the limit on a batch's results, in base64.
const maxOversizeOutputBytes = 64 << 20

// errNotConnected proves that the service saw nothing of a request.
var errNotConnected = errors.New("connect to the service")

// With an object store, a response may also hold the largest output in base64.
const maxLargeOutputBytes = pb.MaxObjectBytes / 3 * 4

// call is one request to the service.
type call struct {
	header http.Header
	// optionHeaders and optionQuery replace the service's fixed values of the same names.
	optionHeaders, optionQuery map[string]string
	body                       []byte
	// results has an element for each of the call's items.
	results []*stage.Result
	// expiresAt is the zero time, or the earliest Item.ExpiresAt of those.
	expiresAt time.Time
}

// response is an answer of the service, with its body read.
type response struct {
	status int
	header http.Header
	body   []byte
	// isTruncated is set if the body exceeded maxResponseBytesPerItem for each item, and getExtraResponseBytes, also after a responseFilter.
	isTruncated bool
	// isCloseDelimited is set if only the end of the connection ended the body, as a crash would too.
	isCloseDelimited bool
}

// checkSuccess does not report the body, which may quote any payload of the call.
func (r *response) checkSuccess() error {
	switch {
	case r.status != http.StatusOK:
		return fmt.Errorf("status %d, expected 200", r.status)
	case r.isTruncated:
		return fmt.Errorf("the response exceeds %d bytes per item and %d more per call, or %d more with object_store",
			maxResponseBytesPerItem, maxOversizeOutputBytes, maxLargeOutputBytes)
	}
	return nil
}

func (h *Handler) sendRequest(ctx context.Context, method, address string, c call) (*response, error) {
	var hasConnected, hasExpired atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		hasConnected.Store(true)
		// Connecting can take seconds. A cancellation would race with the write of the request.
		if c.hasExpired() {
			hasExpired.Store(true)
			_ = info.Conn.Close()
		}
	}}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), method, address, bytes.NewReader(c.body))
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, c.header)
	maps.Copy(request.Header, h.header)
	for name, value := range c.optionHeaders {
		request.Header.Set(name, value)
	}
	setOptionQuery(request, c.optionQuery)
	if _, isBatch := h.protocol.(*batchProtocol); isBatch {
		request.Header.Set(workerIDHeader, strconv.FormatUint(h.workerID.Load(), 16))
	}
	if h.token != "" && (!h.isHandlerLoopback || pki.IsLoopbackHost(request.URL.Hostname())) {
		request.Header.Set(TokenHeader, string(h.token))
	}
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	received, err := h.transport.RoundTrip(request)
	if err != nil && hasExpired.Load() {
		return nil, stage.ErrNotStarted
	}
	if err != nil {
		// net/http dials again if it could write nothing to an idle connection.
		if cause, isNetworkError := errors.AsType[*net.OpError](err); !hasConnected.Load() || (isNetworkError && cause.Op == "dial") {
			return nil, fmt.Errorf("%w: %w", errNotConnected, err)
		}
		return nil, removeQuotedText(err)
	}
	defer received.Body.Close()
	body, isTruncated, err := h.readBody(ctx, received, len(c.results))
	if err != nil {
		return nil, fmt.Errorf("read the response: %w", removeQuotedText(err))
	}
	return &response{
		status: received.StatusCode, header: received.Header, body: body, isTruncated: isTruncated,
		isCloseDelimited: received.ProtoMajor == 1 && received.ContentLength < 0 && len(received.TransferEncoding) == 0,
	}, nil
}

// readBody returns the fields body and isTruncated of the response to a call with itemCount items.
func (h *Handler) readBody(ctx context.Context, received *http.Response, itemCount int) (_ []byte, isTruncated bool, _ error) {
	maxBytes := int64(max(itemCount, 1)) * maxResponseBytesPerItem
	body := bytes.NewBuffer(make([]byte, 0, min(max(received.ContentLength, 0), maxBytes)+bytes.MinRead))
	sizeBytes, err := body.ReadFrom(io.LimitReader(received.Body, maxBytes+1))
	if err != nil || sizeBytes <= maxBytes || itemCount == 0 || received.StatusCode/100 != 2 {
		return body.Bytes(), sizeBytes > maxBytes, err
	}
	extraBytes := h.getExtraResponseBytes(ctx)
	maxBytes += extraBytes
	body.Grow(int(min(max(received.ContentLength-sizeBytes, 0), maxBytes)) + bytes.MinRead)
	_, err = body.ReadFrom(io.LimitReader(received.Body, extraBytes))
	isTruncated = int64(body.Len()) > maxBytes
	filter, canFilter := h.protocol.(responseFilter)
	if err != nil || !isTruncated || !canFilter {
		return body.Bytes(), isTruncated, err
	}
	filtered := &resultBuffer{maxBytes: int(maxBytes), maxResultBytes: maxResponseBytesPerItem}
	if extraBytes == maxLargeOutputBytes {
		filtered.allowLargeOutputs(maxLargeOutputBytes, itemCount, worker.IsAtMostOnce(ctx))
	}
	source := &errorRecorder{Reader: received.Body}
	if filter.filterResponse(filtered, io.MultiReader(body, source)) != nil {
		return nil, true, source.err
	}
	return filtered.body, false, nil
}

// errorRecorder tells the error of a connection from that of its content.
type errorRecorder struct {
	io.Reader
	err error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}

// getExtraResponseBytes returns the size by which a response may exceed maxResponseBytesPerItem for each item.
func (h *Handler) getExtraResponseBytes(ctx context.Context) int64 {
	switch {
	case worker.AllowsLargeOutputs(ctx):
		return maxLargeOutputBytes
	case h.options.Protocol == config.ProtocolDocument:
		return 0
	default:
		return maxOversizeOutputBytes
	}
}

// removeQuotedText drops what net/http quotes of a malformed response, which may be part of any result.
func removeQuotedText(err error) error {
	if description, _, hasQuote := strings.Cut(err.Error(), `"`); hasQuote {
		return errors.New(strings.TrimRight(description, ": "))
	}
	return err
}

// setTraceContext adds the trace context of item to the header of its call. A call has one
// context, so among several items the first sampled one wins.
func setTraceContext(header http.Header, item *stage.Item) {
	traceparent, tracestate := pb.LimitTraceContext(item.Traceparent, item.Tracestate)
	current := header.Get("Traceparent")
	isPreferred := current == "" || (pb.IsSampled(traceparent) && !pb.IsSampled(current))
	if traceparent == "" || !isPreferred {
		return
	}
	header.Set("Traceparent", traceparent)
	header.Del("Tracestate")
	if tracestate != "" {
		header.Set("Tracestate", tracestate)
	}
}

var variablePattern = regexp.MustCompile(`\$\{\w+\}`)

// expandHeaders replaces ${NAME} in each value, which keeps a secret out of files and arguments.
func expandHeaders(values map[string]string) (_ http.Header, err error) {
	header := http.Header{}
	for name, value := range values {
		header.Set(name, variablePattern.ReplaceAllStringFunc(value, func(reference string) string {
			expanded := os.ExpandEnv(reference)
			if expanded == "" || !httpguts.ValidHeaderFieldValue(expanded) {
				err = fmt.Errorf("header %q uses %s, which is not set or has a control character", name, reference)
			}
			return expanded
		}))
	}
	return header, err
}

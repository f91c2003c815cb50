package gateway

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/optionheader"
)

// maxUnixSeconds is below the present Unix time in milliseconds, so that a wrong unit is named as such.
const maxUnixSeconds = 1e11

func listSubmitParameters() []string {
	return []string{"size_bytes", "type", "part_count", "deadline_ms", "wait", "elapsed_ms", "margin_ms"}
}

func listGetParameters() []string { return []string{"wait", "elapsed_ms", "margin_ms", "generation"} }

func listCancelParameters() []string { return []string{"elapsed_ms", "margin_ms", "generation"} }

// httpCall is an HTTP request as a call of the gRPC API.
type httpCall struct {
	message      *pb.Call
	hasSizeBytes bool
	// maxWait limits the wait from the accept to the outcome, unless it is 0.
	maxWait time.Duration
	// isLarge means that the body exceeds pb.MaxPayloadBytes. Only head has been read of it.
	isLarge bool
	head    []byte
}

// parseHTTPCall reads everything but the body. The message has its stream, key
// and Resend even on an error.
func parseHTTPCall(request *http.Request, isGet bool) (httpCall, *pb.Error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	message := &pb.Call{Get: isGet, WaitForOutcome: !isGet, Resend: query.Has("elapsed_ms"), Request: &pb.Request{Stream: request.PathValue("stream")}}
	parsed := httpCall{message: message, hasSizeBytes: query.Has("size_bytes")}
	message.Progress = isGet
	allowed := listGetParameters()
	if message.Cancel = request.Method == http.MethodDelete; message.Cancel {
		allowed = listCancelParameters()
	}
	writtenKey := request.PathValue("key")
	if !isGet {
		allowed = listSubmitParameters()
		writtenKey = getHeader(request.Header, "Idempotency-Key")
	}
	message.Request.Key = unquoteKey(writtenKey)
	if writtenKey == "" && !isGet {
		return parsed, newInvalidError("header Idempotency-Key is missing; send a key that is unique in the stream and equal in every attempt, " +
			`such as -H "Idempotency-Key: invoice-7" with curl`)
	}
	cause := parsed.parseParameters(request.Header, query, err, allowed)
	return parsed, cause
}

// parseParameters reads every header but Idempotency-Key, and the query. query and queryError are the results of url.ParseQuery.
func (c *httpCall) parseParameters(header http.Header, query url.Values, queryError error, allowed []string) *pb.Error {
	if !c.message.Get {
		c.message.Request.Traceparent = getHeader(header, "Traceparent")
		c.message.Request.Tracestate = strings.Join(header["Tracestate"], ",")
		if cause := checkHeaders(header); cause != nil {
			return cause
		}
	}
	if queryError != nil {
		return newInvalidError("the query is malformed: %v", queryError)
	}
	if cause := c.parseVireoHeaders(header); cause != nil {
		return cause
	}
	for name, values := range query {
		if !slices.Contains(allowed, name) {
			return newInvalidError("unknown query parameter %q; expected one of %s", name, strings.Join(allowed, ", "))
		}
		if len(values) > 1 {
			return newInvalidError("query parameter %s is given %d times", name, len(values))
		}
		if expected := setParameter(c.message, name, values[0]); expected != "" {
			return newInvalidError("%s is %q; expected %s", name, values[0], expected)
		}
	}
	return nil
}

// parseVireoHeaders reads the headers that start with "Vireo-".
func (c *httpCall) parseVireoHeaders(header http.Header) *pb.Error {
	var err error
	c.message.Request.Options, err = optionheader.Parse(header[optionheader.Name])
	if err != nil {
		return newInvalidError("%v", err)
	}
	if text := getHeader(header, "Vireo-Elapsed-Ms"); text != "" {
		var isValid bool
		if c.message.ElapsedUs, isValid = parseMilliseconds(text); !isValid {
			return newInvalidError("header Vireo-Elapsed-Ms is %.40q; expected a number of milliseconds, at least 0", text)
		}
	}
	if text := getHeader(header, "Vireo-First-Sent"); text != "" {
		seconds, err := strconv.ParseFloat(text, 64)
		// NaN fails both comparisons.
		if isValid := err == nil && seconds >= 1 && seconds < maxUnixSeconds; !isValid {
			return newInvalidError("header Vireo-First-Sent is %.40q; expected the Unix time of the first attempt in seconds, such as %d.25", text, time.Now().Unix())
		}
		c.message.FirstSentUnixUs = int64(seconds * 1e6)
	}
	if text := getHeader(header, "Vireo-Wait-Ms"); text != "" {
		waitUs, isValid := parseMilliseconds(text)
		if !isValid || waitUs == 0 {
			return newInvalidError("header Vireo-Wait-Ms is %.40q; expected a positive number of milliseconds", text)
		}
		c.maxWait = time.Duration(waitUs) * time.Microsecond
	}
	if text := getHeader(header, "Vireo-Request-Id"); text != "" && c.message.Cancel {
		id := &pb.RequestID{}
		if _, err := fmt.Sscanf(text, "%d-%d-%d", &id.Cell, &id.Term, &id.Sequence); err != nil || id.Format() != text {
			return newInvalidError("header Vireo-Request-Id is %.60q; expected the request_id of an answer", text)
		}
		c.message.RequestId = id
	}
	return nil
}

// getHeader is header.Get for a name that is canonical.
func getHeader(header http.Header, name string) string {
	if values := header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

func checkHeaders(header http.Header) *pb.Error {
	for _, name := range []string{"Idempotency-Key", "Vireo-First-Sent"} {
		if count := len(header[name]); count > 1 {
			return newInvalidError("header %s is given %d times", name, count)
		}
	}
	for _, encoding := range header["Content-Encoding"] {
		if encoding != "" && !strings.EqualFold(encoding, "identity") {
			return &pb.Error{Code: pb.CodeUnsupportedEncoding, Message: fmt.Sprintf(
				"Content-Encoding is %.40q, but the stages receive the body as it is; send it unencoded, or omit the header", encoding)}
		}
	}
	return nil
}

// setParameter returns "", or a description of the values that name accepts.
func setParameter(message *pb.Call, name, value string) (expected string) {
	var isValid bool
	switch name {
	case "type":
		message.Request.Type = value
		return ""
	case "generation":
		return bindCount(&message.Generation)(value)
	case "wait":
		message.WaitForOutcome = value == "outcome"
		isValid, expected = message.WaitForOutcome || value == "accept", "accept or outcome"
	case "part_count":
		return bindCount(&message.PartCount)(value)
	case "size_bytes":
		sizeBytes, err := strconv.ParseInt(value, 10, 64)
		message.Request.SizeBytes = sizeBytes
		isValid, expected = err == nil, "a whole number of bytes"
	case "deadline_ms":
		message.DeadlineUs, isValid = parseMilliseconds(value)
		isValid, expected = isValid && message.DeadlineUs > 0, "a positive number of milliseconds"
	case "elapsed_ms":
		message.ElapsedUs, isValid = parseMilliseconds(value)
		expected = "a number of milliseconds, at least 0"
	case "margin_ms":
		message.MarginUs, isValid = parseMilliseconds(value)
		expected = "a number of milliseconds, at least 0"
	}
	if isValid {
		return ""
	}
	return expected
}

func parseMilliseconds(text string) (microseconds int64, isValid bool) {
	milliseconds, err := strconv.ParseFloat(text, 64)
	// NaN fails both comparisons.
	isValid = err == nil && milliseconds >= 0 && milliseconds < math.MaxInt64/1e6
	return int64(milliseconds * 1000), isValid
}

package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"sync"
	"time"
	"unicode/utf8"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/protocol/jsontext"
)

// bulkRequestOverheadBytes is what the call and the goroutine of one request count toward maxBufferedBytes.
const bulkRequestOverheadBytes = 8 << 10

// bulkRequest is the schema BulkRequest of api/openapi.yaml.
type bulkRequest struct {
	Key        string            `json:"key"`
	Payload    *[]byte           `json:"payload"`
	Text       *string           `json:"text"`
	Type       string            `json:"type"`
	Options    map[string]string `json:"options"`
	SizeBytes  json.Number       `json:"size_bytes"`
	PartCount  json.Number       `json:"part_count"`
	DeadlineMs json.Number       `json:"deadline_ms"`
	// hasUnpairedSurrogate means that the decoder has put U+FFFD into a string.
	hasUnpairedSurrogate bool
}

// serveBulk answers each request of the body as serveCall would under wait=accept. Any status but 200 means that none has started.
func (g *Gateway) serveBulk(response http.ResponseWriter, request *http.Request) {
	connection := getConnection(request)
	arrived := connection.takeArrival(request)
	requestArrival := connection.excludeHandshake(arrived)
	authorization := request.Header.Get("Authorization")
	token, cause := g.catalogs.authenticate(authorization)
	shared, parseError := parseBulkParameters(request)
	reservation := bodyReservation{gateway: g}
	defer reservation.release()
	if cause = cmp.Or(cause, parseError); cause == nil {
		reservation.stream, cause = g.catalogs.current.Load().findStream(token, shared.Request.Stream)
	}
	var requests []bulkRequest
	if cause == nil {
		requests, cause = readBulkRequests(request, &reservation)
	}
	if cause != nil {
		reservation.release()
		g.writeEarlyReply(response, request, shared.Request, newLocalReply(shared, cause), delivery{})
		return
	}
	// A deadline that passed during the wait would cancel the request's context.
	_ = http.NewResponseController(response).SetReadDeadline(time.Time{})
	if !shared.Resend {
		connection.sendResponsePrefix()
	}
	shared.TransitUs = (g.options.LateMargin + arrived.latest - arrived.earliest).Microseconds()

	// submit validates item even if sharedReply, which may be nil, answers it.
	submit := func(item *bulkRequest, sharedReply *pb.Reply) *pb.Reply {
		message, cause := item.convert(shared)
		var c *call
		if cause == nil {
			c, cause = g.newCall(token, message, requestArrival.latest)
		}
		if cause == nil {
			c.applyArrival(arrived, requestArrival)
			cause = c.applyFirstSent(message.FirstSentUnixUs, g.getTime(), time.Now())
		}
		if cause != nil {
			return newLocalReply(shared, cause)
		}
		if sharedReply != nil {
			return sharedReply
		}
		if reply := c.checkStartTime(connection, requestArrival, g.getTime()); reply != nil {
			return reply
		}
		return g.waitForReply(request.Context(), c, authorization, 0)
	}
	answers := make([]*answerjson.Document, len(requests))
	var calls sync.WaitGroup
	for _, indexes := range groupIndexesByKey(requests) {
		calls.Go(func() {
			// decisive is the first request of the key that may be accepted. An error or a refusal has created nothing.
			var decisive *bulkRequest
			var decisiveReply *pb.Reply
			for _, index := range indexes {
				item := &requests[index]
				reply := submit(item, item.deriveReply(decisive, decisiveReply, shared))
				if decisive == nil && reply.Status != pb.Status_STATUS_ERROR && reply.Status != pb.Status_STATUS_REFUSED {
					decisive, decisiveReply = item, reply
				}
				answers[index] = newBulkAnswer(shared.Request.Stream, item.Key, reply)
			}
		})
	}
	calls.Wait()
	g.writeBody(response, http.StatusOK, encodeJSON(map[string]any{"answers": answers}))
}

// groupIndexesByKey keeps the order of requests, within a group and among the groups' first indexes.
func groupIndexesByKey(requests []bulkRequest) (groups [][]int) {
	groupIndexes := make(map[string]int, len(requests))
	for index, request := range requests {
		if groupIndex, isKnown := groupIndexes[request.Key]; isKnown {
			groups[groupIndex] = append(groups[groupIndex], index)
		} else {
			groupIndexes[request.Key], groups = len(groups), append(groups, []int{index})
		}
	}
	return groups
}

// deriveReply returns what follows for r from the reply to decisive, or nil if r needs a submission. decisive may be nil.
func (r *bulkRequest) deriveReply(decisive *bulkRequest, reply *pb.Reply, shared *pb.Call) *pb.Reply {
	switch {
	case decisive == nil:
	case reply.Status == pb.Status_STATUS_UNKNOWN: // r must not overtake the resend of decisive
		return reply
	case r.hasSameContent(decisive, shared):
		return &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: reply.RequestId, BestEffort: reply.BestEffort, Duplicate: true}
	}
	return nil
}

// hasSameContent reports whether both requests are valid, and differ at most in their deadlines and hints.
func (r *bulkRequest) hasSameContent(other *bulkRequest, shared *pb.Call) bool {
	first, firstCause := r.convert(shared)
	second, secondCause := other.convert(shared)
	return firstCause == nil && secondCause == nil && r.Type == other.Type && maps.Equal(r.Options, other.Options) &&
		first.Request.SizeBytes == second.Request.SizeBytes && bytes.Equal(first.Request.Payload, second.Request.Payload)
}

func listBulkParameters() []string { return []string{"wait", "elapsed_ms"} }

// parseBulkParameters returns the fields that all requests share. The message has its stream even on an error.
func parseBulkParameters(request *http.Request) (*pb.Call, *pb.Error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	shared := &pb.Call{Resend: query.Has("elapsed_ms"), Request: &pb.Request{Stream: request.PathValue("stream")}}
	cause := (&httpCall{message: shared}).parseParameters(request.Header, query, err, listBulkParameters())
	switch {
	case cause != nil:
	case shared.WaitForOutcome:
		cause = newInvalidError(`wait is "outcome"; a bulk submission waits only for the accepts`)
	case len(shared.Request.Options) > 0:
		cause = newInvalidError(`header Vireo-Options is set; give each request its "options"`)
	}
	return shared, cause
}

// readBulkRequests adds the memory that it takes to reservation.
func readBulkRequests(request *http.Request, reservation *bodyReservation) ([]bulkRequest, *pb.Error) {
	tooLarge := &pb.Error{Code: pb.CodePayloadTooLarge, Message: fmt.Sprintf(
		"a bulk submission may have %d requests and a body of %d bytes; divide it", pb.MaxBulkCount, pb.MaxBulkBytes)}
	if request.ContentLength > pb.MaxBulkBytes {
		return nil, tooLarge
	}
	body, err := reservation.readBody(request, pb.MaxBulkBytes, 2) // the body, and its decoded payloads
	switch {
	case errors.Is(err, errBuffersFull):
		return nil, reservation.describeLimit(pb.CodeUnavailable)
	case err != nil:
		return nil, describeBodyError(err)
	case len(body) > pb.MaxBulkBytes:
		return nil, tooLarge
	case !utf8.Valid(body): // the decoder would replace the bytes, and make different keys equal
		return nil, newInvalidError("the body is not valid UTF-8")
	}
	requests, err := decodeBulkRequests(bytes.TrimPrefix(body, []byte("\uFEFF")))
	switch {
	case err != nil:
		return nil, newInvalidError(`%v; expected a body such as {"requests": [{"key": "k1", "payload": "BASE64"}, {"key": "k2", "text": "s3://inbox/a.pdf"}]}`, err)
	case len(requests) > pb.MaxBulkCount:
		return nil, tooLarge
	case !reservation.grow(int64(len(requests)) * bulkRequestOverheadBytes):
		return nil, reservation.describeLimit(pb.CodeUnavailable)
	}
	return requests, nil
}

// decodeBulkRequests stops after pb.MaxBulkCount+1 requests, because a body can hold millions of empty ones.
func decodeBulkRequests(body []byte) (requests []bulkRequest, _ error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	skipTokens := func(tokens ...json.Token) error {
		for _, expected := range tokens {
			if token, err := decoder.Token(); token != expected || err != nil && !errors.Is(err, io.EOF) {
				return fmt.Errorf("the body is malformed near byte %d", decoder.InputOffset())
			}
		}
		return nil
	}
	if err := skipTokens(json.Delim('{'), "requests", json.Delim('[')); err != nil {
		return nil, err
	}
	for index := 0; decoder.More(); index++ {
		if requests = append(requests, bulkRequest{}); len(requests) > pb.MaxBulkCount {
			return requests, nil
		}
		request, startOffset := &requests[index], decoder.InputOffset()
		if err := decoder.Decode(request); err != nil {
			return nil, fmt.Errorf("requests[%d]: %w", index, err)
		}
		request.Key, request.hasUnpairedSurrogate = unquoteKey(request.Key), jsontext.HasUnpairedSurrogate(body[startOffset:decoder.InputOffset()])
	}
	return requests, skipTokens(json.Delim(']'), json.Delim('}'), nil)
}

func (r *bulkRequest) convert(shared *pb.Call) (*pb.Call, *pb.Error) {
	content := &pb.Request{
		Stream: shared.Request.Stream, Key: r.Key, Type: r.Type, Options: pb.NewOptions(r.Options),
		Traceparent: shared.Request.Traceparent, Tracestate: shared.Request.Tracestate,
	}
	switch {
	case r.hasUnpairedSurrogate: // different keys or contents would become equal
		return nil, newInvalidError(`the key, text, type or options have an unpaired surrogate; send other bytes than UTF-8 as "payload"`)
	case (r.Payload == nil) == (r.Text == nil):
		return nil, newInvalidError(`the request needs either "payload", in base64, or "text"`)
	case r.Payload != nil:
		content.Payload = *r.Payload
	default:
		content.Payload = []byte(*r.Text)
	}
	content.SizeBytes = int64(len(content.Payload))
	if content.SizeBytes > pb.MaxPayloadBytes {
		return nil, &pb.Error{Code: pb.CodePayloadTooLarge, Message: fmt.Sprintf(
			"the payload has %d bytes; above %d, submit it by itself", content.SizeBytes, pb.MaxPayloadBytes)}
	}
	message := &pb.Call{Request: content, Resend: shared.Resend, ElapsedUs: shared.ElapsedUs, FirstSentUnixUs: shared.FirstSentUnixUs, TransitUs: shared.TransitUs}
	for _, parameter := range [...][2]string{{"size_bytes", string(r.SizeBytes)}, {"part_count", string(r.PartCount)}, {"deadline_ms", string(r.DeadlineMs)}} {
		if name, value := parameter[0], parameter[1]; value != "" {
			if expected := setParameter(message, name, value); expected != "" {
				return nil, newInvalidError("%s is %.40s; expected %s", name, value, expected)
			}
		}
	}
	return message, nil
}

// newBulkAnswer reports a finished request as accepted, so that the response has a bounded size and needs no verdict on lateness.
func newBulkAnswer(stream, key string, reply *pb.Reply) *answerjson.Document {
	switch reply.Status {
	case pb.Status_STATUS_ERROR:
		return &answerjson.Document{Stream: stream, Key: key, Status: "error", Error: &answerjson.Error{Code: reply.Error.GetCode(), Message: reply.Error.GetMessage()}}
	case pb.Status_STATUS_ACCEPTED, pb.Status_STATUS_FINISHED:
		document := answerjson.NewDocument(stream, key, &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: reply.RequestId, BestEffort: reply.BestEffort}, nil)
		document.Duplicate = new(reply.Duplicate)
		return document
	default:
		return answerjson.NewDocument(stream, key, reply, nil)
	}
}

package gateway

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/answerjson"
)

// congestedWriteTimeout limits a whole response while the buffers are full.
const congestedWriteTimeout = 100 * time.Millisecond

type errorDocument struct {
	Error answerjson.Error `json:"error"`
}

// delivery is what a response says beyond its reply. It is zero for a call that did not reach its route.
type delivery struct {
	connection       *clientConn
	verdict          *verdict
	isRetryFutile    bool
	reportsDuplicate bool
}

// writeReply answers an HTTP call.
func (g *Gateway) writeReply(response http.ResponseWriter, name *pb.Request, reply *pb.Reply, delivery delivery) {
	statusCode := getStatusCode(reply)
	if reply.Status == pb.Status_STATUS_ERROR {
		g.writeError(response, statusCode, reply.Error)
		return
	}
	if reply.Status == pb.Status_STATUS_FINISHED {
		g.writeOutcome(response, name, reply, delivery)
		return
	}
	if reply.Status != pb.Status_STATUS_ACCEPTED && !delivery.isRetryFutile {
		response.Header().Set("Retry-After", "1")
	}
	document := answerjson.NewDocument(name.Stream, name.Key, reply, nil)
	if delivery.reportsDuplicate && reply.Status == pb.Status_STATUS_ACCEPTED {
		document.Duplicate = &reply.Duplicate // the client needs it to judge the outcome that it reads next
	}
	g.writeBody(response, statusCode, encodeJSON(document))
}

func (g *Gateway) writeOutcome(response http.ResponseWriter, name *pb.Request, reply *pb.Reply, delivery delivery) {
	buffer := g.bodyBuffers.Get().(*[]byte) // the pool holds one type
	defer g.bodyBuffers.Put(buffer)
	now, field := g.getTime(), onTimeField
	isLate := delivery.verdict.isLate(now) && delivery.verdict.judge(now)
	if isLate {
		field = `,"late":true`
	}
	body := answerjson.AppendOutcome((*buffer)[:0], name.Stream, name.Key, reply, g.catalogs.current.Load().stageNames, field)
	body = append(body, documentEnd...)
	*buffer = body
	switch {
	case isLate:
		g.writeBody(response, http.StatusOK, body)
	case len(body) <= maxSingleWriteBytes:
		delivery.connection.verdict = delivery.verdict
		g.writeBody(response, http.StatusOK, body)
	default:
		g.writeBodyStart(response, http.StatusOK, cutVerdict(body), len(verdictTail))
		g.writeVerdictTail(response, delivery)
	}
}

func getStatusCode(reply *pb.Reply) int {
	switch reply.Status {
	case pb.Status_STATUS_FINISHED:
		return http.StatusOK
	case pb.Status_STATUS_ACCEPTED:
		return http.StatusAccepted
	case pb.Status_STATUS_REFUSED:
		if code := reply.Error.GetCode(); code == pb.CodeUnavailable || code == pb.CodeStorageFull || code == pb.CodeStreamPaused {
			return http.StatusServiceUnavailable
		}
		return http.StatusTooManyRequests
	case pb.Status_STATUS_ERROR:
		return getErrorStatusCode(reply.Error)
	default:
		return http.StatusGatewayTimeout
	}
}

func getErrorStatusCode(cause *pb.Error) int {
	switch cause.GetCode() {
	case pb.CodeUnauthenticated:
		return http.StatusUnauthorized
	case pb.CodeForbidden:
		return http.StatusForbidden
	case pb.CodeUnknownStream, pb.CodeNotFound:
		return http.StatusNotFound
	case pb.CodeConflict:
		return http.StatusConflict
	case pb.CodeResultLost:
		return http.StatusGone
	case pb.CodePayloadTooLarge:
		return http.StatusRequestEntityTooLarge
	case pb.CodeUnsupportedEncoding:
		return http.StatusUnsupportedMediaType
	case pb.CodeUnavailable:
		return http.StatusServiceUnavailable
	default:
		return http.StatusBadRequest
	}
}

func (g *Gateway) writeError(response http.ResponseWriter, statusCode int, cause *pb.Error) {
	switch statusCode {
	case http.StatusUnauthorized:
		response.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusUnsupportedMediaType:
		response.Header().Set("Accept-Encoding", "identity")
	}
	g.writeBody(response, statusCode, encodeJSON(errorDocument{answerjson.Error{Code: cause.GetCode(), Message: cause.GetMessage()}}))
}

func encodeJSON(document any) []byte {
	var body bytes.Buffer
	_ = json.NewEncoder(&body).Encode(document) // the documents hold only strings, bytes and finite numbers
	return body.Bytes()
}

func (g *Gateway) writeBody(response http.ResponseWriter, statusCode int, body []byte) {
	g.writeBodyStart(response, statusCode, body, 0)
}

// writeBodyStart counts body against the gateway's buffers while a client reads it. The caller writes tailBytes more.
func (g *Gateway) writeBodyStart(response http.ResponseWriter, statusCode int, body []byte, tailBytes int) {
	defer g.bufferedBytes.Add(-int64(len(body)))
	if g.bufferedBytes.Add(int64(len(body))) > maxBufferedBytes {
		_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(congestedWriteTimeout))
	}
	g.writeHeader(response, statusCode, len(body)+tailBytes)
	_, _ = response.Write(body)
}

func (g *Gateway) writeHeader(response http.ResponseWriter, statusCode, bodyBytes int) {
	g.closeIfDraining(response)
	if statusCode >= http.StatusInternalServerError {
		g.closeIfLeaderless(response)
	}
	// One allocation holds the values, and the names are canonical.
	header, values := response.Header(), []string{"application/json", strconv.Itoa(bodyBytes), "no-store", "nosniff"}
	for index, name := range [...]string{"Content-Type", "Content-Length", "Cache-Control", "X-Content-Type-Options"} {
		header[name] = values[index : index+1 : index+1]
	}
	response.WriteHeader(statusCode)
}

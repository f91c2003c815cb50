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
	if (reply.Status == pb.Status_STATUS_REFUSED || reply.Status == pb.Status_STATUS_UNKNOWN) && !delivery.isRetryFutile {
		response.Header().Set("Retry-After", "1")
	}
	var stageNames []string
	if current := g.catalogs.current.Load(); current != nil {
		stageNames = current.stageNames
	}
	document := answerjson.NewDocument(name.Stream, name.Key, reply, stageNames)
	if delivery.reportsDuplicate && reply.Status == pb.Status_STATUS_ACCEPTED {
		document.Duplicate = &reply.Duplicate // the client needs it to judge the outcome that it reads next
	}
	if now := g.getTime(); document.Outcome != nil && delivery.verdict.isLate(now) {
		document.Late = delivery.verdict.judge(now)
	}
	switch body := encodeJSON(document); {
	case document.Outcome == nil || document.Late:
		g.writeBody(response, statusCode, body)
	case len(body) <= maxSingleWriteBytes:
		delivery.connection.verdict = delivery.verdict
		g.writeBody(response, statusCode, body)
	default:
		g.writeBodyStart(response, statusCode, cutVerdict(body), len(verdictTail))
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
	header := response.Header()
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", strconv.Itoa(bodyBytes))
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	response.WriteHeader(statusCode)
}

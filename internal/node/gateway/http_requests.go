package gateway

import (
	"errors"
	"net/http"
	"time"

	pb "example.com/vireo/api/vireov1"
)

const maxDiscardedBytes = 64 << 20

func (g *Gateway) serveSubmit(response http.ResponseWriter, request *http.Request) {
	g.serveCall(response, request, false)
}

func (g *Gateway) serveGet(response http.ResponseWriter, request *http.Request) {
	g.serveCall(response, request, true)
}

func (g *Gateway) serveCall(response http.ResponseWriter, request *http.Request, isGet bool) {
	connection := getConnection(request)
	arrived := connection.takeArrival(request)
	if request.ContentLength >= 0 && request.ContentLength <= pb.MaxPayloadBytes {
		connection.skipBackgroundRead()
	}
	parsed, parseError := parseHTTPCall(request, isGet)
	message := parsed.message
	// The outcome is needed this much before the deadline, which counts from arrived.latest.
	message.TransitUs = (g.options.LateMargin + arrived.latest - arrived.earliest).Microseconds()
	requestArrival := connection.excludeHandshake(arrived)

	authorization := request.Header.Get("Authorization")
	token, cause := g.catalogs.authenticate(authorization)
	if cause == nil {
		cause = parseError
	}
	if cause == nil && !isGet {
		cause = g.receivePayload(response, request, token, &parsed)
	}
	var c *call
	if cause == nil {
		c, cause = g.newCall(token, message, requestArrival.latest)
	}
	if cause == nil {
		c.applyArrival(arrived, requestArrival)
		cause = c.applyFirstSent(message.FirstSentUnixUs, g.getTime(), time.Now())
	}
	if cause != nil && parsed.isLarge {
		g.writeEarlyReply(response, request, message.Request, newLocalReply(message, cause), delivery{})
		return
	} else if cause != nil {
		g.writeReply(response, message.Request, newLocalReply(message, cause), delivery{})
		return
	}
	earlyReply := c.checkStartTime(connection, requestArrival, g.getTime())
	if earlyReply == nil && parsed.isLarge {
		earlyReply = g.storeHTTPPayload(response, request, parsed, c)
	}
	if earlyReply != nil && parsed.isLarge {
		g.writeEarlyReply(response, request, message.Request, earlyReply, delivery{isRetryFutile: c.isRetryFutile})
		return
	} else if earlyReply != nil {
		g.writeReply(response, message.Request, earlyReply, delivery{isRetryFutile: c.isRetryFutile})
		return
	}

	name := &pb.Request{Stream: message.Request.Stream, Key: message.Request.Key}
	c.isTimed, c.hasHTTPVerdict = message.Resend, true
	if c.canBeRefused() {
		connection.sendResponsePrefix()
	}
	reply := g.waitForReply(request.Context(), c, authorization, parsed.maxWait)
	if c.isAboveConnectionShare {
		response.Header().Set("Connection", "close")
	}
	if cause := g.checkReadAccess(authorization, name.Stream); cause != nil && (reply.Outcome != nil || reply.Progress != nil) {
		reply = newRevokedReply(c, reply, cause)
	}
	timedDelivery := delivery{
		connection: connection, isRetryFutile: c.isRetryFutile, reportsDuplicate: parsed.isLarge || parsed.maxWait > 0,
		verdict: &verdict{dueAt: c.getMinDueTime(reply), margin: g.options.LateMargin},
	}
	if c.isSubmission && isOwnResult(reply) {
		timedDelivery.verdict.metrics = c.stream.metrics
	}
	if reply.Outcome.GetResultObject() != nil {
		g.writeLargeResult(response, request, name, reply, timedDelivery)
	} else {
		g.writeReply(response, name, reply, timedDelivery)
	}
}

func (g *Gateway) checkReadAccess(authorization, stream string) *pb.Error {
	return g.checkAccess(authorization, stream, true)
}

func (g *Gateway) checkAccess(authorization, stream string, isRead bool) *pb.Error {
	token, cause := g.catalogs.authenticate(authorization)
	if cause == nil {
		_, cause = g.catalogs.current.Load().findCallStream(token, stream, isRead)
	}
	return cause
}

// newRevokedReply replaces latest for a started call that has lost its access. A submission gets no error, which would say that it added nothing.
func newRevokedReply(c *call, latest *pb.Reply, cause *pb.Error) *pb.Reply {
	switch {
	case !c.isSubmission:
		return newLocalReply(&pb.Call{Get: true}, cause)
	case latest.RequestId != nil:
		return &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: latest.RequestId, Duplicate: latest.Duplicate, Stream: latest.Stream, Key: latest.Key, BestEffort: latest.BestEffort}
	default:
		return &pb.Reply{Status: pb.Status_STATUS_UNKNOWN, Error: &pb.Error{Code: pb.CodeUnavailable, Message: cause.Message}}
	}
}

// newLocalReply answers a call that did not reach its route.
func newLocalReply(message *pb.Call, cause *pb.Error) *pb.Reply {
	switch {
	case cause.Code != pb.CodeUnavailable && cause.Code != pb.CodeOverloaded:
		return &pb.Reply{Status: pb.Status_STATUS_ERROR, Error: cause}
	case message.Get || message.Cancel || message.Resend:
		return &pb.Reply{Status: pb.Status_STATUS_UNKNOWN, Error: cause}
	default:
		return &pb.Reply{Status: pb.Status_STATUS_REFUSED, Error: cause}
	}
}

// receivePayload reads a small body into parsed.message, within the gateway's buffer limit.
func (g *Gateway) receivePayload(response http.ResponseWriter, request *http.Request, token *pb.Token, parsed *httpCall) *pb.Error {
	content := parsed.message.Request
	parsed.isLarge = request.ContentLength > pb.MaxPayloadBytes
	if cause := pb.CheckRequestLimits(content.Stream, content.Key, content.Type, 0); cause != nil || parsed.isLarge {
		return cause
	}
	stream, cause := g.catalogs.current.Load().findStream(token, content.Stream)
	if cause != nil {
		parsed.isLarge = request.ContentLength < 0 // any amount may be unread
		return cause
	}
	reservation := bodyReservation{gateway: g, stream: stream}
	defer reservation.release()
	payload, err := reservation.readBody(request, pb.MaxPayloadBytes, 1)
	if errors.Is(err, errBuffersFull) {
		parsed.isLarge = request.ContentLength < 0
		return reservation.describeLimit(pb.CodeOverloaded)
	} else if err != nil {
		return describeBodyError(err)
	}
	if len(payload) > pb.MaxPayloadBytes {
		parsed.isLarge, parsed.head = true, payload
		return nil
	}
	// A deadline that passed during the wait would cancel the request's context.
	_ = http.NewResponseController(response).SetReadDeadline(time.Time{})
	content.Payload = payload
	if !parsed.hasSizeBytes {
		content.SizeBytes = int64(len(payload))
	}
	return nil
}

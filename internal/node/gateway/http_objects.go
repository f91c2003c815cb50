package gateway

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/answerjson"
)

// storeHTTPPayload is storePayload for the body of request, of which parsed.head has been read.
func (g *Gateway) storeHTTPPayload(response http.ResponseWriter, request *http.Request, parsed httpCall, c *call) *pb.Reply {
	reply := g.storePayload(request.Context(), c, &uploadBody{
		source: io.MultiReader(bytes.NewReader(parsed.head), request.Body), declaredBytes: request.ContentLength,
		setDeadline: http.NewResponseController(response).SetReadDeadline, authorization: request.Header.Get("Authorization"),
	})
	if reply == nil && !parsed.hasSizeBytes {
		c.request.SizeBytes = c.request.PayloadObject.SizeBytes
	}
	return reply
}

// writeEarlyReply answers a call whose body may be unread. Many clients read no response
// until they have sent the whole body, so that is discarded afterwards.
func (g *Gateway) writeEarlyReply(response http.ResponseWriter, request *http.Request, name *pb.Request, reply *pb.Reply, delivery delivery) {
	controller := http.NewResponseController(response)
	_ = controller.EnableFullDuplex()
	response.Header().Set("Connection", "close")
	g.writeReply(response, name, reply, delivery)
	if request.Header.Get("Expect") == "" {
		_ = controller.Flush()
		_ = controller.SetReadDeadline(time.Now().Add(clientTimeout))
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedBytes)
	}
	_ = controller.SetReadDeadline(time.Now()) // the server would wait for the rest
}

// writeLargeResult answers with the document of a small result, without holding it in memory.
// "late" follows the result, so that its verdict covers the transfer.
func (g *Gateway) writeLargeResult(response http.ResponseWriter, request *http.Request, name *pb.Request, reply *pb.Reply, delivery delivery) {
	object := reply.Outcome.ResultObject
	result, cause := g.openHTTPResult(request.Context(), request.Header.Get("Authorization"), name.Stream, object)
	if cause != nil {
		failure := &pb.Reply{Status: pb.Status_STATUS_UNKNOWN, RequestId: reply.RequestId, Error: cause}
		if cause.Code != pb.CodeUnavailable {
			failure.Status, cause.Code = pb.Status_STATUS_ERROR, pb.CodeResultLost
		}
		g.writeReply(response, name, failure, delivery)
		return
	}
	head := append(answerjson.AppendBeforeResult(nil, name.Stream, name.Key, reply, ""), '"')
	tail := answerjson.AppendAfterResult([]byte{'"'}, reply, g.catalogs.current.Load().stageNames)
	g.writeHeader(response, http.StatusOK, len(head)+base64.StdEncoding.EncodedLen(int(object.SizeBytes))+len(tail)+len(verdictTail))

	buffered := bufio.NewWriterSize(response, downloadPartBytes)
	encoder := base64.NewEncoder(base64.StdEncoding, buffered)
	_, _ = buffered.Write(head) // an error recurs
	cause = result.sendParts(func(part []byte) error {
		_, err := encoder.Write(part)
		return err
	})
	if cause != nil || errors.Join(encoder.Close(), buffered.Flush()) != nil {
		return // the server closes a connection whose response is shorter than declared
	}
	_, _ = response.Write(tail)
	g.writeVerdictTail(response, delivery)
}

package gateway

import (
	"net/http"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/answerjson"
)

const keyParameter = "key"

// explainRequest returns what `vireo explain --key` prints, for the key's newest generation.
func (g *Gateway) explainRequest(request *http.Request, token *pb.Token) (string, *pb.Error) {
	query := request.URL.Query()
	name := &pb.Request{Stream: query.Get(streamParameter), Key: unquoteKey(query.Get(keyParameter))}
	reply, cause := g.readGeneration(request, token, name, 1)
	if cause == nil && reply.LatestGeneration > 1 {
		reply, cause = g.readGeneration(request, token, name, reply.LatestGeneration)
	}
	if cause != nil {
		return "", cause
	}
	return answerjson.NewDocument(name.Stream, name.Key, reply, g.catalogs.current.Load().stageNames).FormatExplanation(), nil
}

// readGeneration returns an error unless the request is accepted or finished.
func (g *Gateway) readGeneration(request *http.Request, token *pb.Token, name *pb.Request, generation uint32) (*pb.Reply, *pb.Error) {
	c, cause := g.newCall(token, &pb.Call{Get: true, Progress: true, Generation: generation, Request: name}, g.getTime())
	if cause != nil {
		return nil, cause
	}
	authorization := request.Header.Get("Authorization")
	reply := g.waitForReply(request.Context(), c, authorization, 0)
	if reply.Status == pb.Status_STATUS_UNKNOWN {
		return nil, &pb.Error{Code: pb.CodeUnavailable, Message: reply.Error.GetMessage()}
	} else if reply.Error != nil {
		return nil, reply.Error
	}
	return reply, g.checkReadAccess(authorization, name.Stream)
}

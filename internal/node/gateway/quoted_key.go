package gateway

import (
	"net/http"
	"regexp"

	pb "example.com/vireo/api/vireov1"
)

var (
	// quotedKeyPattern is a String of RFC 9651, except that it allows any character inside.
	quotedKeyPattern = regexp.MustCompile(`^"((?:[^"\\]|\\["\\])*)"$`)
	escapePattern    = regexp.MustCompile(`\\(.)`)
)

// unquoteKey returns the content of a quoted string, and any other key as it is.
func unquoteKey(key string) string {
	if key == "" || key[0] != '"' {
		return key
	}
	if match := quotedKeyPattern.FindStringSubmatch(key); match != nil {
		return escapePattern.ReplaceAllString(match[1], "$1")
	}
	return key
}

// findStoredKey changes the key of message back to parsed.writtenKey if a request is
// stored under that, quotes included. Without the lookup, such a request would run a
// second time. The result is nil unless it is the call's answer.
func (g *Gateway) findStoredKey(request *http.Request, token *pb.Token, parsed httpCall) *pb.Error {
	message := parsed.message
	if parsed.writtenKey == message.Request.Key || len(parsed.writtenKey) > pb.MaxKeyBytes {
		return nil
	}
	lookup, cause := g.newCall(token, &pb.Call{Get: true, Request: &pb.Request{Stream: message.Request.Stream, Key: parsed.writtenKey}}, g.getTime())
	if cause != nil {
		return cause
	}
	if !message.Get && !message.Resend && !lookup.route.isLive.Load() {
		return &pb.Error{Code: pb.CodeUnavailable, Message: lookup.describeRefusal(pb.CodeUnavailable)}
	}
	reply := g.waitForReply(request.Context(), lookup, request.Header.Get("Authorization"), 0)
	switch {
	case reply.RequestId != nil:
		message.Request.Key = parsed.writtenKey
	case reply.Error.GetCode() != pb.CodeNotFound:
		return reply.Error
	}
	return nil
}

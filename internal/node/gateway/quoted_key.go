package gateway

import (
	"net/http"
	"regexp"
	"time"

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

// newHTTPCall is newCall, but changes the key back to parsed.writtenKey if a request is stored under that,
// quotes included. Without the lookup, such a request would run a second time. A refusal needs no lookup.
func (g *Gateway) newHTTPCall(request *http.Request, token *pb.Token, parsed httpCall, receivedAt time.Duration) (*call, *pb.Error) {
	message := parsed.message
	c, unquotedCause := g.newCall(token, message, receivedAt)
	if parsed.writtenKey == message.Request.Key || len(parsed.writtenKey) > pb.MaxKeyBytes {
		return c, unquotedCause
	}
	if unquotedCause == nil && c.canBeRefused() && !parsed.isLarge && c.owner.admitAhead(c) != "" {
		return c, nil
	}
	lookup, cause := g.newCall(token, &pb.Call{Get: true, Request: &pb.Request{Stream: message.Request.Stream, Key: parsed.writtenKey}}, g.getTime())
	if cause != nil {
		return nil, cause
	}
	if !message.Get && !message.Resend && !lookup.route.isLive.Load() {
		return nil, &pb.Error{Code: pb.CodeUnavailable, Message: lookup.describeRefusal(pb.CodeUnavailable)}
	}
	reply := g.waitForReply(request.Context(), lookup, request.Header.Get("Authorization"), 0)
	switch {
	case reply.RequestId != nil:
		message.Request.Key = parsed.writtenKey
		return g.newCall(token, message, receivedAt)
	case reply.Error.GetCode() != pb.CodeNotFound:
		return nil, reply.Error
	}
	return c, unquotedCause
}

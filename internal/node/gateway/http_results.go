package gateway

import (
	"encoding/base64"
	"net/http"
	"strconv"

	pb "example.com/vireo/api/vireov1"
)

// serveResult sends the bytes of a large result, whose reference comes from an outcome's result_url.
func (g *Gateway) serveResult(response http.ResponseWriter, request *http.Request) {
	object, result, cause := g.openReferencedResult(request)
	if cause != nil {
		g.writeFeedError(response, cause)
		return
	}
	header := response.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(object.SizeBytes, 10))
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	hasWritten := false
	cause = result.sendParts(func(part []byte) error {
		hasWritten = true
		_, err := response.Write(part)
		return err
	})
	// Later, the server closes the connection, because the response is shorter than declared.
	if cause != nil && !hasWritten {
		g.writeFeedError(response, describeResultError(cause))
	}
}

func (g *Gateway) openReferencedResult(request *http.Request) (*pb.Object, *download, *pb.Error) {
	stream, authorization := request.PathValue("stream"), request.Header.Get("Authorization")
	if cause := g.confirmReadAccess(authorization, stream, g.getTime()); cause != nil {
		return nil, nil, cause
	}
	object := &pb.Object{}
	reference, err := base64.RawURLEncoding.DecodeString(request.PathValue("reference"))
	if err != nil || object.UnmarshalVTUnsafe(reference) != nil || object.SizeBytes <= 0 {
		return nil, nil, newInvalidError("the path is not the result_url of an outcome")
	}
	result, cause := g.openHTTPResult(request.Context(), authorization, stream, object)
	return object, result, describeResultError(cause)
}

func describeResultError(cause *pb.Error) *pb.Error {
	if cause.GetCode() != pb.CodeNotFound {
		return cause
	}
	return &pb.Error{Code: pb.CodeResultLost, Message: cause.Message}
}

package dispatch

import (
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// computeBatchKey is route.ComputeBatchKey for an encoded accept.
func computeBatchKey(names []string, encodedAccept []byte) string {
	accept, _ := new(wire.AcceptDecoder).Decode(encodedAccept) // the worker reports a malformed one
	return route.ComputeBatchKey(names, accept.Request.Options, accept.StreamOptions)
}

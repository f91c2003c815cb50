package dispatch

import (
	"encoding/binary"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// computeBatchKey returns a text that is equal for two encoded accepts only if they agree in the options
// called names. It is not a hash, so no client can construct a collision with another stream's requests.
func computeBatchKey(names []string, encodedAccept []byte) string {
	accept, _ := new(wire.AcceptDecoder).Decode(encodedAccept) // the worker reports a malformed one
	options := slices.Concat(accept.Request.Options, accept.StreamOptions)
	var key []byte
	for _, name := range names {
		index := slices.IndexFunc(options, func(option *pb.Option) bool { return option.Name == name })
		if index < 0 {
			key = append(key, 0)
			continue
		}
		value := options[index].Value
		key = append(binary.AppendUvarint(key, uint64(len(value)+1)), value...)
	}
	return string(key)
}

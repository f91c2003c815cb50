package route

import (
	"encoding/binary"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// ComputeBatchKey returns a text that is equal for two requests only if they agree in the options
// called names. It is not a hash, so no client can construct a collision with another stream's requests.
func ComputeBatchKey(names []string, requestOptions, streamOptions []*pb.Option) string {
	options := slices.Concat(requestOptions, streamOptions)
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

package dispatch

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// A reservation is charged as if its requests shared batches, so a stream that gave each request its own key
// would take the workers of other reservations. It therefore covers maxReservedKeys at a time, each until
// it has been unused for reservedKeyLifetime.
const maxReservedKeys, reservedKeyLifetime = 32, time.Second

// reservedBatchKeys holds, by stream, when each covered key was last used. Its zero value is empty.
type reservedBatchKeys map[uint32]map[string]time.Duration

// limitTier returns the tier of request, or quota.TierSurplus if its stream has too many other keys.
func (k *reservedBatchKeys) limitTier(now time.Duration, stream uint32, request *scheduler.Request) quota.Tier {
	if *k == nil {
		*k = reservedBatchKeys{}
	}
	usedAt := (*k)[stream]
	if usedAt == nil {
		usedAt = map[string]time.Duration{}
		(*k)[stream] = usedAt
	}
	if _, isCovered := usedAt[request.BatchKey]; !isCovered {
		maps.DeleteFunc(usedAt, func(_ string, at time.Duration) bool { return now-at >= reservedKeyLifetime })
		if len(usedAt) >= maxReservedKeys {
			return quota.TierSurplus
		}
	}
	usedAt[request.BatchKey] = now
	return request.Tier
}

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

package gateway

import (
	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/prefetch"
)

// prefetchChunkSize calls fit in the first-level cache.
const prefetchChunkSize = 64

// prefetchRepliedCallsLocked overlaps the cache misses of the calls that replies answer, which have been idle since they were sent.
func (r *route) prefetchRepliedCallsLocked(replies []*pb.Reply) {
	calls := make([]*call, 0, prefetchChunkSize)
	for _, reply := range replies {
		if c := r.open[reply.Tag]; c != nil {
			calls = append(calls, c)
		}
	}
	for _, c := range calls {
		prefetch.Object(c)
	}
	for _, c := range calls {
		_ = r.duplicates.originals[c.fingerprint] // an outcome removes the call from this map
	}
}

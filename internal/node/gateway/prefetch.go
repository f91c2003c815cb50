package gateway

import (
	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/prefetch"
)

// prefetchChunkSize calls fit in the first-level cache.
const prefetchChunkSize = 64

// prefetchRepliedCallsLocked overlaps the cache misses of the calls that replies answer, which have been idle since they were sent.
func (r *route) prefetchRepliedCallsLocked(replies []*pb.Reply) {
	for _, reply := range replies {
		r.open.PrefetchBucket(reply.Tag)
	}
	for _, reply := range replies {
		r.open.PrefetchEntry(reply.Tag)
	}
	calls := make([]*call, 0, prefetchChunkSize)
	for _, reply := range replies {
		if c := r.findCallLocked(reply.Tag); c != nil {
			prefetch.Object(c)
			calls = append(calls, c)
		}
	}
	for _, c := range calls {
		r.duplicates.originals.PrefetchBucket(c.fingerprint) // an outcome removes the call from this index
	}
}

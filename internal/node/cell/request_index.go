package cell

import (
	"hash/maphash"
	"time"

	"example.com/vireo/internal/core/hashindex"
	"example.com/vireo/internal/protocol/slot"
)

// evictionDelay is how long a stored request stays in the index. A store lookup
// that began before the request was stored is still usable for this long.
const evictionDelay = 100 * time.Millisecond

// requestIndex finds the requests that a store lookup may have missed.
type requestIndex struct {
	byDigest hashindex.Index[slot.Digest, request]
	// seed keeps clients from choosing keys that share a bucket.
	seed     maphash.Seed
	finished []finishedKey // in commit order

	// floor is the highest log index of a completion that is not in the index. A
	// lookup of a store that had not reached it proves nothing.
	floor uint64

	// The store had reached storedIndex at sampledAt.
	storedIndex uint64
	sampledAt   time.Duration
}

type finishedKey struct {
	request *request
	// commitIndex is the log index of the completion.
	commitIndex uint64
	// isQueued means that the store holds the request in a queue from commitIndex on, and not its outcome.
	isQueued bool
}

func (x *requestIndex) computeHash(digest slot.Digest) uint64 {
	return maphash.Bytes(x.seed, digest[:])
}

// find returns the request with digest, or nil.
func (x *requestIndex) find(digest slot.Digest) *request {
	return x.byDigest.Find(x.computeHash(digest), digest)
}

func (x *requestIndex) insert(r *request) {
	x.byDigest.Insert(x.computeHash(r.digest), r.digest, r, &r.indexEntry)
}

// evict drops a bounded number of the requests that have been in the store for
// evictionDelay, so that one call never stalls the event loop.
func (x *requestIndex) evict(now time.Duration, getStoredIndex func() uint64, unloadQueued func(*request)) {
	const maxEvictions = 256
	if now-x.sampledAt < evictionDelay {
		return
	}
	x.prefetchEvictions(x.finished[:min(len(x.finished), maxEvictions)])
	for range maxEvictions {
		if len(x.finished) == 0 || x.finished[0].commitIndex > x.storedIndex {
			x.storedIndex, x.sampledAt = getStoredIndex(), now
			return
		}
		oldest := x.finished[0]
		x.finished[0], x.finished = finishedKey{}, x.finished[1:]
		x.floor = oldest.commitIndex
		if oldest.isQueued {
			unloadQueued(oldest.request)
		} else {
			x.byDigest.Remove(&oldest.request.indexEntry)
		}
	}
}

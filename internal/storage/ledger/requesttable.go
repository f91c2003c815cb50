package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/prefetch"
)

const (
	requestsPerPage = 16
	maxSparePages   = 256
	// recentPageCount pages hold the requests of one second at 65,000 requests/s.
	recentPageCount = 4096
)

// request is an unfinished request. What it points to is immutable, so that a
// capture can share it.
type request struct {
	// accept and checkpoint are encoded. accept is nil in an unused element of a page.
	accept, checkpoint []byte
	retry              *wire.Retry
	intent             intent
	// checkpointStep and checkpointTimings are the checkpoint's, or zero.
	checkpointTimings []byte
	checkpointStep    uint32
	// isRetry means that accept has an origin.
	isRetry bool
	// effectBytes is the size of the effects of all checkpoints.
	effectBytes int64
	// links is not shared with a capture.
	links *partLinks

	// These are derived from accept while it is in the CPU cache.
	stream, key string
	digest      slot.Digest
	contentHash ContentHash
	deadlineUS  int64
	dueClockUS  int64
	// minRetention is that of wire.Accept.
	minRetention time.Duration
	// payloadNameHash is 0 unless the payload is an object.
	payloadNameHash uint64
}

type intent struct {
	isOpen bool
	step   uint32
	nonce  uint64
	owner  *wire.IntentOwner
}

func (r *request) setCheckpoint(encoded []byte, decoded *wire.RawCheckpoint) {
	r.checkpoint, r.checkpointStep, r.checkpointTimings = encoded, decoded.Step, decoded.Timings
}

func (r *request) save(saved *wire.UnfinishedRequest) {
	saved.Accept, saved.Checkpoint, saved.Retry = r.accept, r.checkpoint, r.retry
	saved.EffectBytes = r.effectBytes
	saved.HasIntent, saved.IntentStep, saved.IntentNonce, saved.IntentOwner = r.intent.isOpen, r.intent.step, r.intent.nonce, r.intent.owner
}

// detach copies what the request shares with log entries.
func (r *request) detach() {
	r.accept, r.checkpoint, r.checkpointTimings = bytes.Clone(r.accept), bytes.Clone(r.checkpoint), bytes.Clone(r.checkpointTimings)
	r.stream, r.key = strings.Clone(r.stream), strings.Clone(r.key)
}

// requestTable maps request IDs to unfinished requests. A leader numbers its
// requests consecutively, so pages of neighbours keep the map small enough for
// the CPU cache, and listing them in order needs little sorting.
type requestTable struct {
	pages map[pageID]*requestPage
	// recent is a direct-mapped cache of pages, or nil. Its cache misses overlap, unlike those of the map.
	recent *[recentPageCount]recentPage
	// spares are empty pages.
	spares []*requestPage
}

// recentPage equals the element of requestTable.pages with that key, unless page is nil.
type recentPage struct {
	key  pageID
	page *requestPage
}

type pageID struct {
	term, number uint64
	cell         uint64
}

type requestPage struct {
	requestCount int
	// age counts the calls of detachOldRequests since a message was last added.
	age      int
	requests [requestsPerPage]request
}

func locateRequest(id *pb.RequestID) (pageID, uint64) {
	return pageID{term: id.GetTerm(), number: id.GetSequence() / requestsPerPage, cell: uint64(id.GetCell())}, id.GetSequence() % requestsPerPage
}

// requestRef is where a request is if it is unfinished. It is valid until the
// table changes.
type requestRef struct {
	key   pageID
	page  *requestPage
	index uint64
}

func (t *requestTable) find(id *pb.RequestID) requestRef {
	key, index := locateRequest(id)
	if t.recent != nil {
		if recent := &t.recent[key.number%recentPageCount]; recent.key == key && recent.page != nil {
			return requestRef{key: key, page: recent.page, index: index}
		}
	}
	return requestRef{key: key, page: t.pages[key], index: index}
}

// get returns nil unless the request is unfinished.
func (r requestRef) get() *request {
	if r.page == nil || r.page.requests[r.index].accept == nil {
		return nil
	}
	return &r.page.requests[r.index]
}

// add returns the element of id, which the caller fills in if it is new.
func (t *requestTable) add(id *pb.RequestID) (ref requestRef, isNew bool) {
	if ref = t.find(id); ref.get() != nil {
		return ref, false
	}
	if ref.page == nil {
		ref.page = t.addPage(ref.key)
	}
	ref.page.requestCount++
	ref.page.age = 0
	return ref, true
}

func (t *requestTable) addPage(key pageID) (page *requestPage) {
	if last := len(t.spares) - 1; last >= 0 {
		page, t.spares = t.spares[last], t.spares[:last]
		prefetch.Object(page)
	} else {
		page = &requestPage{}
	}
	if t.pages == nil {
		t.pages, t.recent = map[pageID]*requestPage{}, new([recentPageCount]recentPage)
	}
	t.pages[key], t.recent[key.number%recentPageCount] = page, recentPage{key, page}
	return page
}

// remove needs the request to be unfinished.
func (t *requestTable) remove(ref requestRef) {
	ref.page.requests[ref.index] = request{}
	ref.page.requestCount--
	if ref.page.requestCount > 0 {
		return
	}
	delete(t.pages, ref.key)
	t.recent[ref.key.number%recentPageCount] = recentPage{}
	if len(t.spares) < maxSparePages {
		t.spares = append(t.spares, ref.page)
	}
}

// detachOldRequests copies the requests that were already there at its previous
// call. A request aliases its log entry, so a few slow requests would
// otherwise keep most of the log in memory.
func (t *requestTable) detachOldRequests() {
	for _, page := range t.pages {
		if page.age++; page.age != 2 {
			continue
		}
		for index := range page.requests {
			page.requests[index].detach()
		}
	}
}

// listRequests returns the unfinished requests in the order of their IDs.
func (t *requestTable) listRequests() []requestRef {
	requestCount := 0
	for _, page := range t.pages {
		requestCount += page.requestCount
	}
	refs := make([]requestRef, 0, requestCount)
	for _, key := range slices.SortedFunc(maps.Keys(t.pages), func(a, b pageID) int {
		return cmp.Or(cmp.Compare(a.cell, b.cell), cmp.Compare(a.term, b.term), cmp.Compare(a.number, b.number))
	}) {
		page := t.pages[key]
		for index := range page.requests {
			if page.requests[index].accept != nil {
				refs = append(refs, requestRef{key: key, page: page, index: uint64(index)})
			}
		}
	}
	return refs
}

// saveRequests returns the unfinished requests in the order of their IDs.
func (t *requestTable) saveRequests() []*wire.UnfinishedRequest {
	refs := t.listRequests()
	storage, requests := make([]wire.UnfinishedRequest, len(refs)), make([]*wire.UnfinishedRequest, len(refs))
	for index, ref := range refs {
		requests[index] = &storage[index]
		ref.get().save(requests[index])
	}
	return requests
}

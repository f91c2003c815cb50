package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/slot"
	"example.com/vireo/internal/wire"
)

const (
	requestsPerPage = 16
	// recentPageCount covers the requests of two seconds at 60,000 a second.
	recentPageCount   = 8192
	maxSparePageCount = 1024
)

// request is an unfinished request. What it points to is immutable, so that a
// capture can share it.
type request struct {
	// accept and checkpoint are encoded. accept is nil in an unused element of a page.
	accept, checkpoint []byte
	retry              *wire.Retry
	intentStage        uint32
	hasIntent          bool
	// checkpointStage is the checkpoint's, or 0.
	checkpointStage uint32

	// These are derived from accept while it is in the CPU cache.
	stream, key string
	digest      slot.Digest
	contentHash ContentHash
	deadlineUS  int64
}

// detach copies what the request shares with log entries.
func (r *request) detach() {
	r.accept, r.checkpoint = bytes.Clone(r.accept), bytes.Clone(r.checkpoint)
	r.stream, r.key = strings.Clone(r.stream), strings.Clone(r.key)
}

// requestTable maps request IDs to unfinished requests. A leader numbers its
// requests consecutively, so pages of neighbours keep the map small enough for
// the CPU cache, and listing them in order needs little sorting.
type requestTable struct {
	pages map[pageID]*requestPage
	// recent is a direct-mapped cache of pages. Unlike those of the map, its cache
	// misses overlap for a batch of lookups.
	recent [recentPageCount]recentPage
	// spares are empty pages, of which the last is the likeliest to be in the CPU cache.
	spares []*requestPage
}

type recentPage struct {
	key  pageID
	page *requestPage
}

func newRequestTable() *requestTable {
	return &requestTable{pages: map[pageID]*requestPage{}}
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

// requestRef is where a request is if it is unfinished. Making one does not touch
// the page. It is valid until the next call of requestTable.add.
type requestRef struct {
	key   pageID
	page  *requestPage
	index uint64
}

func (t *requestTable) find(id *pb.RequestID) requestRef {
	key, index := locateRequest(id)
	if recent := &t.recent[key.number%recentPageCount]; recent.key == key {
		return requestRef{key: key, page: recent.page, index: index}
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

// add returns the element to fill in, or nil if id is in the table.
func (t *requestTable) add(id *pb.RequestID) *request {
	ref := t.find(id)
	if ref.get() != nil {
		return nil
	}
	if ref.page == nil {
		if last := len(t.spares) - 1; last >= 0 {
			ref.page, t.spares = t.spares[last], t.spares[:last]
		} else {
			ref.page = &requestPage{}
		}
		t.pages[ref.key], t.recent[ref.key.number%recentPageCount] = ref.page, recentPage{ref.key, ref.page}
	}
	ref.page.requestCount++
	ref.page.age = 0
	return &ref.page.requests[ref.index]
}

// remove needs the request to be unfinished.
func (t *requestTable) remove(ref requestRef) {
	ref.page.requests[ref.index] = request{}
	if ref.page.requestCount--; ref.page.requestCount > 0 {
		return
	}
	delete(t.pages, ref.key)
	if recent := &t.recent[ref.key.number%recentPageCount]; recent.key == ref.key {
		recent.page = nil
	}
	if len(t.spares) < maxSparePageCount {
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

// listRequests returns the requests in the order of their IDs.
func (t *requestTable) listRequests() []*wire.UnfinishedRequest {
	requestCount := 0
	for _, page := range t.pages {
		requestCount += page.requestCount
	}
	storage, requests := make([]wire.UnfinishedRequest, requestCount), make([]*wire.UnfinishedRequest, 0, requestCount)
	for _, key := range slices.SortedFunc(maps.Keys(t.pages), func(a, b pageID) int {
		return cmp.Or(cmp.Compare(a.cell, b.cell), cmp.Compare(a.term, b.term), cmp.Compare(a.number, b.number))
	}) {
		page := t.pages[key]
		for index := range page.requests {
			if r := &page.requests[index]; r.accept != nil {
				saved := &storage[len(requests)]
				saved.Accept, saved.Checkpoint, saved.Retry = r.accept, r.checkpoint, r.retry
				saved.HasIntent, saved.IntentStage = r.hasIntent, r.intentStage
				requests = append(requests, saved)
			}
		}
	}
	return requests
}

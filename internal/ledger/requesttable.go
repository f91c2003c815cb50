package ledger

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/slot"
	"example.com/vireo/internal/wire"
)

const requestsPerPage = 16

// request is an unfinished request. The messages that it points to are immutable,
// so that a capture can share them.
type request struct {
	// accept is nil in an unused element of a page.
	accept      *wire.Accept
	checkpoint  *wire.Checkpoint
	retry       *wire.Retry
	intentStage uint32
	hasIntent   bool
	// checkpointStage is the checkpoint's, or 0.
	checkpointStage uint32

	// These are derived from accept while it is in the CPU cache. Reaching them
	// through it at the completion would take five dependent cache misses.
	stream, key string
	digest      slot.Digest
	contentHash ContentHash
	deadlineUS  int64
}

func (r *request) describe(target *wire.UnfinishedRequest) *wire.UnfinishedRequest {
	target.Accept, target.Checkpoint, target.Retry = r.accept, r.checkpoint, r.retry
	target.HasIntent, target.IntentStage = r.hasIntent, r.intentStage
	return target
}

// detach replaces the request's messages by copies.
func (r *request) detach() error {
	var copied wire.UnfinishedRequest
	encoded, err := r.describe(&wire.UnfinishedRequest{}).MarshalVT()
	if err := errors.Join(err, copied.UnmarshalVTUnsafe(encoded)); err != nil {
		return err
	}
	r.accept, r.checkpoint, r.retry = copied.Accept, copied.Checkpoint, copied.Retry
	r.stream, r.key = copied.Accept.Request.GetStream(), copied.Accept.Request.GetKey()
	return nil
}

// requestTable maps request IDs to unfinished requests. A leader numbers its
// requests consecutively, so pages of neighbours keep the map small enough for
// the CPU cache, and listing them in order needs little sorting.
type requestTable map[pageID]*requestPage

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

func (t requestTable) find(id *pb.RequestID) requestRef {
	key, index := locateRequest(id)
	return requestRef{key: key, page: t[key], index: index}
}

// get returns nil unless the request is unfinished.
func (r requestRef) get() *request {
	if r.page == nil || r.page.requests[r.index].accept == nil {
		return nil
	}
	return &r.page.requests[r.index]
}

// add returns the element to fill in, or nil if id is in the table.
func (t requestTable) add(id *pb.RequestID) *request {
	ref := t.find(id)
	if ref.get() != nil {
		return nil
	}
	if ref.page == nil {
		ref.page = &requestPage{}
		t[ref.key] = ref.page
	}
	ref.page.requestCount++
	ref.page.age = 0
	return &ref.page.requests[ref.index]
}

// remove needs the request to be unfinished.
func (t requestTable) remove(ref requestRef) {
	ref.page.requests[ref.index] = request{}
	if ref.page.requestCount--; ref.page.requestCount == 0 {
		delete(t, ref.key)
	}
}

// detachOldRequests copies the requests that were already there at its previous
// call. A decoded request aliases its log entry, so a few slow requests would
// otherwise keep most of the log in memory.
func (t requestTable) detachOldRequests() error {
	for _, page := range t {
		if page.age++; page.age != 2 {
			continue
		}
		for index := range page.requests {
			if r := &page.requests[index]; r.accept != nil {
				if err := r.detach(); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// listRequests returns the requests in the order of their IDs.
func (t requestTable) listRequests() []*wire.UnfinishedRequest {
	requestCount := 0
	for _, page := range t {
		requestCount += page.requestCount
	}
	storage, requests := make([]wire.UnfinishedRequest, requestCount), make([]*wire.UnfinishedRequest, 0, requestCount)
	for _, key := range slices.SortedFunc(maps.Keys(t), func(a, b pageID) int {
		return cmp.Or(cmp.Compare(a.cell, b.cell), cmp.Compare(a.term, b.term), cmp.Compare(a.number, b.number))
	}) {
		page := t[key]
		for index := range page.requests {
			if r := &page.requests[index]; r.accept != nil {
				requests = append(requests, r.describe(&storage[len(requests)]))
			}
		}
	}
	return requests
}

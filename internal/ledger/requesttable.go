package ledger

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/wire"
)

const requestsPerPage = 64

// requestTable maps request IDs to unfinished requests. A leader numbers its
// requests consecutively, so pages of neighbours stay in the CPU cache where a
// plain map would miss on every access.
type requestTable map[pageID]*requestPage

type pageID struct {
	term, number uint64
	cell         uint32
}

type requestPage struct {
	requests     [requestsPerPage]*wire.UnfinishedRequest
	requestCount int
	// age counts the calls of detachOldRequests since the last call of set.
	age int
}

func locateRequest(id *pb.RequestID) (pageID, uint64) {
	return pageID{term: id.GetTerm(), number: id.GetSequence() / requestsPerPage, cell: id.GetCell()}, id.GetSequence() % requestsPerPage
}

// get returns nil if id is not in the table.
func (t requestTable) get(id *pb.RequestID) *wire.UnfinishedRequest {
	key, index := locateRequest(id)
	if page := t[key]; page != nil {
		return page.requests[index]
	}
	return nil
}

func (t requestTable) set(id *pb.RequestID, request *wire.UnfinishedRequest) {
	key, index := locateRequest(id)
	page := t[key]
	if page == nil {
		page = &requestPage{}
		t[key] = page
	}
	if page.requests[index] == nil {
		page.requestCount++
	}
	page.requests[index], page.age = request, 0
}

// remove needs id to be in the table.
func (t requestTable) remove(id *pb.RequestID) {
	key, index := locateRequest(id)
	page := t[key]
	page.requests[index] = nil
	if page.requestCount--; page.requestCount == 0 {
		delete(t, key)
	}
}

// detachOldRequests replaces the requests that were already there at its previous
// call by copies. A decoded request aliases its log entry, so a few slow requests
// would otherwise keep most of the log in memory.
func (t requestTable) detachOldRequests() error {
	for _, page := range t {
		if page.age++; page.age != 2 {
			continue
		}
		for index, request := range &page.requests {
			if request == nil {
				continue
			}
			encoded, err := request.MarshalVT()
			detached := &wire.UnfinishedRequest{}
			if err := errors.Join(err, detached.UnmarshalVTUnsafe(encoded)); err != nil {
				return err
			}
			page.requests[index] = detached
		}
	}
	return nil
}

// listRequests returns the requests in the order of their IDs.
func (t requestTable) listRequests() (requests []*wire.UnfinishedRequest) {
	for _, key := range slices.SortedFunc(maps.Keys(t), func(a, b pageID) int {
		return cmp.Or(cmp.Compare(a.cell, b.cell), cmp.Compare(a.term, b.term), cmp.Compare(a.number, b.number))
	}) {
		for _, request := range &t[key].requests {
			if request != nil {
				requests = append(requests, request)
			}
		}
	}
	return requests
}

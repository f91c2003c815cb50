package client

import "iter"

const callsPerPage = 64

// callTable maps the tags of a stream to its open calls. Tags are consecutive, so pages of neighbours keep the map
// in the CPU cache. Its zero value is empty.
type callTable struct {
	pages map[uint64]*callPage
	count int
}

type callPage struct {
	count int
	calls [callsPerPage]*call
}

// find returns nil unless tag is open.
func (t *callTable) find(tag uint64) *call {
	if page := t.pages[tag/callsPerPage]; page != nil {
		return page.calls[tag%callsPerPage]
	}
	return nil
}

// add needs tag to be absent.
func (t *callTable) add(tag uint64, added *call) {
	page := t.pages[tag/callsPerPage]
	if page == nil {
		if t.pages == nil {
			t.pages = map[uint64]*callPage{}
		}
		page = &callPage{}
		t.pages[tag/callsPerPage] = page
	}
	page.calls[tag%callsPerPage] = added
	page.count++
	t.count++
}

// remove does nothing unless tag is open.
func (t *callTable) remove(tag uint64) {
	page := t.pages[tag/callsPerPage]
	if page == nil || page.calls[tag%callsPerPage] == nil {
		return
	}
	page.calls[tag%callsPerPage] = nil
	page.count--
	t.count--
	if page.count == 0 {
		delete(t.pages, tag/callsPerPage)
	}
}

// listCalls yields each tag and its call, which the caller may remove.
func (t *callTable) listCalls() iter.Seq2[uint64, *call] {
	return func(yield func(uint64, *call) bool) {
		for number, page := range t.pages {
			for index, open := range page.calls {
				if open != nil && !yield(number*callsPerPage+uint64(index), open) {
					return
				}
			}
		}
	}
}

package ledger

import "example.com/vireo/internal/sys/prefetch"

// prefetchRequests overlaps the cache misses on the requests that entry advances or completes, and on their earlier records.
func (w *writer) prefetchRequests() {
	requests, table := w.prefetched[:0], &w.state.unfinished
	addRequest := func(ref requestRef) {
		if ref.page != nil {
			requests = append(requests, &ref.page.requests[ref.index])
		}
	}
	for index := range w.entry.checkpoints {
		addRequest(table.find(&w.entry.checkpoints[index].id))
	}
	for index := range w.entry.completions {
		addRequest(table.find(&w.entry.completions[index].id))
	}
	for _, r := range requests {
		prefetch.Object(r)
	}
	for _, r := range requests {
		prefetch.String(r.key)
		prefetch.Slice(r.checkpointTimings)
	}
	clear(requests)
	w.prefetched = requests
}

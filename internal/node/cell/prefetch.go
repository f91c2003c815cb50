package cell

import (
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/prefetch"
)

// The functions of this file change no state. They overlap the cache misses of a group of
// requests, each loop loading what the next one dereferences.

func (l *leader) prefetchSubmissions(batch *submissionBatch) {
	for index, submission := range batch.submissions {
		prefetch.Object(submission)
		if candidate := batch.candidates[index]; candidate != nil {
			prefetch.Object(candidate)
		}
	}
	for _, submission := range batch.submissions {
		prefetch.Object(&submission.Request.Stream)
	}
	for _, submission := range batch.submissions {
		prefetch.String(submission.Request.Stream)
	}
	for _, candidate := range batch.candidates {
		if candidate != nil {
			l.index.byDigest.PrefetchBucket(l.index.computeHash(candidate.digest))
		}
	}
	for _, candidate := range batch.candidates {
		if candidate != nil {
			l.index.byDigest.PrefetchEntry(l.index.computeHash(candidate.digest))
		}
	}
}

func (x *requestIndex) prefetchEvictions(finished []finishedKey) {
	for _, key := range finished {
		prefetch.Object(&key.request.digest)
		prefetch.Object(&key.request.indexEntry)
	}
	for _, key := range finished {
		x.byDigest.PrefetchBucket(x.computeHash(key.request.digest))
	}
}

func prefetchRequests(requests []*request) {
	for _, r := range requests {
		prefetch.Object(r)
	}
}

// prefetchRecords is for the event loop.
func prefetchRecords(records []dispatch.Record) {
	dispatch.PrefetchRecords(records)
	for index := range records {
		if r := records[index].Request; r != nil {
			prefetch.Object(getRequest(r))
		}
	}
}

// prefetchRecords avoids the fields of a request that the event loop writes meanwhile.
func (e *entryEncoder) prefetchRecords(records []dispatch.Record) {
	for index := range records {
		if r := records[index].Request; r != nil {
			prefetch.Object(&r.Owner)
		}
		if item := records[index].Item; item != nil {
			e.items = append(e.items, item)
		}
	}
	for index := range records {
		if r := records[index].Request; r != nil {
			if prefetch.Object(&getRequest(r).id); records[index].Kind == dispatch.RecordAccept {
				prefetch.Slice(r.Accept)
			}
		}
	}
	wire.PrefetchItems(e.items)
	wire.PrefetchPayloads(e.items)
	e.items = truncate(e.items)
}

package dispatch

import (
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/prefetch"
)

// The functions of this file change no state. They overlap the cache misses of the items
// of one message, which otherwise are most of the time of both state machines.

// prefetchReports loads reports and their requests.
func (l *Leader) prefetchReports(reports []*wire.Item) {
	wire.PrefetchItems(reports)
	for _, report := range reports {
		l.requests.PrefetchBucket(getRequestID(report).computeHash())
	}
	for _, report := range reports {
		l.requests.PrefetchEntry(getRequestID(report).computeHash())
	}
	for _, report := range reports {
		if r := l.findRequest(getRequestID(report)); r != nil {
			prefetch.Object(r)
		}
	}
}

// PrefetchRecords loads the requests and items of records.
func PrefetchRecords(records []Record) {
	for index := range records {
		if r := records[index].Request; r != nil {
			prefetch.Object(r)
		}
		if item := records[index].Item; item != nil {
			prefetch.Object(item)
		}
	}
	for index := range records {
		if item := records[index].Item; item != nil {
			prefetch.Slice(item.Timings)
		}
	}
}

// prefetchMessages loads the messages of a batch that has just been formed.
func prefetchMessages(items []scheduler.Item) {
	for index := range items {
		prefetch.Object(&getItem(items[index].Request).message)
	}
	for index := range items {
		if message := getItem(items[index].Request).message; message != nil {
			prefetch.Object(message)
		}
	}
}

// prefetchVisits loads the visits of a batch that has run, and all that Advance uses.
func prefetchVisits(items []scheduler.Item) {
	for index := range items {
		prefetch.Object(items[index].Request)
	}
	prefetchMessages(items)
	for index := range items {
		prefetch.Object(&getItem(items[index].Request).entry)
	}
	for index := range items {
		if message := getItem(items[index].Request).message; message != nil {
			prefetch.String(message.Type)
			prefetch.Slice(message.Route)
			prefetch.Slice(message.Timings[:cap(message.Timings)])
			prefetch.Slice(message.Effects)
		}
	}
	for index := range items {
		for _, effect := range getItem(items[index].Request).message.GetEffects() {
			prefetch.Object(effect)
		}
	}
}

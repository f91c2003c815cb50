package ledger

import (
	"context"
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"example.com/vireo/internal/protocol/slot"
)

// A lookup of a new key would read a block at each of Pebble's levels, so a Bloom filter in memory answers most of
// them. Pebble's own filters do not: at millions of keys they leave its cache, and then each lookup reads megabytes.

const (
	// At its capacity, a filter has keysPerWord keys in each word, and about 2% of false positives.
	keysPerWord, bitsPerKey = 6, 5
	// A new filter has room for as many further keys as there are, and at least minFilterHeadroom.
	minFilterHeadroom = 1 << 20
)

// digestFilter holds every waiting request's key, and some that have left. It is safe for concurrent use.
type digestFilter struct {
	words      []atomic.Uint64
	addedCount atomic.Int64
}

func (f *digestFilter) locate(digest slot.Digest) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(binary.LittleEndian.Uint64(digest[8:]), uint64(len(f.words)))
	for _, value := range digest[3:][:bitsPerKey] {
		mask |= 1 << (value % 64)
	}
	return &f.words[index], mask
}

// add ignores a nil filter.
func (f *digestFilter) add(digests ...slot.Digest) {
	if f == nil {
		return
	}
	f.addedCount.Add(int64(len(digests)))
	for _, digest := range digests {
		word, mask := f.locate(digest)
		word.Or(mask)
	}
}

// mayContain is true for a nil filter.
func (f *digestFilter) mayContain(digest slot.Digest) bool {
	if f == nil {
		return true
	}
	word, mask := f.locate(digest)
	return word.Load()&mask == mask
}

// updateFilter replaces a filter that is missing or full. It belongs to the merger.
func (e *engine) updateFilter(ctx context.Context) error {
	var waitingCount int64
	for _, queue := range e.progress.stored.Load().queues {
		waitingCount += queue.Count
	}
	q := &e.queues
	if waitingCount == 0 {
		q.filter.Store(nil)
		return nil
	}
	if current := q.filter.Load(); current != nil && current.addedCount.Load() < int64(keysPerWord*len(current.words)) {
		return nil
	}
	// The writer adds the keys that it commits from here on, and the scan sees the earlier ones.
	next := &digestFilter{words: make([]atomic.Uint64, (waitingCount+max(waitingCount, minFilterHeadroom))/keysPerWord)}
	q.nextFilter.Store(next)
	defer q.nextFilter.Store(nil)
	err := scanPrefix(e.db, digestPrefix, func(key, _ []byte) bool {
		next.add(slot.Digest(key[1:]))
		return ctx.Err() == nil
	})
	if err == nil && ctx.Err() == nil {
		q.filter.Store(next)
	}
	return err
}

// filterDigests follows the commit of a batch. It reads nextFilter first, since that becomes filter before it is cleared.
func (q *queueStore) filterDigests(digests []slot.Digest) {
	q.nextFilter.Load().add(digests...)
	q.filter.Load().add(digests...)
}

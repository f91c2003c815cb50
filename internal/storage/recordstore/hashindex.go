package recordstore

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"

	"example.com/vireo/internal/sys/prefetch"
)

const (
	minHashIndexSlots = 64
	// entriesPerBucket is the most that a bucket of sortEntries has on average.
	entriesPerBucket = 4
)

// hashIndex is the index of the records that are not in a run yet. It is a
// multimap with linear probing, at most half full. Unlike a Go map, it lets the
// cache misses of a batch overlap, and they are most of the cost.
type hashIndex struct {
	// slots has a length that is a power of two. The zero entry marks an empty
	// slot, since no segment has number 0.
	slots      []indexEntry
	entryCount int
	// multiplier is odd and secret, so that a client cannot choose colliding keys.
	multiplier uint64
}

func countSlots(expectedCount int) int {
	return max(minHashIndexSlots, 2<<bits.Len(uint(expectedCount)))
}

func newHashIndex(expectedCount int) *hashIndex {
	return &hashIndex{slots: make([]indexEntry, countSlots(expectedCount)), multiplier: rand.Uint64() | 1}
}

// reuseHashIndex returns spare, which is nil or empty, if its size suits. The page
// faults of a new table can stall the writer for over 100 ms.
func reuseHashIndex(spare *hashIndex, expectedCount int) *hashIndex {
	if slotCount := countSlots(expectedCount); spare == nil || len(spare.slots) < slotCount || len(spare.slots) > 2*slotCount {
		return newHashIndex(expectedCount)
	}
	return spare
}

func (h *hashIndex) reset() {
	clear(h.slots)
	h.entryCount = 0
}

func (h *hashIndex) getHomeSlot(key uint64) int {
	index, _ := bits.Mul64(key*h.multiplier, uint64(len(h.slots)))
	return int(index)
}

// prefetchSlot loads the slot at which a search for key starts.
func (h *hashIndex) prefetchSlot(key uint64) { prefetch.Object(&h.slots[h.getHomeSlot(key)]) }

// reserve returns an index with the entries of h and room for extraCount more.
// It does not modify h, so lookups can continue while it copies.
func (h *hashIndex) reserve(extraCount int) *hashIndex {
	if 2*(h.entryCount+extraCount) <= len(h.slots) {
		return h
	}
	grown := newHashIndex(h.entryCount + extraCount)
	// With the same multiplier, the copy writes memory sequentially.
	grown.multiplier = h.multiplier
	for _, entry := range h.slots {
		if entry.at.segment != 0 {
			grown.add(entry)
		}
	}
	return grown
}

// add needs reserved room.
func (h *hashIndex) add(entry indexEntry) {
	index := h.getHomeSlot(entry.key)
	for h.slots[index].at.segment != 0 {
		index = (index + 1) & (len(h.slots) - 1)
	}
	h.slots[index] = entry
	h.entryCount++
}

func (h *hashIndex) visitLocations(key uint64, visit func(location)) {
	for index := h.getHomeSlot(key); h.slots[index].at.segment != 0; index = (index + 1) & (len(h.slots) - 1) {
		if h.slots[index].key == key {
			visit(h.slots[index].at)
		}
	}
}

// sortEntries returns the entries by key, and by age among equal keys.
func (h *hashIndex) sortEntries() []indexEntry {
	// Keys are uniform, so their first bits divide them into buckets of a few entries.
	shift := 64 - bits.Len(uint(h.entryCount/entriesPerBucket))
	ends := make([]uint32, 1<<(64-shift))
	for _, entry := range h.slots {
		if entry.at.segment != 0 {
			ends[entry.key>>shift]++
		}
	}
	var start uint32
	for bucket, count := range ends {
		ends[bucket], start = start, start+count
	}
	entries := make([]indexEntry, h.entryCount)
	for _, entry := range h.slots {
		if entry.at.segment != 0 {
			entries[ends[entry.key>>shift]] = entry
			ends[entry.key>>shift]++
		}
	}
	start = 0
	for _, end := range ends {
		slices.SortFunc(entries[start:end], compareEntries)
		start = end
	}
	return entries
}

func compareEntries(a, b indexEntry) int {
	if a.key != b.key {
		return cmp.Compare(a.key, b.key)
	}
	return cmp.Or(cmp.Compare(a.at.segment, b.at.segment), cmp.Compare(a.at.offset, b.at.offset))
}
